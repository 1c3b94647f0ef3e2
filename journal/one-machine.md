# The whole job on one machine

*2027-01-10.*

**Through real clusters, `rollup` takes about 2.1 times less CPU than `payments` did at `7d0ced82`, and `random` is as fast as it was.** The aim of 2.2 times is not shown: one run gave 2.07, and the other gave 2.38 on a machine whose speed drifted in its favour.
[The figures](../bench/results/figures.md#on-one-machine) have the summary.

## The problem

The gain of `rollup` had been [estimated from single slices](#estimates-from-single-slices). An estimate leaves out the workers' memory, their repeated work and the waits between rounds.
[`bench/one_machine.py`](../bench/one_machine.py) times the whole job through `tutti bench`, with any build.

Each run had a virtual AMD EPYC of its own, with 32 Zen 3 cores, 128 GiB and **no IFMA**. A batch of 49,152 payments would take the old program over nine minutes there, so the largest job has 3,000.
Each job starts a new cluster, and leaves out one warm-up. Each cell below is *wait / workers' CPU*, in seconds. A batch of 1,024 fills for 12 s, and one of 3,000 for 24 s.

## The first run, of `b62683e7`

The old program ran all its jobs, then the baseline did, and then the new program. A turn of all three took about 13 minutes.

| Job | Program | First turn | Second | Third |
|---|---|---|---|---|
| `payments-3000`, whole | `7d0ced82` | 61.67 / 1,923 | 55.30 / 1,735 | 54.66 / 1,725 |
| from the seal | | 41.59 / 2,016 | 38.41 / 1,880 | 34.67 / 1,746 |
| `rollup-3000`, whole | `b62683e7` | 26.83 / 838 | 27.31 / 847 | 26.15 / 813 |
| from the seal | | 16.89 / 884 | 17.09 / 874 | 17.25 / 880 |
| `payments-1024`, whole | `7d0ced82` | 25.53 / 794 | 21.31 / 659 | 21.99 / 679 |
| from the seal | | 16.97 / 814 | 14.64 / 719 | 14.67 / 711 |
| `payments-1024`, whole | `b62683e7` | 22.29 / 688 | 19.55 / 606 | 20.43 / 637 |
| from the seal | | 15.51 / 754 | 13.14 / 642 | 14.61 / 687 |
| `rollup-1024`, whole | `b62683e7` | 10.80 / 329 | 10.99 / 334 | 10.03 / 307 |
| from the seal | | 7.52 / 366 | 7.39 / 370 | 6.87 / 341 |

The CPU of a batch that filled includes its work before the seal. The small jobs have three waits and the median CPU:

| Job | Program | First turn | Second | Third |
|---|---|---|---|---|
| `random` | `7d0ced82` | 3.74, 3.59, 3.63 / 108 | 3.26, 3.29, 3.29 / 98 | 3.54, 3.47, 3.50 / 102 |
| | `b62683e7` | 3.80, 3.81, 3.52 / 112 | 3.49, 3.39, 3.33 / 103 | 4.04, 3.83, 3.77 / 118 |
| `random-small` | the baseline | 7.16, 7.34, 7.20 / 196 | 7.51, 7.26, 6.95 / 190 | 7.39, 6.97, 7.04 / 191 |
| | `7d0ced82` | 2.19, 2.20, 2.21 / 54 | 2.26, 2.23, 2.32 / 54 | 2.30, 2.32, 2.27 / 56 |
| | `b62683e7` | 2.24, 2.27, 2.32 / 57 | 2.25, 2.26, 2.20 / 56 | 2.37, 2.19, 2.44 / 59 |
| `payments-64` | the baseline | 6.69, 7.01, 7.00 / 179 | 6.52, 6.58, 6.57 / 176 | 6.94, 6.58, 6.60 / 178 |
| | `7d0ced82` | 2.02, 1.93, 1.85 / 47 | 1.89, 1.95, 1.90 / 48 | 1.83, 1.92, 1.87 / 46 |
| | `b62683e7` | 1.98, 2.09, 1.93 / 51 | 1.93, 1.93, 1.89 / 47 | 1.97, 2.04, 1.97 / 50 |

**`random` looked 3 to 9% slower in every turn.** But the same program varied by a tenth between turns, and six minutes lay between the old program's run and the new one's. So the second run timed that job in pairs.

**Sixteen rollups, once.** [The six-minute scenario](../bench/results/72-hosts) was cut to 216 s, with the same kinds of fault, and played with `--scale 0.008 --workers 15 --threads 2 --members 3`.
All 116 proofs verified, and nothing was refused. The largest rollup, of 393 payments, waited 5.4 s from its seal at the median. Its worst wait, 7.3 s, was the worst of all the queues.

## The second run, of `fd0119f6`

Each of the six turns timed both programs on `random`, back to back, and the one that went first alternated. The odd turns also had the other jobs of `7d0ced82` and the baseline, and the even turns those of `fd0119f6`.

| Turn | `random`: `7d0ced82` | `fd0119f6` | `random-small`: `7d0ced82` | `fd0119f6` | The baseline |
|---|---|---|---|---|---|
| 1 | 3.96, 3.89, 3.86 / 118 | 4.19, 3.93, 3.84 / 120 | 2.55, 2.54, 2.65 / 67 | 2.42, 2.47, 2.48 / 62 | 8.09, 8.42, 8.29 / 228 |
| 2 | 3.92, 3.73, 3.96 / 117 | 3.90, 3.85, 4.00 / 116 | 2.28, 2.36, 2.57 / 63 | 2.41, 2.37, 2.49 / 62 | |
| 3 | 4.29, 4.49, 4.48 / 133 | 4.52, 4.35, 4.32 / 132 | 2.62, 2.61, 2.69 / 70 | 2.56, 2.61, 2.65 / 70 | 8.84, 8.69, 8.54 / 252 |
| 4 | 3.90, 3.79, 3.68 / 112 | 3.69, 3.71, 4.06 / 112 | 2.44, 2.72, 2.46 / 62 | 2.34, 2.31, 2.36 / 59 | |
| 5 | 4.63, 4.26, 4.04 / 127 | 4.09, 4.23, 4.12 / 126 | 2.42, 2.43, 2.51 / 64 | 2.59, 2.51, 2.50 / 66 | 8.50, 8.47, 8.10 / 234 |
| 6 | 3.72, 3.68, 3.86 / 112 | 3.77, 3.73, 3.76 / 113 | 2.47, 2.35, 2.36 / 62 | 2.44, 2.39, 2.40 / 61 | |

Within a pair, the new program's median on `random` is 0.97 to 1.01 times the old one's. So `fd0119f6` is not slower. That does not clear `b62683e7`, which lacks [a later gain of about 1.02 times](cheaper-rollup.md).

| Job | Program | First turn | Second | Third |
|---|---|---|---|---|
| `payments-1024`, whole | `7d0ced82` | 26.85 / 831 | 28.05 / 874 | 25.04 / 779 |
| from the seal | | 18.09 / 856 | 18.62 / 888 | 17.20 / 827 |
| `payments-1024`, whole | `fd0119f6` | 23.30 / 720 | 22.88 / 704 | 22.41 / 693 |
| from the seal | | 15.99 / 767 | 14.41 / 715 | 14.23 / 700 |
| `rollup-1024`, whole | `fd0119f6` | 11.55 / 353 | 11.42 / 350 | 11.20 / 344 |
| from the seal | | 7.49 / 372 | 7.37 / 368 | 7.57 / 366 |
| `payments-64` | the baseline | 7.31, 7.35, 7.38 / 199 | 8.03, 7.92, 7.96 / 228 | 7.37, 7.60, 7.61 / 206 |
| | `7d0ced82` | 2.24, 2.14, 2.08 / 55 | 2.21, 2.35, 2.26 / 58 | 2.29, 2.08, 2.14 / 56 |
| | `fd0119f6` | 2.02, 2.16, 2.07 / 52 | 2.20, 2.23, 2.16 / 56 | 2.16, 2.12, 2.11 / 55 |

**The pairs also show the machine's drift.** Both programs took 10 to 18% longer on `random` in turns 3 and 5 than in turns 4 and 6. The odd turns are those of the old `payments`, so this run's 2.38 times is too high.
The first run's 2.07, with the later 1.02, makes about 2.1. We do not know what caused the drift.

## What we would do next

- Time every job in pairs that are seconds apart, or both programs at once on half of the cores each. Three turns that are minutes apart do not resolve 10% on such a machine.
- Repeat these jobs on a quiet machine with IFMA. Neither run had one, so the full pack over 2^24 accounts was not timed again, and [its last figure](../bench/results/figures.md#the-sequencer) misses the aim of 3 s.
- Compare with halo2 at 2^20 rows again. Only 2^16 and 2^18 fitted the time. Those two sizes and the comparison with blst ran side by side, each on one core.

## Earlier figures

### Estimates from single slices

Workers' CPU-seconds for a full batch, with blobs and new, uneven traffic: `payments` at `7d0ced82` against `rollup` at `7cd0f848`, three runs of each. The example `batch_cost` of `tutti-prover` proves one slice
of each kind on one thread, and multiplies by the counts. The first machine is a quiet EPYC with AVX2, where the two took turns. The second has IFMA and was busy, and the two ran side by side.
**The aim of 2.2 times is missed, but for the work after the seal with IFMA, which is within that machine's noise.**

| Payments; slices; sizes | Kernels | `payments` | `rollup` | Times less | After the seal: `payments` | `rollup` | Times less |
|---|---|---|---|---|---|---|---|
| 49,152; 2^19; 12 | AVX2 | 17,389, 17,397, 17,920 | 8,832, 8,777, 8,579 | 1.98 | 11,255, 11,262, 11,652 | 5,471, 5,440, 5,348 | 2.07 |
| | IFMA | 4,457, 4,646, 4,973 | 2,197, 2,213, 2,274 | 2.10 | 2,825, 3,042, 2,786 | 1,273, 1,294, 1,279 | 2.21 |
| 3,000; 2^18; 6 | AVX2 | 1,310, 1,361, 1,325 | 692, 657, 682 | 1.94 | 809, 849, 846 | 427, 404, 413 | 2.05 |
| | IFMA | 352, 369, 326 | 172, 174, 171 | 2.04 | 219, 239, 203 | 103, 105, 103 | 2.12 |
| 1,024; 2^17; 4 | AVX2 | 520, 681, 539 | 276, 263, 259 | 2.05 | 328, 442, 357 | 173, 164, 156 | 2.18 |
| | IFMA | 123, 144, 124 | 60, 64, 58 | 2.05 | 77, 91, 76 | 37, 42, 36 | 2.06 |

With twelve sizes, a batch of `rollup` that is a tenth full costs 16% of a full one.

`rollup` at `53ef39bb` is 1.04 to 1.07 times cheaper again with IFMA, on that busy machine. On a quiet EPYC without IFMA, in slices of 2^18 rows, `6de74539` is 1.05 times cheaper than `2e430442`, and `random` is as fast as it was. About 1.5% of those gains came from a change of rows that today's circuit lacks. [The journal](cheaper-rollup.md) has each run, and a worker's peak memory.

### `random` on one machine

The versions took turns, each in the shape that it picks, with whole uploads. The table has seconds.

| Job | Machine | `a6db99d` | `0ae5b47` | Later |
|---|---|---|---|---|
| 2^22 rows on BLS12-381, with `--workers 1 --threads 8`. Each figure is the median of two batches | 8 cores of Zen 4, with IFMA | 11.6, 10.5, 11.4 | 10.2, 9.0, 8.9 | 9.3, 8.7, 9.9 |
| 2^22 rows on BN254, with `--workers 4 --threads 8`. Each figure is the median of three | one EPYC of 32 cores, without IFMA | | 5.0, 5.1, 4.8 | 4.6, 4.5, 4.4 |

`a6db99d` was given one slice, as `0ae5b47` chose. The last row is of `5c1a0b44`, which has the same prover.
