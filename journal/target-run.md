# The target on real machines

*2027-01-10.*

**On 72 machines of eight Zen 5 cores, sixteen rollups had a p99 of 7.2 s from the seal, and a worst wait of 7.7 s, through the loss of the leader's zone.** The aims were 10 s and 12 s.
That is one run, on the fastest of three kinds of machine that we were given. On Zen 4 the same load would not fit in two zones. [The figures](../bench/results/figures.md) have the method, and each queue's waits.

## The questions that one machine cannot answer

One machine of 32 cores holds four workers of eight cores, and so one or two in each zone. It plays the scenario at a two-hundredth of the load, in slices of 2^15 rows whose keys all stay warm, and its zones are frozen processes with no network.

1. **On 24 workers, with a third of the load, for under four minutes:** the scheduler's changes for [the tail](tail.md), and [forwarded replies](forwarding.md), have run only in the simulator. With each worker as loaded as in the target, and a zone that is really slow and then cut off, what is now the largest cause of the worst wait?
   The answer is wanted before the whole run, so that the whole fleet is needed only once. With eight workers in a zone, the rollups still have about as many slices for each worker as in the target.
2. **On 72 workers, once:** do they keep the sixteen rollups' p99 within 10 s, and every wait within 12 s, through the loss of the leader's zone? Only the target's own fleet can say, since a smaller one has fewer machines to wait for, and smaller bodies.
   While those machines are held, they also time a calm full batch from its seal and as a whole upload, the same batch of `payments`, and 2^30 rows of `random`.

## Every fleet that was started

We could not choose the processors. So each start began with only the key store and the client, and got its whole fleet only if those two had IFMA.

| Start | Processors | What ran |
|---|---|---|
| First, of 8 machines | Zen 3, without IFMA | Nothing. Such cores cannot take a worker's share of the load |
| Second, of 29 | Zen 4 | The first question |
| Third, of 2 | Zen 4 | Nothing. It was started by mistake before the build was ready |
| Fourth, of 77 | Zen 5 (family 26, model 2), every one with IFMA | The second question |

The first two took 34 core-hours, and the last 372, in 38 minutes. Had the fourth been Zen 4, we meant to try once more, and then to run on whatever came.

Before those runs, one machine played the scenario's peak for 216 s, at `--scale 0.005` with three members. All 116 proofs verified each time, and nothing was refused.
The worst wait was 19.6 s at `b62683e7` on a host with a load of 150, and 4.6 s at `fd0119f6` with a load of 45 to 70. [A quiet machine without IFMA](one-machine.md) played it too. The whole twenty minutes were not played on one machine.

## On 24 workers of Zen 4

At `b62683e7`. `tutti size` showed slower cores than the target's, so each worker got 80% of its load: the largest rollup had 13,107 payments. **That was still too much.**
With every core busy, a slice of 2^18 rows took 3.8 CPU-seconds, against 2.5 on Zen 5. A slot then cost 1.2 times what two zones had. All 116 proofs verified, and nothing was refused.

| The largest rollup's full batch | Seconds from the seal |
|---|---|
| Beside the others, with no fault | 7.4 to 8.2 |
| The batch whose leader's zone turned slow 5 s after its seal | 12.2 |
| Those that followed, until the zone was back | 14.5, rising to **31.7** |
| The smaller rollups' worst | 7.1 |

By that cost, the target's load needs about 105 such machines. [The record](../bench/results/24-hosts) has each batch. A profile with the zone gone had 69% in the adder, 11% in NTTs, 8% in formulas and 1% in the kernel.
The workers' logs showed two causes that the scheduler could remove.

### A crowded batch's last tasks ran on one core each

In the batch that met the fault, the third round ended 1.1 s after nearly all of its work. One slice's three MSMs ran one after the other, each on one core, while that worker's other seven did the next batch's early work.
A [crowded](tail.md) batch got no help at all. Now a crowded batch with more slices than the fleet has cores is helped while a round is ending, which the leader already forecasts and announces.

Each row is the largest rollup's worst wait in the simulator, as the mean and the worst of eight seeds (`slots --faults zone --slowness 1.1 --from 3000`).

| | Seconds |
|---|---|
| Before | 9.94, 11.09 |
| Help for every task that a round waits for | 11.30, 16.32 |
| Help once half of the workers are nearly done | 9.86, 11.26 |
| Help at the round's end, for the most urgent crowded batch of any size | 9.97, 10.96 |
| **Help at the round's end, for a wide batch** | **9.25, 9.99** |
| That, and the gap is left empty until the challenge comes | 8.97, 9.60 |
| Only the empty gap, with six of those seeds | 8.65, 9.03 |

The price is the other rollups' worst wait, which rose from 7.6 s to 8.0. The last two rows are better still, and we did not take them. With the last, a leader that needs 0.4 s for a round lets the early work fall behind, and the test `crowded_load` fails.
An empty gap also trusts a forecast, and the real machines' speeds differed by 1.7 times. To try the empty gap again, remove the two conditions on crowding from `agenda/next.rs` and `Scheduler::next_task`.

### The usual pace was noise

[Most MSMs ran without their shifted copies](cheaper-rollup.md#most-msms-of-a-busy-fleet-have-no-copies), since 26 to 35% of the slices began on another worker than in the batch before.
Homes follow each worker's *usual* pace, which was meant to cover a batch. It covered 16 tasks, which eight cores end in 0.6 s. We replayed the workers' logs through that average:

| Tasks in the average | How much a pace changed from one batch to the next, as a standard deviation |
|---|---|
| 16 | 11 to 30%, where 15% moves a home |
| **128, which is now 16 for each core** | **4 to 11%** |
| 512 | 2 to 5%, but a slow machine is noticed late |

In the simulator, that took the row in bold above to 9.16 and 9.70 s, and a batch's stand-ins from 434 to 344. Making levelling prefer to give away slices that are not at home gained nothing there (9.22, 9.97), and was dropped.

**Wrong guess: that this would keep the slices at home.** On 72 machines, 25% still began elsewhere from one calm batch to the next, and 25 to 55% while a zone failed. That count includes levelling's early moves, and we did not separate those from changes of home.
So the change has no proven gain on real machines, and the 5 to 7% that the copies could save is still to be had. The simulator cannot show it, since a new home is warm there at once. Model that first. [It has since shown](sealed-work-first.md) that levelling moved them.

With both changes, 20 seeds that nothing was tuned on (`--from 4000`) kept every wait within 10 s: the worst was 8.4 s on the usual cores, and 9.97 s on cores 1.1 times as slow.

The retiming failed one simulated test, in which 15 slow machines with `payments` fall 32 s behind. One seal was refused, since 16 were needed, which is what admission should do.
That case now allows one refused batch of the largest rollup, which is weaker. Three new cases, on cores a little quicker, allow none and have a tighter bound. A second reader asked for that limit of one.

## On 72 workers of Zen 5

At `fd0119f6`, once. A standby led 0.2 s after each of the two leaders was killed, and 0.8 s after the leader's zone began to turn slow. It left that zone out 0.5 s later. No other change of leader happened.

### The ten slowest waits

| Batches | Sealed at, s | Wait, s | Why |
|---|---|---|---|
| Six of the largest rollup's | 588 to 648 | 7.7, 7.6, 7.4, 7.4, 7.3, 7.2 | Two zones did the work of three. The table below has their rounds |
| The largest's first after the takeover | 576 | 7.3 | The same. Its upload had resumed at the new leader, and 30% of its work came before its seal, in place of 40% |
| The largest's, as the zone came back | 660 | 6.1 | It began on two zones, and 1,376 moves spread it over three. 3% of its work was repeated |
| The largest's, with all three zones | 540 | 6.0 | One worker ran at a fifth of its speed, and one had left. The wires took 0.9 s, in place of 0.5 |
| One of the twelve smallest | 615 | 5.9 | It was sealed 3 s after four larger batches, on two zones. Its first round took 4.3 s, most likely since those were due first |

The mean of the seven slowest, from [`bench/breakdown.py`](../bench/hosts/README.md#where-the-time-goes):

| Round | Seconds | This batch's own work, with no idle core | Workers' time on other batches | Cores idle |
|---|---|---|---|---|
| Wires | 0.66 | 0.31 | 38% | 18% |
| Product | 2.11 | 1.11 | 47% | 2% |
| Quotient | 3.22 | 2.90 | 6% | 3% |
| Values | 0.22 | 0.06 | 45% | 19% |
| Opening | 1.14 | 0.89 | 16% | 3% |
| All | 7.35 | 5.27 | | |

So 5.3 s is the batch's own work, and most of the other 2.1 s is the smaller rollups'. [The floor](tail.md#the-floor) for all sixteen on two zones was counted as 6.5 s. The multipliers' limit for this batch alone on 48 machines is 1.8 s.

### Against the earlier run on 72 machines

| The largest rollup's full batch | [At `d09cc4b6`](where-the-time-goes.md) | Now |
|---|---|---|
| Alone | 4.6 s | 4.3 s |
| Beside the others | 6.3 s | 5.3 s |
| With a zone cut off, at worst | 11.9 s | 7.7 s |
| Its CPU then | 3,280 to 3,700 s | 3,020 to 3,090 s |
| Its work before the seal then | 5 to 29% | 39 to 41% |

The early work stayed early, which is most of the gain. **The two runs do not tell the changes apart, and this one was luckier in three ways:**

- The hosts differed, and a batch cost about 8% less with the zone gone. By estimate, the prover's changes explain half of that.
- Both spot machines that went during the zone's fault were in that zone, so 48 workers remained, and not 47.
- The zone turned slow 6 s after a seal, as the scenario says, and that batch had just been proven. The earlier run's fault struck a second after a seal. The simulator's seeds draw that moment at random.

A slot took about 4,000 of the 4,600 core-seconds that two zones had. In the simulator, cores that are 1.17 times as slow as its usual ones already pass 10 s.

We made no second run, since no aim was missed. Next we would strike the zone in the middle of a proof, on 47 workers, and keep the slices at home.
