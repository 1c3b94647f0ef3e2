# Results, and what is still missed

[headline.md](headline.md) has the latest figures, with the targets that they miss, and
[fault-harness.md](fault-harness.md) the waits under every kind of fault. This page is older: it is about commit
54551f6, which gave each machine one large slice, and had no kernels for AVX2.

## Against the baseline

[The baseline](baseline.md) and 54551f6, alternately. Each figure is the median wait of one run of `tutti bench`, with its worst in
brackets, on payments with one thread a worker.

| Machine | Slices | Baseline, s | Now, s | |
|---|---|---|---|---|
| Zen 5, 8 virtual cores | 4 of 2^16, 5 batches | 4.77 (5.04), 4.95 (5.61), 4.77 (5.16) | 0.48 (0.50), 0.50 (0.51), 0.46 (0.52) | **9.9 times** |
| the same | 2 of 2^21, 1 batch | 158.7, 142.7, 139.1 | 9.7, 9.4, 9.0 | **15 times** |
| EPYC without IFMA, 32 cores | 16 of 2^16 on 24 workers, 5 batches | 6.03 (6.16), 6.07 (6.59), 6.35 (6.86) | 4.59 (4.87), 4.18 (4.25), 4.43 (5.03) | 1.4 times |
| another of those | the same | 7.02 (7.36), 6.53 (7.25), 6.94 (7.38) | 4.26 (4.32), 5.31 (5.88), 4.57 (4.78) | 1.5 times |

## One slice

On a quiet Zen 5 guest with 8 virtual cores, at dc8e201. [slice-speed.md](slice-speed.md) has the commands, other machines, and where the
time goes.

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

## Still missed

| Target | Measured | What we know, and would try next |
|---|---|---|
| 15 times halo2-axiom at 2^16 | 14.4 above; 16.9 on another Zen 5; 12.6 to 15.3 on a Xeon | MSMs are over half of the time. Shifted copies of the bases make an MSM of that size about a tenth faster. |
| 6 times on 8 threads | 4.5 above; 6.1 to 6.3 on a 32-core Xeon | The MSM alone gained 4.1 there, so its 8 virtual cores are probably 4 real ones. We could not tell from inside. |
| A stalled worker adds at most 80%, or 120% with no spare, at 2^16 | At most 44% and 45% in the quietest run, but up to 202% in others. Medians are within their 40% in all. | The host was shared, and calm batches were as late: [stragglers.md](stragglers.md). It needs a quiet host with IFMA. |
| The p99 under worker faults is at most twice the calm median | 2.2 times on one shared host; 1.7 on 36 machines, with few faults | A fault in round 5 rebuilds the quotient. |
| The coordinator's own work is at most 100 ms at 1,024 slices | Combining is 41 to 89 ms and scheduling about 40, but the whole process uses 0.7 to 2.2 s of CPU a proof | The rest is links and ticks over a long proof on a crowded host: [thousand-workers.md](thousand-workers.md). |
| 64 MiB a worker, with 1,000 on a host | 37 to 55 MiB on average, and 64.5 for the largest | Share the fixed tables between processes. |
| A slice's CPU in that crowd is at most 1.5 times | 1.2 times, but 1.5 to 1.7 in a new cluster's first batch | Its duplicate work has since fallen from 10–25% to 3%; the CPU was not measured again. |
| Witnesses take at most a tenth of a slice | 3% for payments. Workers no longer run circom's wasm, but `pack` does, for steps | Compile the witness program to native code. |

One slow case has no target. When *every* worker gives wrong replies at once, nobody is convicted until some proof verifies, and batches
waited 80 s. No wrong proof came out.
