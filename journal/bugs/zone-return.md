# The worst wait came after a zone had returned

On 64 workers of eight cores, the leader's zone of 21 was cut off for 60 s. Waits rose to 24.5 s. After the zone had returned, one
batch waited 29.7 s ([the run](../../bench/results/64-hosts/0ae5b47.txt), batch 41).

**What the run shows.** Batch 41 was charged 8,212 s of CPU, and batch 42 only 1,013. Together that is two ordinary batches, so no
work was wasted: the fleet had done batch 42 while batch 41 was overdue. Batch 41's rounds took twice their calm time, and batch 42
ended 2 s after it.

**The cause.** A worker took work from a late one only while the round waited for none of its own runs. So it took one slice at a
time. An idle worker puts all its cores on that slice. One that holds the next batch gives the slice one core, and the next batch
the other seven. So a batch that lay on a part of the fleet stayed there, and the rest of the fleet overtook it.

**The fix.** A worker that has a less urgent batch may take a slice for each of its cores.

In the simulator, a batch starts on 4 of 12 workers of eight cores, and the others return after its first round:

| | Its wait, s | Its round 3, s | The next batch's wait, s |
|---|---|---|---|
| calm | 9.8 | 6.0 | |
| with no batch behind it | 18.8 | 8.9 | |
| with one, before the fix | 23.7 | 13.2 | 18.2 |
| with one, after the fix | 17.3 | 7.5 | 16.8 |

`workers_that_return_put_all_their_cores_on_the_most_urgent_batch` tests this on half as many workers.

**What was not reproduced.** In a simulation of the whole fault, on 24 workers, the worst wait can also come after the return, but
by about 1 s at most. In one such run the fix takes it from 21.2 s to 19.9, below the 20.4 of the batch before. The real batch 41
must have lain on about a third of the fleet, and no simulated batch came to lie so unevenly by itself. The fix makes that cheap,
whatever the reason. It has not been tried on a real fleet.

**Guesses that did not reproduce it.**
- Paces drift within a batch, so a worker that returns with an old pace might get too many slices. With tasks that vary
  by 90% the paces drifted fifteenfold, and still no return that was tried raised the worst wait by more than 0.1 s.
- A return spread over seconds, less memory, cheaper wires, and threads that scale worse.

**Other fixes,** by that same wait of 21.2 s:
- Taking work from every worker that is later than the mean, and not only the median: 21.2 s.
- A slice for each core even with no other batch, together with that: 19.6 s. It would also change every calm batch, in which a
  worker with more cores than slices could then always take more. That cost was not measured.

**Also seen.** A new leader does not know that the absent workers are expected back, so it has a third of all keys copied at once:
9,325 in a simulation of this fleet. That [has since been fixed](../zones.md#a-new-leader-and-an-absent-zone).
