# The tail on 72 machines

*2027-01-10.*

**In the simulator, sixteen rollups with the circuit `rollup` nearly always keep every wait within 10 s on 72 machines, though the leader's zone turns slow and is then lost.** Of 20 seeds that nothing was tuned on, 19 did, and the other's worst wait was 10.13 s.
Their worst waits average 8.8 s, and nothing was refused (`slots --faults zone --from 1000 --seeds 20`). [A real fleet has since run it](target-run.md).
The largest gain came from making [crowding](slowest-batches.md) a property of each batch. A lone batch's idle time fell by a third, and the aim was a half.

## The simulator

`tutti-simulator slots` used to have other shapes than the real run, a leader in no zone, and a leader whose work was free. Now:

| | Is modelled as |
|---|---|
| Shapes | each circuit's counts of hash, plain and late slices, with the late ones first |
| Tasks | their measured costs on BLS12-381. A full batch of `payments` takes 6,200 core-seconds. An MSM away from its home takes a tenth longer |
| The leader's zone | slow for its workers, mirrors and archive alike, so the ledger's own detector replaces the leader |
| The leader's processor | twice its costs with hollow workers, and 6 ms more to combine a round |
| The leader's link | a quarter of 5 Gbit/s, since each body leaves it four times |
| Not modelled | the CPU of a key's download, a client's link, and the bundles in which a round's orders share sums |

With `payments` on 128 machines and the scheduler of the real run, the largest rollup's full batches waited 6.65 s beside the others. The real ones waited 6.85 s. The machines' speeds were not fitted.

## The floor

By count, in seconds from the seal:

| | The largest alone, on 72 machines | All sixteen, on two zones | The batch that meets the zone's loss |
|---|---|---|---|
| Work that follows the seal | 3.26 | 6.35 | 6.35 |
| Combining and publishing | 0.18 | 0.18 | 0.18 |
| The takeover, and the zone's early work again | | | 0.5 and 1.3 |
| **The floor** | **3.44** | **6.5** | **8.3** |
| Simulated | 4.05 | about 7.4 | 9.0, and 9.5 at worst |

## What each change gains by itself

One change is turned off at a time. *The zone* is the worst wait when the leader's zone turns slow between 1 s before a seal and 5 s after it, as the mean and the worst of six seeds.
*Alone* is the mean wait of the largest rollup with no other and no fault. Differences under 0.15 s are noise. Every row has the quick takeover.

| Turned off | The zone | Alone |
|---|---|---|
| nothing | **9.00, 9.53** | **4.05** |
| crowding for each batch | 10.04, 10.52 | |
| leaving a slow zone out | 9.33, 9.79 | |
| levelling | 9.20, 9.89 | 4.15 |
| prompt reports, and one steal at a time into an empty gap | 9.23, 10.10 | 4.19 |
| a pace that is averaged over more tasks on many cores | 9.17, 9.79 | 4.03 |
| all of those | 10.87, 12.18 | 4.34 |

**Crowding for each batch.** One small sealed batch used to make the whole fleet crowded. The large batch's last tasks of a round then ran on one core each, beside the next batch's early work, and round 5's tail took 1.1 s for 0.3 s of work.
But the small batches pass the large one, so nothing sealed waits behind it, and its help costs nobody.

**Prompt reports.** A worker with 17 slices held its reports through most of rounds 2 and 5, so the leader moved slices that were already done. Round 5 fell from 0.92 s to 0.79 s, and repeated work from 2.8% to 1.2%. The fewer moves also save the bytes that the packets cost.

**Levelling** gains nothing on machines of one core: with 170 slices on 24, the wait was 10.7 s either way, and on restless machines 17.1 s against 16.6, with nearly three times the moves. So it is only for four cores or more.
An overloaded leader took its own delay for its workers', and levelling made a wait of 17 s into 182 s. So a leader that is behind does not level.

**Crowding by load** was expected to be the gain, from 80% of the cores on. At 70% it made the zone's worst wait 1.6 s *longer*: two zones have the throughput, and lack only the time. At 95% it still cost that batch 0.7 s, since help inflates the measured pace.
It pays only in a fleet that is too small. With 13 machines for a third of the load, on slower cores, the fifth batch waited 16.7 s against 17.9, over 64 seeds. So it begins at 105%.
The first eight seeds had shown a gain of 12%, and then of 4% once an unrelated change had retimed them. The test keeps its bound of 5%, and now plays all 64.

**Round 1** takes 0.17 s alone, of which 0.12 s is its late slices' work and about 0.1 s is the save beside it. Nothing was changed there. The real run's 0.31 s is more than the simulator shows, and is not explained.

## Half the fleet goes

96 machines, of which the 48 spot machines go within 2 s. The worst wait, as the mean and the worst of six seeds. The 48 that remain need about 7.4 s.

| | In silence | With 2 s of notice | Keys fetched |
|---|---|---|---|
| Before | 10.17, 10.94, and up to 3 refusals | 8.07, 9.80 | 10,300 |
| **Now** | **8.02, 8.64** | **7.50, 8.22** | **5,200** |
| With no preference for holders that have certificates | 8.76, 10.06 | | |
| With every copy made good at once | 8.01, 8.71 | | 10,300 |
| A third of 72 machines, now | 7.87, 8.25 | | 3,800 |

Three things held the next batches. One key in 64 had all its holders among the spot machines, and waited for 1.5 s of silence and then a download. Meanwhile seals were refused for those keys; they now wait for them. And a crowded fleet suspected nobody.
Suspecting many silent workers together gained nothing in these six seeds. In twelve more, on half the fleet, it cut the worst from 10.2 s to 8.6 s.
The 5,200 keys are nearly all the successors' own. A lost zone now moves 800 keys, and moved 2,200. That gains no simulated time, since downloads take no CPU there.

## Would forwarding the replies to the standbys still gain?

Yes. When the leader's zone is cut off, the worst wait is 8.85 s, and 9.17 s in the worst seed. If the same scheduler goes on after a pause of 0.45 s, as a standby with every reply would at best, those are 7.51 and 8.16 s. The busiest worker's bytes fall from 53 KB to 34 KB.
So up to 1.3 s was left, most of it in seeds whose fault comes late in a proof. [It has since been built](forwarding.md).

## What failed

| Tried | Result |
|---|---|
| A slow zone keeps the tasks that it has, as a draining worker does | 9.65 s, and 11.8 s at worst, against 9.15 and 9.8 |
| Asking a slow zone for the replies that it has kept, or waiting for its sums | up to 13 s: each round then waits for a lost packet |
| Suspecting many silent workers before the seal too | a pause of 1 s repeated their early work |
| Judging zones on one sweep when most of the fleet is late | a leader in the slow zone left the two sound ones out, just before it was replaced |
| Never being crowded | 9.8 s on two zones, against 8.2: a small batch's help and empty gaps starve the large one's first round |
| No passing by small batches | the largest waits 0.7 s less, and the others 4 s more |
| Leaving gaps empty earlier; stealing several slices at once; ticks twice as often; task by task for every batch; keener homes | no gain above the noise |
| Levelling a slice that a worker had kept from an earlier upload | repeated its early work |

A denser format for reports, for [the last worker of five](bugs/many-slices-passed-the-byte-budget.md), was counted again and not built. Three bytes for each report without a reply would take 128 slices from 80 KB to about 70 KB, which is still over 64 KiB.

## The simulator's own cost

A run kept no set of its replies, and each choice of a task walked every run's map of them: a tenth of the time of `slots`, and the same work in a real worker. The random worlds have a flat profile, with no function over 5%.
One seed of the target takes about 12 s of CPU, and its test plays four.
