# The latest figures, and what is still missed

Each worker is a virtual machine with one Zen 5 core and 4 GiB, and there are three coordinators. The keys are test keys, every batch is
new, and the frozen verifier accepted every receipt. [bench/hosts](../bench/hosts/README.md) has the commands, and
[bench/results/fleets](../bench/results/fleets) the raw results, under each commit's hash. All of these are maxima of a few batches, not p99s.

`a7e519f` is the last commit that changes the prover or the scheduler. `533a0ed` and `c7b6d56` have the same prover, and lack at most
[two fixes](simulator.md#200000-new-seeds) to the scheduler, for invalid batches and for draining workers.

**The hosts matter as much as the code.** The same batch has cost from 3,600 to 6,800 s of CPU, depending mostly on how busy our machines'
neighbours were. So each row gives that cost, and rows should not be compared without it.

## 40,000 payments

| Machines | Commit | CPU for a batch, s | Calm, s | ÷ balanced | A fault in each of 10: median, worst | Most bytes from a machine |
|---|---|---|---|---|---|---|
| 128 | `a7e519f` | 4,200 to 4,500 | 36.4 | 1.11 | 38.2 s, **40.4 s** | 23,825 |
| 256, with keys made for 512 | `533a0ed` | 5,700 | 24.5, 25.0, 24.9 | 1.10 to 1.11 | not run | 27,901 |

The first calm batch of each row is a new cluster's first. The balanced time here is the workers' CPU time over their cores.
[fleets.md](fleets.md) and [quiet-fleets.md](quiet-fleets.md) use the tasks' time by the clock, which gives about 0.04 less for small slices.

On 128 machines a batch came every 90 s. The hosts' logs show that each fault struck. No worker had more than 3,084 MiB.

| The fault | Wait, s |
|---|---|
| a worker killed at 12%, 30%, 70% and 93% of a calm wait | 36.9, 36.7, 37.7, 38.0 |
| one paused for 2 s; one at a fifth of its speed; one hung | 38.4, 39.2, 39.7 |
| seven killed in round 3 | 39.8 |
| the leader killed, with its ledger member | 37.8 |
| seven frozen in round 5 | 40.4 |

The worst is 1.11 times the calm wait. On the most crowded hosts that we have met, older code took 62.4 s here. We have not met them again with 128 machines.

## 5,000 payments on 64 machines
That is the load of 40,000 on 512, for each machine. These are of `c7b6d56`, on hosts like those of the 256.

| | Calm, s | A worker killed in each, s |
|---|---|---|
| BN254 | 11.3, 11.7 | not run |
| BN254, held to AVX2 | 43.8 | 42.7, 43.8, 43.1 |
| BLS12-381 | 21.7, 21.4 | 22.0, 22.5, 21.9 |
| BLS12-381, held to AVX2 | **77.1** | not run |
| BN254, one slice of 2^21 rows to a machine | 19.9, 17.2, 20.9 | 19.2, 20.8, 21.4, 19.0, and 25.2 with a pause instead |
| the same at `a6db99d` | 26.0, 22.4, 18.9 | not run |

## Against the baseline and the first version
`tutti bench --slices 16 --workers 24 --threads 1 --batches 5`, on one EPYC host without IFMA. Each older commit took turns with `533a0ed`.
A cell has each run's median wait in seconds, with its worst in brackets.

| | Older | `533a0ed` | Times faster |
|---|---|---|---|
| [The baseline](baseline.md), `03afc2c` | 6.08 (6.78), 5.65 (5.89), 7.06 (7.49) | 1.68 (1.90), 1.90 (1.96), 1.66 (1.95) | 3.6 |
| The first version, `a6db99d` | 5.07 (5.19), 4.26 (4.75), 3.96 (4.62) | 2.01 (2.12), 1.97 (2.04), 1.82 (1.98) | 2.2 |

With IFMA, [on 64 machines](quiet-fleets.md#against-a6db99d), `a6db99d` took 10.6 to 12.8 s and `dba899e` 8.3 to 9.3.

## Still missed

| Target | Measured | What we know, and would try next |
|---|---|---|
| 1.15 times the balanced time on 512 machines | 1.22, at `fb85d02` | We could not get 512 machines again. [Since then](round-ends.md) the simulator went from 1.19 to 1.14, and it leaves out about 0.03 of upload. Next: send slices out while the upload is still coming. |
| One slice of 2^21 rows on each of 512 machines | Run only on 64, with this scheduler | |
| A slice's CPU on 128 machines at most 1.05 times a lightly loaded worker's | Not measured in turns | [On quiet hosts](quiet-fleets.md), a payment cost no more CPU with 14 slices of 2^19 rows to a machine than with 7 of 2^18. But it cost 1.27 times as much with 19. |
| The IFMA prover 1.2 times as fast as `a6db99d` | 1.12 on BN254, and 1.15 on BLS12-381 | [fewer-operations.md](fewer-operations.md#afterwards-on-zen-5) |
| The minute on BLS12-381 without IFMA | 77 s at the load of 512 machines | `tutti bench --size` asks for about twice as many. |
| A scheduler smaller than `a6db99d`'s | 3,430 lines of code against 3,300 | It gained workers of several cores, admission by speed, and the handling of hangs and of batches that crash workers. |
| `pack` in 3 s, for 5 million constraints | 1.5 s from a `.wtns`, but 14 s for steps whose states are not given | Each step's wasm must wait for the one before: [splitting.md](splitting.md). |
| Under worker faults, a p99 of at most twice the calm wait, on one host | About ten times | That run has hangs, liars and poisoned batches, on waits of 1.5 s: [fault-harness.md](fault-harness.md). [On 64 machines](fleets.md#on-64-machines), with kills, pauses and hangs, it was 1.25. |
