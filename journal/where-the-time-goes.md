# Where the time goes

*2027-01-10.*

## The questions that one machine cannot answer

A full batch of `rollup` has 1,266 slices of 2^18 rows. One machine of 32 cores would take two minutes for it, and would show no tail between machines.

1. On the target's 72 machines, how far is a full batch's wait from the limit? In each round, when have half, 90% and all of the machines ended, what were they doing, and why were the last ones last?
2. Do the new ledger's members, the resumed uploads and the quicker takeover hold on a real network, with bodies of 40 MB, through the loss of the leader's zone?

The smallest cluster that answers the first is the target's own: a smaller fleet has fewer machines to wait for. The scenario is cut from twenty minutes to six.
