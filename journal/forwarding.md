# The leader forwards its replies to the standbys

*2027-01-10.*

**Each reply that the leader accepts goes to the standbys within about 20 ms, outside the log. A new leader puts those replies into its batches before it plans, and drops them all if the combiner finds any fault.**
In the simulator, the worst wait through the loss of the leader's zone falls from 9.8 s to 9.1 s, and the busiest worker's bytes from 54 KB to 36 KB.

## What was done again

Workers keep their replies and their inputs, and a new leader already asked them again. So a lone leader's death repeated no task, and cost only the replay's bytes.
But a zone takes a third of the workers with it. All their MSMs were repeated, of the finished rounds and of the next batch's early work, and the replay waited for them round by round.
With the replies, a stand-in rebuilds only the witness and the polynomials.

## The design

| Question | Answer | Rejected |
|---|---|---|
| What is forwarded | Replies and sums, with their tags | Only those of the leader's zone: the others spare the replay's bytes. The challenges too: the new leader draws them itself in a few ms, and so checks them |
| When a reply is taken | All at once, before the first plan. One whose tag does not fit its challenge is dropped when that is drawn | Round by round: the first plan would ask for later rounds' replies, only to take those orders back |
| An upload that was open | It gets a new job. So its early replies are matched by the digests of their inputs | [Going on under the same job](resuming.md#the-job-is-new), which is unsafe |
| Who is blamed for a wrong one | Nobody. At any fault all are dropped, and the batch is where it would have been without them | Forwarding the authors: a standby's bad bit would convict a sound worker |
| How they travel | One call at a time to each standby, with all that has waited. A failed call is not repeated | In the heartbeats, whose round trips they would lengthen. In the log, which would sync them |
| When a standby forgets | Each parcel lists the batches that still matter | A message for each batch's end, which can be lost |

A proof is verified before it is published, so no forwarded reply can make it wrong. Workers send nothing new.

## The gain

`tutti-simulator slots --faults zone --from 1000 --seeds 20`: sixteen rollups on 72 machines, whose leader's zone turns slow at a random moment, and is then lost. Each cell is the mean of the seeds, and the worst.

| | Before | With forwarded replies |
|---|---|---|
| The largest rollup's worst wait, in s | 8.59, 9.77 | **8.25, 9.11** |
| The others' worst | 5.28, 7.23 | 4.76, 5.25 |
| The busiest worker's KB for a proof | 38.8, 53.6 | 32.3, 35.7 |

[The bound](tail.md#would-forwarding-the-replies-to-the-standbys-still-gain) was 1.3 s, for a zone that is cut off at once. The mean gains less, since in most seeds the slowest batch is now a later one, which two zones prove with no takeover at all.

## What each step gains by itself

[A patch](attempts/forwarding-steps.patch) for `e55321c7` switches the steps, and has the zone turn slow between 1 s before a seal and 5 s after it: `slots --faults zone --before-peak 0 --from 2000 --seeds 6`.
The scheduler had changed since the table above. Differences under 0.15 s are noise.

| | The largest rollup's worst wait | The others' worst | The busiest worker's KB |
|---|---|---|---|
| Nothing is forwarded | 9.31, 10.36 | 5.89, 7.64 | 48.5, 53.7 |
| Saved batches inherit | 8.14, 10.07 | 4.74, 5.25 | 33.5, 43.2 |
| **And uploads that were open** | **7.78, 9.41** | 4.67, 5.10 | 31.9, 33.7 |
| And no worker is sent an input again, as a bound | 7.80, 9.34 | 4.66, 4.97 | 31.2, 33.2 |

**So the inputs are still sent again.** To spare them gains nothing, and would need a way for a worker to say that it has dropped one after all. A client's last MiB [is sent twice](resuming.md#the-floor) too, which takes 8 ms at 1 Gbit/s.

## What went wrong

- **An invalid batch was proven twice.** The first build dropped the inherited replies whenever the slices did not fit together, and the simulator's bound on replays caught that. The leader now checks such a batch first.
- **A calm batch after a takeover took 0.78 s, where it had taken 0.73,** in three runs of three with hollow workers on a quiet machine. A resumed run's kept replies used to tell the leader what its worker had done.
  Without them, the next report was credited with the witness too, which distorts the worker's pace. That is fixed, and the table below shows no trace of the 50 ms.

One program ran twice side by side, the second time with `Term::relay` switched off: `tutti-hollow --slices 512 --workers 64 --body-mb 40 --fill-time 2 --split-ms 10 --threads 4 --fault-ms 0 --trials 16`.
Each column has the 15 calm batches that followed a takeover, at a load of 110 to 300 on 32 cores.

| | Forwarded | Not forwarded |
|---|---|---|
| The wait from the seal, in s: the least, and the median | 0.727, 0.852 | 0.727, 0.853 |
| The same, as the mean and the worst | 1.04, 2.27 | 0.92, 1.42 |
| MSMs, duplicates and stand-ins, at the median | 5,120, 0, 0 | 5,120, 0, 0 |
| Stand-ins, at most | 228 | 21 |
| The three coordinators' CPU, in s, at the median | 1.56 | 1.51 |

The worst batches differ, but that host stalled both clusters for up to a second at a time. A quiet machine would settle that too.
