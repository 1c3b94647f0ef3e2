# Past runs on whole fleets

*Begun on 2027-01-04, and last changed on 2027-01-07.*

These are the main runs of earlier versions, the newest first, each with the targets that it missed. [The present figures](../bench/results/figures.md) have a page
of their own. [bench/results](../bench/results/README.md) lists the raw results, and [bench/hosts](../bench/hosts/README.md) has the commands.

- *The real batch* is 40,000 payments, in a circuit of 2^30 rows, to be proven within 60 s. A *wait* runs from the start of the
  upload until the client holds the proof. A *calm* batch has no fault.
- The *balanced time* is a batch's work divided by the fleet's cores: the wait if no core were ever idle.
- **Compare figures only within a section.** The machines were virtual, and the same batch cost up to twice as much CPU on crowded
  hosts as on quiet ones.
- **Every run here on separate machines is older than the code.** Only the first has [the fixes](README.md#bugs-by-their-cause) that followed `2e39fbd`.
- A figure *at the load of* a fleet is scaled: fewer machines ran, each with the share that it would have there.
- The commits between `12fda12` and `2e39fbd` were not kept. `458704e`, `d855619`, `c080a9f` and `6af424d` were among them.

| Section | The code had | Machines |
|---|---|---|
| [On 64 machines of eight cores](#on-64-machines-of-eight-cores) | no cut, no sizes, and bodies in etcd | 64 |
| [What the fixes cost](#what-the-fixes-cost) | the fixes for lost data and wrong answers | 1 |
| [With blobs and a faster prover](#with-blobs-and-a-faster-prover) | a faster MSM and witness, smaller reports, and a milder rule for refusals | 32 |
| [With queues and open batches](#with-queues-and-open-batches) | several rollups, proving while a batch fills, and a leaner prover | 32 |
| [The single-queue version](#the-single-queue-version) | the last fixes before those | 64 to 256 |
| [On quiet hosts](#on-quiet-hosts) | eight copies of each key, and a faster MSM | 64 to 128 |
| [With work stealing](#with-work-stealing) | several small slices on each machine | 64 to 512 |
| [The first real batch](#the-first-real-batch), and [version 0.1 on one host](#version-01-on-one-host) | one large slice on each machine | 1 to 512 |

## On 64 machines of eight cores

| | |
|---|---|
| Commit | `0ae5b47` |
| Workers | 64 virtual machines, each with 8 AMD EPYC cores (AVX-512 IFMA) and 32 GiB, in three zones 2 ms apart |
| Coordinators | one in each zone, with 4 cores and a ledger member, and with `--cadence 12 --deadline 12` |
| Batches | 40,000 fresh payments, or 30 MB, on BN254, under test keys. The benchmark verified all 50 proofs |
| Shape | 3,556 slices of 2^18 rows, except in the first row below. A worker took 25 GiB of memory |
| Each batch | [64-hosts/0ae5b47.txt](../bench/results/64-hosts/0ae5b47.txt) |

The run's exact command lines were not kept. To repeat the run, start a fleet as in [bench/hosts](../bench/hosts/README.md), with keys from
`--curve bn254 --payments 40000 --rows-log2 18`. Then run `tutti bench --url A,B,C --token-file FILE --keys STORE` with the flags of a row.
Today's program gives those keys a cut, and 2,193 slices.

| Batches | Flags | Result | Most bytes from a worker, for a proof |
|---|---|---|---|
| Calm, in the shape that `setup` picks for this fleet: 890 slices of 2^20 rows | `--batches 4 --warmups 0` | waits of 11.4 to 12.3 s | 21,705 |
| Calm | `--batches 4 --warmups 0` | waits of **10.7 to 11.9 s** | 79,886 |
| Calm, and filled over 12 s | `--batches 3 --fill-time 12 --fill 100` | **7.8 to 7.9 s** from the seal | 98,899 |
| Seven sent at once | `--batches 7 --every 0` | a proof every 10.0 s | 112,122 |
| One every 12 s, with the faults below | `--batches 32 --every 12` | median wait 11.2 s, worst **29.7 s**; none refused | 192,966 |

| The fault | The worst wait that followed |
|---|---|
| A worker loses power | 10.7 s |
| A worker is paused for 10 s | 10.8 s |
| The leader loses power | 12.8 s |
| Six workers are cut off for 36 s | 11.6 s |
| The leader's zone, with 21 workers, is cut off for 60 s | 29.7 s |

- **Two zones could not keep a cadence of 12 s.** Their proofs came 14.0 to 14.7 s apart, so a backlog grew. The worst wait came just after the third zone returned.
- A calm batch took 4,750 to 4,920 s of CPU. Its wait was 1.15 to 1.23 times the *balanced time*, which is the wait if no core were ever idle.
- A queue's batches are saved one after another, and the seven took about 1.9 s each.
- The cluster was ready 103 s after its start.
- The status asked for 124 such workers to keep the cadence, which these 64 kept.

The same batch has cost nearly twice as much CPU on crowded hosts as on quiet ones. So [time your own machines](../docs/operating/benchmark.md#sizing-a-fleet).

## What the fixes cost

*2027-01-07.* **Saving a small batch takes about 30 ms longer, which is up to twice as long. The whole wait did not change by more than its noise.**
This is one virtual host of 32 AMD EPYC cores, with three coordinators, their replicated ledger and 16 workers. A batch is 27 payments, or 22 KB, so it says nothing of the real one.

    tutti bench --coordinators 3 --workers 16 --payments 27 --batches 5 --warmups 2 --seed 1

The old and the new program took turns, three times each. A cell has each run's median, in ms. Each pair had a host of its own.

| | Save | Wait |
|---|---|---|
| `2e39fbd`, just before the fixes | 42, 57, 42 | 1,116, 1,180, 1,131 |
| `d8f8e9c5` | 68, 72, 75 | 1,139, 1,126, 1,133 |
| | | |
| `12fda12`, the single-queue version | 27, 32, 32 | 1,264, 1,221, 1,217 |
| `d8f8e9c5` | 73, 63, 57 | 1,199, 1,146, 1,203 |

The first pair's runs were meant to have 20 batches, and were stopped after seven to nine. An earlier measurement, of `4a1f9a6b` with other flags, gave saves of
59 ms against 34 for `2e39fbd`, and 67 against 19 for `12fda12`. [Each bug's page](README.md#bugs-by-their-cause) says what its own fix costs.

## With blobs and a faster prover

*2027-01-05.* The aim is still 40,000 payments on 64 machines, a batch every 90 s, each within 60 s of its seal. **On these hosts that
is missed. At the load of 75 machines the cadence is kept, and at the load of 80 the minute is too.** The single-queue version (`12fda12`) took
134 to 157 s here at the load of 64, so the hosts are of the slow kind.

There were three fleets of 32 workers, each worker with the load that it would have in the larger fleet. A worker is a virtual machine with one AMD
EPYC core with IFMA, and 4 GiB. Each fleet had three coordinators, and test keys. The benchmark verifies every proof, and the frozen verifier accepted the 25
receipts that we gave it. **Each row has only a few batches, so none is a p99.** Three builds ran: `458704e`; `d855619`, which has most of the faster MSM; and
`c080a9f`, which has all of it. [The benchmark's output](../bench/results/32-hosts) is in the folders `d`, `e` and `f`, named by build.

### A whole upload, calm

Old and new took turns on the same machines. A cell has the range of each turn's batches, in seconds.

| Payments | The load of | `12fda12` | Now | Build | Times as fast, by the medians | Aim |
|---|---|---|---|---|---|---|
| 20,000 | 64 | 134 to 148; 157; 153 | 89 to 94; 99 | `d855619` | **1.6**; 1.36 from the old's best to the new's worst | 1.4 |
| 2,500 | 512 | 12.8 to 13.5; 13.3 to 13.6; 13.1 to 13.7 | 10.9 to 11.7; 11.3 to 11.6; 11.4 to 12.1 | `d855619` | **1.16** | 1.1, and better 1.2 |
| 2,500, held to AVX2 | 512 | 46.3 to 46.9; 46.5 to 46.7; 43.6 to 45.3 | 39.4 to 40.7; 40.8 to 42.6; 39.5 to 39.6 | `c080a9f` | **1.16** | the same |
| 10,000 on BLS12-381 | 128 | 96; 90 to 93 | 67 to 70; 71 to 73 | both | 1.32 | |

Three turns at the load of 64 ran past the time that we had allowed, so they have one batch each, which is a cold one and was not checked by the client. The
old version's first batch is about a tenth slower than its second, so 1.6 flatters us. The second batches alone give 1.43.

### With a fault in each of five batches

The faults are a killed worker, two killed at once, the leader killed before or after the seal, a hung worker, and two frozen. No batch was refused in any row.
A batch that fills does so for 90 s, at an uneven rate.

| Payments | The load of | A whole upload, s | From the seal, s | Aim |
|---|---|---|---|---|
| 20,000 (`458704e`) | 64 | 98 to 101, calm | 72, 94, 98, 103, 104: **falls behind** | 60 s |
| 17,067 | 75 | 83 to 89, one every 90 s, and not growing | 56 to 62: **just missed**, and 0.75 times a calm whole upload | 60 s; 0.75 times |
| 16,000 | 80 | 76, calm | **55 to 58** | 60 s |
| 10,000 on BLS12-381 (`d855619`) | 128 | 67 to 70, calm | **51 to 54** | 60 s |
| 2,500 | 512 | 11.0 to 12.2, where `12fda12` took 13.0 to 13.6 | 7.7 to 8.6: **missed**, and 0.72 times | 7 s; 0.65 times |
| 2,500 on BLS12-381, held to AVX2 | 512 | 58, calm | **40 to 43** | 60 s |

- When calm at the load of 512, a whole upload took 11.9 and 11.3 s, and a batch that filled for 30 s took 7.3 and 7.7 from its seal: 0.65 times. Half full it took 7.5 and 7.4.
- A batch that filled took 1.06 times a whole upload's CPU there, and 1.07 on BLS12-381, which **misses** the aim of 1.05. We did not profile the difference.
- A worker sent at most 53,301 bytes at the load of 64 with faults, before reports were made smaller, and 46,535 when calm after that. At the load of 128 on
  BLS12-381 it sent 28,670 when calm, and 31,578 with faults.
- `tutti size` ran on all 32 workers of one fleet at once. Its median forecast was 11.9 s for 512 machines, where that fleet took 11.2, and 89 s for 64, where
  another took 89 to 99. **But one machine's forecast can be from 0.6 to 2.1 times the truth**, since these cores differ so much. Time several.
- The journal has the runs of [several queues](queues.md#again-with-shared-caches-and-the-new-admission) and of [blobs](blobs.md#the-wait).

At the load of 64, round 3 takes 56% of the wait and the opening 18%, since a worker has no memory for caches and must make each quotient's parts again.
What we would try next is to free memory for those: a slice's key is half of what it holds, and is on the worker's disk anyway.

## With queues and open batches

*2027-01-05.* The aim was 40,000 payments on 64 machines, each batch within 60 s of its seal, while machines fail. **That is missed.**
A whole batch went from 139 s to 101 s there, which does not keep a cadence of 90 s. On these hosts it takes about 100 machines.

These runs had 32 workers, or 30 once two were lost, each with the load that it would have in the larger fleet. A worker is a
virtual machine with one AMD EPYC core with IFMA, and 4 GiB. There were three coordinators, and test keys. The hosts were of the
slow kind, and some slowed by a fifth within the hour. Every proof was verified, and the frozen verifier accepted the twelve
receipts that we gave it. **Each row has only a few batches, so none is a p99.** Two versions took turns on the same machines,
once each. The old one is the single-queue version (`12fda12`). The new one has queues, open batches, plain slices and a leaner
quotient, and is a build from the last hour before `6af424d`. [The benchmark's output](../bench/results/32-hosts) is kept, in a folder for each of
three fleets.

### A whole upload

| Payments, workers | The load of | Single-queue: wait, CPU | Now: wait, CPU | Faster by |
|---|---|---|---|---|
| 20,000 on 32, calm | 64 machines | 134 to 143 s, 4,000 s | 101 s, 2,930 s (one batch) | 1.37; the aim was 1.4 |
| 2,500 on 32, calm | 512 | 12.3 s, 340 s | 10.8 s, 285 s | 1.14 |
| the same, on other machines | 512 | 12.0 s | 11.1 s | 1.08 |
| the same two, with a fault in each of five; the worst | 512 | 12.5 and 13.1 s | 11.7 and 12.6 s | 1.07 and 1.05 |
| 13,000 on 30, one every 90 s, with a fault in each of four | 92 | not run | 66 to 74 s, and none refused | |
| 2,500 on 30, BLS12-381 held to AVX2 | 480 | 1,940 s of CPU (78 s on the 28 that were left) | 68 s, 1,850 s | 1.05 in CPU |

At the load of 512 the CPU time fell by more than the wait did, since the wait went from 1.15 times the balanced time to 1.19. Slices now differ in
cost, and those runs came before the homes and the forecasts knew of that. Later ones had 1.16 to 1.18.

At the load of 64 machines a worker sent 60,628 bytes in a calm batch, against 52,058 before. The limit is 65,536, and we have not
run that load under faults.

### From the seal

A batch fills for 90 s at an uneven rate, and a fault strikes each: a worker killed before the seal, two killed after it, the leader killed
before or after it, a hung worker, or two frozen.

| Payments, workers | The load of | A whole upload | From the seal | Aim |
|---|---|---|---|---|
| 2,500 on 32, calm, filling for 30 s | 512 | 11.5, 12.6 s | 7.3, 7.6 s: **0.62 times** | 0.65 times |
| the same, half full | 512 | | 7.1, 8.0 s: 1.02 times a full one | 1.05 times |
| 2,500 on 32, with faults, full and half full in turn | 512 | 11.2 s, calm | 7.3 to 9.3 s: **missed** | 7 s |
| 2,500 on 30, BLS12-381 held to AVX2, with faults | 480 | 68 s, calm | **44 to 49 s** | 60 s |
| 13,000 on 30, with faults | 92 | 66 to 74 s | 100, 88, 71, 57 and 53 s: **missed** | 60 s |
| 16,000 on 32, with faults | 80 | not run | 74 to 84 s: **missed** | 60 s |

- A batch that fills takes 1.02 times a whole upload's CPU. A new cluster's first took up to twice as much, probably because its
  workers make their shifted keys while it fills.
- After the leader was killed before a seal, the next was told of only the late tasks and the last slices' early ones. So the
  early work was not repeated.
- With the leader's ledger member killed as well, the takeover took 1.1 s.
- Two to four workers of the fleet in the third row were lost for good during it. We do not know why, and it happened under the
  single-queue version too.

The journal says [why the last two rows miss](admission.md#refusals-at-the-seal-on-real-machines).

## The single-queue version

*2027-01-05.* Each worker is a virtual machine with one Zen 5 core and 4 GiB, and there are three coordinators. The keys are test keys, every batch is
new, and the frozen verifier accepted every receipt. [bench/hosts](../bench/hosts/README.md) has the commands, and
[bench/results/fleets](../bench/results/fleets) the raw results, under each commit's hash. All of these are maxima of a few batches, not p99s.

These figures are from before [plain slices](payment-circuit.md#laying-the-same-rows-out-better),
[queues](queues.md) and [open batches](streaming.md). `a7e519f` has the prover and the scheduler of
the single-queue version. `533a0ed` and `c7b6d56` have the same prover, and lack at most [two
fixes](simulator.md#200000-new-seeds) to the scheduler, for invalid batches and for draining workers.

**The hosts matter as much as the code.** The same batch has cost from 3,600 to 6,800 s of CPU, depending mostly on how busy our machines'
neighbours were. So each row gives that cost, and rows should not be compared without it.

### 40,000 payments on 128 and 256 machines

| Machines | Commit | CPU for a batch, s | Calm, s | ÷ balanced | A fault in each of 10: median, worst | Most bytes from a machine |
|---|---|---|---|---|---|---|
| 128 | `a7e519f` | 4,200 to 4,500 | 36.4 | 1.11 | 38.2 s, **40.4 s** | 23,825 |
| 256, with keys made for 512 | `533a0ed` | 5,700 | 24.5, 25.0, 24.9 | 1.10 to 1.11 | not run | 27,901 |

The first calm batch of each row is a new cluster's first. The balanced time here is the workers' CPU time over their cores.
The next two sections use the tasks' time by the clock, which gives about 0.04 less for small slices.

On 128 machines a batch came every 90 s. The hosts' logs show that each fault struck. No worker had more than 3,084 MiB.

| The fault | Wait, s |
|---|---|
| a worker killed at 12%, 30%, 70% and 93% of a calm wait | 36.9, 36.7, 37.7, 38.0 |
| one paused for 2 s; one at a fifth of its speed; one hung | 38.4, 39.2, 39.7 |
| seven killed in round 3 | 39.8 |
| the leader killed, with its ledger member | 37.8 |
| seven frozen in round 5 | 40.4 |

The worst is 1.11 times the calm wait. On the most crowded hosts that we have met, older code took 62.4 s here. We have not met
them again with 128 machines.

### 5,000 payments on 64 machines

That is the load of 40,000 on 512, for each machine. These are of `c7b6d56`, on hosts like those of the 256.

| | Calm, s | A worker killed in each, s |
|---|---|---|
| BN254 | 11.3, 11.7 | not run |
| BN254, held to AVX2 | 43.8 | 42.7, 43.8, 43.1 |
| BLS12-381 | 21.7, 21.4 | 22.0, 22.5, 21.9 |
| BLS12-381, held to AVX2 | **77.1** | not run |
| BN254, one slice of 2^21 rows to a machine | 19.9, 17.2, 20.9 | 19.2, 20.8, 21.4, 19.0, and 25.2 with a pause instead |
| the same in [version 0.1](baseline.md#old-versions) (`a6db99d`) | 26.0, 22.4, 18.9 | not run |

### Against the baseline and version 0.1

`tutti bench --slices 16 --workers 24 --threads 1 --batches 5`, on one EPYC host without IFMA. Each older commit took turns with `533a0ed`.
A cell has each run's median wait in seconds, with its worst in brackets.

| | Older | Single-queue (`533a0ed`) | Times faster |
|---|---|---|---|
| [The baseline](baseline.md), `03afc2c` | 6.08 (6.78), 5.65 (5.89), 7.06 (7.49) | 1.68 (1.90), 1.90 (1.96), 1.66 (1.95) | 3.6 |
| Version 0.1 | 5.07 (5.19), 4.26 (4.75), 3.96 (4.62) | 2.01 (2.12), 1.97 (2.04), 1.82 (1.98) | 2.2 |

With IFMA, [on 64 machines](#against-version-01), version 0.1 took 10.6 to 12.8 s and work stealing (`dba899e`) 8.3 to 9.3.

### What the single-queue version missed

| Target | Measured | What we know, and would try next |
|---|---|---|
| 1.15 times the balanced time on 512 machines | 1.22, when work stealing was new (`fb85d02`) | We could not get 512 machines again. [Since then](balancing.md#the-ends-of-rounds) the simulator went from 1.19 to 1.14, and it leaves out about 0.03 of upload. Next: send slices out while the upload is still coming, which [is now done](streaming.md). |
| One slice of 2^21 rows on each of 512 machines | Run only on 64, with this scheduler | |
| A slice's CPU on 128 machines at most 1.05 times a lightly loaded worker's | Not measured in turns | [On quiet hosts](#on-quiet-hosts), a payment cost no more CPU with 14 slices of 2^19 rows to a machine than with 7 of 2^18. But it cost 1.27 times as much with 19. |
| The IFMA prover 1.2 times as fast as version 0.1 | 1.12 on BN254, and 1.15 on BLS12-381 | [slice-speed.md](slice-speed.md#afterwards-on-zen-5) |
| The minute on BLS12-381 without IFMA | 77 s at the load of 512 machines | `tutti size` asks for about twice as many. |
| A scheduler smaller than version 0.1's | 3,430 lines of code against 3,300 | It gained workers of several cores, admission by speed, and the handling of hangs and of batches that crash workers. |
| `pack` in 3 s, for 5 million constraints | 1.5 s from a `.wtns`, but 14 s for steps whose states are not given | Each step's wasm must wait for the one before: [circom.md](circom.md). |
| Under worker faults, a p99 of at most twice the calm wait, on one host | About ten times | That run has hangs, liars and poisoned batches, on waits of 1.5 s: [fault-harness.md](fault-harness.md). [On 64 machines](#on-64-machines), with kills, pauses and hangs, it was 1.25. |

## On quiet hosts

*2027-01-05.* These runs are of commit dba899e, after [the work on the ends of rounds](balancing.md#the-ends-of-rounds) and [on
the prover](slice-speed.md#a-second-pass). The machines and commands are those of [the next
section](#with-work-stealing): one virtual Zen 5 core and 4 GiB each, with three coordinators. The frozen verifier accepted every
receipt that [bench/results/fleets](../bench/results/fleets) keeps, under `quiet-*`.

**Most of the gain over that section is the hosts', not ours.** This time our machines had few busy neighbours. The same code,
version 0.1, took 21 to 24 s then and 11 to 13 s now, for the same load.

### 40,000 payments on 80 to 128 machines

The keys are those that `setup` now picks for 128 machines: 1,819 slices of 2^19 rows.

| Machines | Calm, s | ÷ balanced | A fault in each of 10: median, worst | CPU for a batch, s | Most bytes from a machine |
|---|---|---|---|---|---|
| 128 | 30.7, 30.5 | 1.05 | 31.5 s, **33.4 s** | 3,600 | 23,298 |
| 96 | 52.2 | 1.06 | 53.6 s, **55.1 s** | 4,600 | 30,803 |
| 80 | 72.1 | 1.08 | not run | 5,300 | 35,821 |

The faults are [the same ten](#40000-payments-on-128-to-512-machines), and the hosts' logs show that each struck. A batch came
every 42 s on 128 machines and every 66 s on 96. These are maxima, not p99s.

**96 is the fewest machines that we saw keep the minute under faults.** The CPU for a batch grows as the fleet shrinks. We take
that to be memory: 19 slices leave little room for caches, and only 21 fit at all. We did not rule out busier hosts.

Would 128 keep the minute on the crowded hosts now? They took 62.4 s at worst. The prover has since gained about a tenth, and
the simulator gives balancing 1% more, so we expect about 56 s. That is an estimate.

### Against version 0.1

5,000 payments on 64 machines, which is the load of 40,000 on 512. The three took turns, each on a restarted cluster.

| | First turn, s | Second | Third |
|---|---|---|---|
| Version 0.1, 55 slices of 2^21 | 12.1, 11.0, 11.2 | 11.1, 10.6, 10.7 | 12.8, 11.1 |
| Version 0.1, 455 of 2^18 | 9.6, 9.1, 9.9 | 10.9, 9.7, 9.8 | 9.9, 9.7 |
| Work stealing (`dba899e`), 455 of 2^18 | 8.5, 8.4, 8.3 | 9.1, 8.9, 8.7 | 9.3, 9.0, 9.0 |

The new code is at 1.08 to 1.11 times its balanced time. Our script cut the old code's third turn a batch short.

### Other fleets and shapes, on 64 machines

| | Waits, s | ÷ balanced |
|---|---|---|
| Every second machine held to AVX2 | 13.5, 13.3, 13.5, 13.2 | **1.08 to 1.10**; the aim was 1.2 |
| The same with four copies of each key, not eight; one run | 14.3, 14.5, 14.0, 14.0 | 1.16 to 1.20 |
| 1,024 workers of 64 MiB, 16 to a machine, and 1,024 slices of 2^16 rows | 7.2, 7.5, 7.8 | 1.3 to 1.4 |
| The same with a fault in each of 10, which strikes all 16 of a machine | median 8.1, worst 8.7 | |
| One slice of 2^21 rows to a machine, calm; a new cluster's first batch | **16.1** | 1.8 |
| The same with a fault in each of 10 | 10.7 to **18.7**; median 14.5 | 1.3 to 2.0 |

The 1,024 workers sent at most 3,917 bytes each for a proof, and did 3% of the work twice, or 6% under faults. The largest
had 90 MiB resident, which counts the program's own pages in full.

### What was missed on quiet hosts

| | What we know, and would try next |
|---|---|
| **With one slice to a machine, the new scheduler is slower than the old:** 16.1 s against 11 to 13 | It is far inside the minute, and `setup` never picks that shape. In most of the slow batches some worker sent well over one slice's replies. We suspect that a worker which takes a late task in an early round also gets that slice's later tasks, and so has two quotients to do. [balancing.md](balancing.md#one-large-slice-to-a-machine) has what we then found. |
| 1.15 times balanced on 512 machines | Not measured again; it was 1.22. The simulator went from 1.19 to 1.14, and leaves out about 0.03 of upload. |
| A worker stays within its 3,200 MiB | 3,239 MiB on 96 machines, and 3,254 on 80, with the program's own pages. |
| A scheduler smaller than version 0.1's 4,339 lines | About 4,400, and that is after its messages and views moved to other crates. |

## With work stealing

*2027-01-04.* Each worker is a virtual machine with one Zen 5 core and 4 GiB. There are three coordinators with etcd, and a client. The
keys are test keys, every batch is fresh, and the frozen verifier accepted every receipt. A wait runs from the start of the
upload to the client holding the proof. The commit is fb85d02, except for the p99, which is 40d8d72 with the design that
was kept. [bench/hosts](../bench/hosts/README.md) has the commands, and [bench/results/fleets](../bench/results/fleets) the raw results.

These machines needed about 15 s of CPU for 2^21 rows, where those of [the first real batch](#the-first-real-batch) needed 10.4.
 On these machines, at the same load for each, version 0.1 took 21 to 24 s and work
stealing 14 s: [balancing.md](balancing.md).

### 40,000 payments on 128 to 512 machines

![The wait against machines](../bench/results/fleets.svg)

| Machines | Slices | Calm, s | ÷ balanced | A fault in each: median, worst | Most bytes from a machine |
|---|---|---|---|---|---|
| 512 | 3,637 of 2^18 | 16.3, 16.1, 16.0, 16.3 | 1.22 | 16.5 s, **16.9 s**, of 10 | 22,911 |
| 144 | 1,819 of 2^19 | 47.2 | 1.08 | 50.6 s, **53.1 s**, of 5 | 31,112 |
| 128 | 1,819 of 2^19 | 57.4, 56.2 | 1.08 | 59.4 s, **62.4 s**, of 10 | 33,767 |
| 128 | 889 of 2^20 | 64.7, 66.0 | 1.16 | not run | 15,648 |
| 512, BLS12-381 | 3,637 of 2^18 | 27.7, 27.6 | 1.14 | not run | 26,234 |
| 512, `random` in all 2^30 rows | 4,096 of 2^18 | 18.4, 18.2 | 1.19, 1.14 | not run | 23,304 |

**144 is the fewest machines that we saw keep the minute under faults.** These are maxima, not p99s. The first batch of
each run is a new or restarted cluster's first. A batch came every 26 s on 512 machines, 66 s on 144, and 90 s on 128.

| The fault | 512 | 144 | 128 | 64, with 5,000 payments | The same, forced to AVX2 |
|---|---|---|---|---|---|
| a kill in round 1 | 16.6 | | 59.2 | 15.8 | 46.5 |
| a kill in round 2 or early in 3 | 16.7 | | **60.3** | 14.9 | 43.3 |
| a kill in round 3 | 16.3 | | 57.7 | 14.2 | 45.3 |
| a kill in round 5 | 16.5 | | 57.9 | 14.8 | 46.1 |
| a pause of 2 s | 16.1 | | 56.1 | 14.7 | 44.2 |
| one worker at a fifth of its speed | 16.6 | 50.6 | 57.5 | 14.7 | 44.5 |
| a hang | 16.3 | 51.8 | 59.5 | 15.0 | 45.5 |
| 5% killed in round 3 | 16.5 | 53.1 | **62.4** | 15.0 | 48.6 |
| the leader killed, with its ledger member | 16.4 | 49.9 | 59.5 | 16.0 | 47.2 |
| 5% frozen in round 5 | 16.9 | 50.6 | **61.3** | 14.7 | 46.8 |

Four slips of ours limit these runs:
- The four calm batches on 512 had three stray workers of four cores as well, which is 2% more capacity. The bytes in the
  table are from the faulty run, which had none. One later calm batch on exactly 512 took 16.3 s.
- The client of the 144 started late, and met only the last five faults.
- On 512 we did not keep the logs of the hosts that the first seven faults were aimed at, so only the last three are
  confirmed to have struck. The same script's logs from 64 and 128 machines show all ten.
- A run on 256 never started: its script wiped only two of the ledger's three disks in time, and the ledger rightly refused to start.

### On 64 machines

| | Measured | Target |
|---|---|---|
| 304 batches of 512 slices of 2^16 rows; 267 with a fault, 6 of them the leader's death | calm 4.52 s; median 4.81, **p99 5.65**, worst 5.99: 1.25 times calm | 1.5 |
| 5,000 payments, calm | 15.1, 14.2, 14.6 s: 1.11 to 1.14 times balanced | |
| the same on BLS12-381 | 27.0, 27.0, 26.2 s: 1.85 times BN254, and 1.71 on 512 machines | 1.9 |
| every machine forced to AVX2, a fault in each batch | median 45.8 s, worst 48.6, of 10 | 60 s |
| every second machine forced to AVX2 | 26.1, 25.5, 23.1, 24.7, 23.9 s: **1.19 to 1.26** times balanced | 1.2 |

### What work stealing first missed

| Target | Measured | What we know, and would try next |
|---|---|---|
| Every batch under 60 s on 128 machines | 3 of 10 over, by up to 2.4 s | The balanced time alone is 52 to 54 s, so the gain must come from the prover. Fourteen slices fill the memory, and leave none for shifted keys. |
| That shape within 32 KiB a machine | up to 33,767 bytes | So `setup` picks 2^20 for 128 machines, which takes 65 s. A slice's replies are 1,184 bytes of its 1,700. Fewer reports would let it pick 2^19. |
| A worker stays within its 3,200 MiB | 3,407 MiB once, on 128 machines; up to 3,261 otherwise | Not looked into. It came in the batch with the hang. |
| 1.15 times balanced on 512 machines | 1.22 | On 64 machines it is 1.11 to 1.14. Rounds 1 and 5 are each about 0.3 s longer on 512, and 0.5 s passes outside the rounds, mostly in the upload. |
| 1.2 times balanced on a mixed fleet | 1.19 to 1.26 | Not looked into. |
| A scheduler smaller than the last | about 4,800 lines, against 4,339 | It gained workers of several cores, admission by speed, and table tests. |

Not measured then with this scheduler on real processes: one slice of 2^21 rows on each of 512 machines, and 1,000 workers on one host.

## The first real batch

*2027-01-04.* These runs had one large slice on each machine, under the first scheduler. The commands are those of version 0.1.

40,000 fresh signed payments over a million accounts, a few of them very busy: one circuit of 2^30 rows, 26 MB a batch.
512 workers of one Zen 5 core and 4 GiB, three coordinators of 8 cores with etcd, and a client, each a virtual machine.
Their speeds differ by two times and more, and their network is a mesh of tunnels. The keys are test keys. A wait runs from the start
of the upload to the client holding the proof. The frozen verifier accepted every receipt. The commit is 54551f6, shortly before version 0.1.

[bench/hosts](../bench/hosts/README.md) has the commands, and [bench/results](../bench/results) the raw results.
There are too few batches for a 99th percentile, so every one is listed.

### Calm

| Circuit | Spare machines | Waits, s | Median |
|---|---|---|---|
| **91 payments a slice** | 72 | 19.7, 16.8, 16.5, 17.3, 16.1, 17.1 | **16.9** |
| 79 a slice | 5 | 19.7, 18.5, 17.6, 18.2, 18.7 | 18.5 |
| `random`, all 2^30 rows in use | 0 | 22.3, 20.6, 21.5, 21.1 | 21.3 |

The first of each is a new cluster's first batch, when nobody's speed is known.

### A fault in each batch

With 91, a batch every 90 s; with 79, every 50 s. Faults are mended before the next batch. They are aimed
at three workers, or at every twentieth, and those that are idle spares at that moment escape, except from being slowed.

| Fault | 91 a slice, s | 79 a slice, s |
|---|---|---|
| killed in round 1 | 16.2 | 18.9 |
| killed in round 2 | 16.2 | 18.9 |
| killed in round 3 | 17.9 | 19.3 |
| killed in round 5 | 20.3 | 20.8 |
| paused for 2 s | 17.5 | 17.5 |
| slowed to a fifth | 17.9 | 18.5 |
| 5% killed in round 3 | 17.7 | 18.2 |
| the leader killed, with its ledger member | 17.1 | 20.2 |
| paused for good in round 3 | 24.1 * | 17.7 |
| 5% paused for good in round 5 | **32.3** * | **23.5** |

![One proof, with 5% of the workers killed](../bench/results/timeline.svg)

\* **These two found a bug.** Under the first leader each batch had about 90 stand-ins for slow machines, and they had none. Help for slow
workers is rationed, and a proof's waste is charged afterwards, as the work on each slice beyond the median slice's. But a
new leader sees only what was left of the batch in hand, so it took the slow machines' longer remainders for waste, and
began its term in debt. The simulator's tests looked at the batch with the fault, and never at the next. It shows the same once asked
(29.6 s against 16.9), and that is now a test. The fix is 097624d. In the run with 79 the standbys had it, and the two batches after
the change of leader had their help again. The run with 91 was not repeated.

**91 a slice became the default.** It is 1.5 s quicker when calm, and 1.4 s on average over the first eight faults, which compare like with
like: its slices can move off the slowest machines. We expected 79 to suffer far more for having only 5 spares. It does not, because most
workers are idle for half of each round, and stand in as well as a spare would.

### Where the time goes

| Calm, 91 a slice | Upload, split | Wires | Product | Quotient | Values | Opening |
|---|---|---|---|---|---|---|
| the round, s | 0.2 | 3.7 | 2.1 | 8.1 | 0.3 | 2.4 |
| its median slice, s | | 1.6 | 0.8 | 3.2 | 0.15 | 0.8 |

- **The wait is the tail.** A slice takes 10.5 s of CPU on average, part of it in the waits at barriers, and each round lasts over twice as
  long as its median slice. So most faults cost nothing: a stand-in finishes before the slowest healthy machine does.
- The costly fault is one in round 5. The stand-in must rebuild the quotient, 4.6 s, for a round that takes 2.4.
- **Upload, saving and dispatch:** the client had its id after 0.54 to 0.93 s. Dispatch overlaps the saving, and 97% of the slices'
  inputs had arrived by 0.41 s, by the logs of the 426 slices' workers that we collected.
- Combining took 21 ms. A worker wrote at most 1,975 bytes for a slice, and held at most 3,058 MiB. Calm duplicate work was 2.3%.
- **A new cluster** admitted batches 23 s after its processes started, and held all its stand-ins' keys after 64 s. Real keys would be
  fetched, not derived: 55 GiB before the first batch, which we have not timed. Leadership changed once as 512 workers dialled in.

### From 16 to 512 machines

One slice of 2^16 rows for each, no spares, 20 batches: medians of 0.65, 0.69 and 0.79 s on 16, 128 and 512 machines, or **1.2 times**.
The 16 were an unlucky draw. Another 16, earlier that day, took 0.41 s, and against those it is 1.95 times.

![The wait against machines](../bench/results/wait.svg)
![Bytes against the size of a slice](../bench/results/bytes.svg)

The bytes are from one host, with two slices of `random`.

### What we guessed wrong, and what is next

We expected the upload to matter, and designed for 3 s; it is a twentieth of the wait. We expected faults to set the tail, and it is
the slowest healthy machines that do. A rehearsal with 24 slices on 30 machines took 12.4 s calm and 20.2 s at worst.

We then meant to do these next, in order of their worth, and [made the slices small](balancing.md) instead: share
one slice's quotient among stand-ins by coset, since its NTTs are what help cannot now divide; let idle spares build the quotients
of the slowest slices during round 3, so that round 5 has a warm stand-in; and cut MSMs by window between a slow worker and its
helper.

## Version 0.1 on one host

*2027-01-04.* [The fault harness's page](fault-harness.md) has the waits under every kind of fault. This section is about commit
54551f6, which gave each machine one large slice, and had no kernels for AVX2.

### Against the baseline

[The baseline](baseline.md) and 54551f6, alternately. Each figure is the median wait of one run of `tutti bench`, with its worst in
brackets, on payments with one thread a worker.

| Machine | Slices | Baseline, s | With IFMA kernels (`54551f6`), s | |
|---|---|---|---|---|
| Zen 5, 8 virtual cores | 4 of 2^16, 5 batches | 4.77 (5.04), 4.95 (5.61), 4.77 (5.16) | 0.48 (0.50), 0.50 (0.51), 0.46 (0.52) | **9.9 times** |
| the same | 2 of 2^21, 1 batch | 158.7, 142.7, 139.1 | 9.7, 9.4, 9.0 | **15 times** |
| EPYC without IFMA, 32 cores | 16 of 2^16 on 24 workers, 5 batches | 6.03 (6.16), 6.07 (6.59), 6.35 (6.86) | 4.59 (4.87), 4.18 (4.25), 4.43 (5.03) | 1.4 times |
| another of those | the same | 7.02 (7.36), 6.53 (7.25), 6.94 (7.38) | 4.26 (4.32), 5.31 (5.88), 4.57 (4.78) | 1.5 times |

### One slice

On a quiet Zen 5 guest with 8 virtual cores, at dc8e201. [slice-speed.md](slice-speed.md) has the commands, other
machines, and where the time goes.

| | Target | Measured |
|---|---|---|
| against halo2-axiom, 2^20 rows | 15 times | 22.1 (80.4, 81.6, 79.8 s against 3.72, 3.65, 3.47) |
| against halo2-axiom, 2^16 rows | 15 times | **14.4** (4.53, 4.48, 4.45 s against 0.325, 0.278, 0.312) |
| the same without IFMA | no slower | 2.3 and 2.0 times faster |
| 2^21 rows of payments, in 2 GiB | 20 MSMs | 17.3 (10.4 s) |
| peak memory, one slice and two | 2 and 3.2 GiB | 1,913 and 3,001 MiB |
| 8 threads against 1 | 6 times | **4.5** |
| 2^16 rows on 4 threads | about 180 ms | 118 ms |
| BLS12-381 against BN254 | 2.5 times | 2.0 |
| combining 1,024 slices | 100 ms | 35 to 48 ms; 56 to 80 on BLS12-381 |

On plain Plonk gates, 2^20 rows took 3.6 s on one core, against 80 s for halo2-axiom 0.5.3. On another Zen 5, gnark 0.16.1 took 76 s, and
Pianist's reference code (`5685973e`) took 158 s.

### What version 0.1 missed

| Target | Measured | What we know, and would try next |
|---|---|---|
| 15 times halo2-axiom at 2^16 | 14.4 above; 16.9 on another Zen 5; 12.6 to 15.3 on a Xeon | MSMs are over half of the time. Shifted copies of the bases make an MSM of that size about a tenth faster. |
| 6 times on 8 threads | 4.5 above; 6.1 to 6.3 on a 32-core Xeon | The MSM alone gained 4.1 there, so its 8 virtual cores are probably 4 real ones. We could not tell from inside. |
| A stalled worker adds at most 80%, or 120% with no spare, at 2^16 | At most 44% and 45% in the quietest run, but up to 202% in others. Medians are within their 40% in all. | The host was shared, and calm batches were as late: [balancing.md](balancing.md#rejected-one-slice-to-a-machine-with-rationed-help). It needs a quiet host with IFMA. |
| The p99 under worker faults is at most twice the calm median | 2.2 times on one shared host; 1.7 on 36 machines, with few faults | A fault in round 5 rebuilds the quotient. |
| The coordinator's own work is at most 100 ms at 1,024 slices | Combining is 41 to 89 ms and scheduling about 40, but the whole process uses 0.7 to 2.2 s of CPU a proof | The rest is links and ticks over a long proof on a crowded host: [local-cluster.md](local-cluster.md#running-them). |
| 64 MiB a worker, with 1,000 on a host | 37 to 55 MiB on average, and 64.5 for the largest | Share the fixed tables between processes. |
| A slice's CPU in that crowd is at most 1.5 times | 1.2 times, but 1.5 to 1.7 in a new cluster's first batch | Its duplicate work has since fallen from 10–25% to 3%; the CPU was not measured again. |
| Witnesses take at most a tenth of a slice | 3% for payments. Workers no longer run circom's wasm, but `pack` does, for steps | Compile the witness program to native code. |

One slow case has no target. When *every* worker gives wrong replies at once, nobody is convicted until some proof verifies, and batches
waited 80 s. No wrong proof came out.

## One slice on each backend

Seconds of one core for one slice of 2^18 rows of payments. [lanes.md](lanes.md) has the spread of the runs.
They are older than the code: the Xeon and the Zen 3 ran `00a4fb0`, and the Zen 5 `dba899e`.
That was before the rows were [laid out anew](payment-circuit.md#laying-the-same-rows-out-better), which made a payment about a tenth cheaper.

| Processor | Backend | BN254 | BLS12-381 |
|---|---|---|---|
| Xeon, Emerald Rapids | `ifma` | 1.6 | 2.6 |
| | `avx512`, forced | 3.0 | 4.8 |
| | `avx2`, forced | 4.0 | 6.3 |
| EPYC, Zen 3 | `avx2` | 5.2 | 8.4 |
| EPYC, Zen 5 | `ifma` | 1.0 | 1.9 |

The portable code took 11 and 17.5 s on that Xeon, and 15.5 and 25 s on that EPYC. A core whose other hardware thread is
busy can take 1.6 times as long. No Skylake has been timed.
