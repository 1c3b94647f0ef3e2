# Sixteen rollups on separate machines

*2027-01-08.*

## The questions that one machine cannot answer

One machine of 32 cores plays the scenario at a two-hundredth of its load. The largest rollup's real batch has 2,722 slices, whose keys alone take 68 GB, and one proof would take that machine five minutes.

1. On a quarter of the fleet, with a quarter of the load: what does a payment cost when every core of a worker is busy and its memory is full? What is the wait from the seal, calm and with a zone that is really slow and then cut off?
2. On the whole fleet: do the leader, the ledger and the archive keep up with bodies of 36 MB and 128 workers?
3. On 64 of those machines: is 2^30 rows of `random` on BN254 any slower than at `0ae5b47`?
4. After the first quarter run: do the fixes for the slow zone's 20 s without a leader hold on a real network?
