# The target on real machines

*2027-01-10.*

## The questions that one machine cannot answer

One machine of 32 cores holds four workers of eight cores, and so one or two in each zone. It plays the scenario at a two-hundredth of the load, in slices of 2^15 rows whose keys all stay warm, and its zones are frozen processes with no network.

1. **On 24 workers, with a third of the load, for under four minutes:** the scheduler's changes for [the tail](tail.md), and [forwarded replies](forwarding.md), have run only in the simulator. With each worker as loaded as in the target, and a zone that is really slow and then cut off, what is now the largest cause of the worst wait?
   The answer is wanted before the whole run, so that the whole fleet is needed only once. With eight workers in a zone, the rollups still have about as many slices for each worker as in the target.
2. **On 72 workers, once:** do they keep the sixteen rollups' p99 within 10 s, and every wait within 12 s, through the loss of the leader's zone? Only the target's own fleet can say, since a smaller one has fewer machines to wait for, and smaller bodies.
   While those machines are held, they also time a calm full batch from its seal and as a whole upload, the same batch of `payments`, and 2^30 rows of `random`.
