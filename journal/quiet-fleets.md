# 80 to 128 machines, on quiet hosts

These runs are of commit dba899e, after [the work on the ends of rounds](round-ends.md) and [on the prover](fewer-operations.md).
The machines and commands are those of [fleets.md](fleets.md): one virtual Zen 5 core and 4 GiB each, with three coordinators.
The frozen verifier accepted every receipt that [bench/results/fleets](../bench/results/fleets) keeps, under `quiet-*`.

**Most of the gain over that page is the hosts', not ours.** This time our machines had few busy neighbours. The same commit,
a6db99d, took 21 to 24 s then and 11 to 13 s now, for the same load. So compare only within this page.

## 40,000 payments
The keys are those that `setup` now picks for 128 machines: 1,819 slices of 2^19 rows.

| Machines | Calm, s | ÷ balanced | A fault in each of 10: median, worst | CPU for a batch, s | Most bytes from a machine |
|---|---|---|---|---|---|
| 128 | 30.7, 30.5 | 1.05 | 31.5 s, **33.4 s** | 3,600 | 23,298 |
| 96 | 52.2 | 1.06 | 53.6 s, **55.1 s** | 4,600 | 30,803 |
| 80 | 72.1 | 1.08 | not run | 5,300 | 35,821 |

The faults are the ten of fleets.md, and the hosts' logs show that each struck. A batch came every 42 s on 128 machines and every 66 s on 96. These are maxima, not p99s.

**96 is the fewest machines that we saw keep the minute under faults.** The CPU for a batch grows as the fleet shrinks. We take
that to be memory: 19 slices leave little room for caches, and only 21 fit at all. We did not rule out busier hosts.

Would 128 keep the minute on the crowded hosts now? They took 62.4 s at worst. The prover has since gained about a tenth, and
the simulator gives balancing 1% more, so we expect about 56 s. That is an estimate.

## Against a6db99d
5,000 payments on 64 machines, which is the load of 40,000 on 512. The three took turns, each on a restarted cluster.

| | First turn, s | Second | Third |
|---|---|---|---|
| a6db99d, 55 slices of 2^21 | 12.1, 11.0, 11.2 | 11.1, 10.6, 10.7 | 12.8, 11.1 |
| a6db99d, 455 of 2^18 | 9.6, 9.1, 9.9 | 10.9, 9.7, 9.8 | 9.9, 9.7 |
| dba899e, 455 of 2^18 | 8.5, 8.4, 8.3 | 9.1, 8.9, 8.7 | 9.3, 9.0, 9.0 |

The new code is at 1.08 to 1.11 times its balanced time. Our script cut the old code's third turn a batch short.

## Other fleets and shapes, on 64 machines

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

## Still missed

| | What we know, and would try next |
|---|---|
| **With one slice to a machine, the new scheduler is slower than the old:** 16.1 s against 11 to 13 | It is far inside the minute, and `setup` never picks that shape. In most of the slow batches some worker sent well over one slice's replies. We suspect that a worker which takes a late task in an early round also gets that slice's later tasks, and so has two quotients to do. [large-slices.md](large-slices.md) has what we then found. |
| 1.15 times balanced on 512 machines | Not measured again; it was 1.22. The simulator went from 1.19 to 1.14, and leaves out about 0.03 of upload. |
| A worker stays within its 3,200 MiB | 3,239 MiB on 96 machines, and 3,254 on 80, with the program's own pages. |
| A scheduler smaller than a6db99d's 4,339 lines | About 4,400, and that is after its messages and views moved to other crates. |

[headline.md](headline.md) has later runs, one of them on 256 machines.
