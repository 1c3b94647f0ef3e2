# The baseline, and other old versions

*Begun on 2027-01-04, and last changed on 2027-01-10.*

**A gain is timed against an old commit, in turns on the same machines.** The same batch has cost nearly twice as much CPU on one
day as on another, so figures from different runs say little. The price is that each comparison needs the old program built and
run again. [fleet-runs.md](fleet-runs.md) has the comparisons.

## Old versions

| Called | Commit | What it was |
|---|---|---|
| the baseline | `03afc2c` | The first cluster that proved payments. It did not yet use the vector kernels. |
| version 0.1; the first scheduler; the first prover | `a6db99d` | It gave each machine one large slice, kept spare machines, and rationed its help to slow ones. It had vector kernels only for AVX-512 IFMA. |
| the single-queue version | `12fda12` | It had work stealing over small slices, and every backend. It served one rollup, restarted its workers to change keys, and started on a batch only once it had all of it. |

## The baseline

Baseline: 03afc2c76519304f9168e8aac7869893d631de56

That is the first commit at which a cluster of real processes proved payments and `tutti bench` timed it.
It computes on arkworks' field arithmetic: the vector kernels were being written beside it, and are off by default there.
It is not a naive prover. It already skips needless cosets and batches its affine additions, so gains over it are those
of the vector kernels and of later tuning, and understate the gain over a plain arkworks prover.

    tutti bench --slices 4 --workers 4 --threads 1 --batches 5

On a 32-core Intel Xeon (Emerald Rapids) virtual machine that was busy with builds. Payments on BN254, 2^16 rows a slice.

| | |
|---|---|
| waits | 5.67, 5.29, 5.06, 5.07, 4.98 s: median 5.07, worst 5.67 |
| rounds, medians | 827 + 481 + 3,388 + 56 + 476 ms |
| CPU for a slice | 4,870 ms |
| a worker's peak memory | 132 MiB, with a budget that allowed it |
| bytes sent for a slice, TLS included | at most 1,873 |

It was later [timed against version 0.1](fleet-runs.md#against-the-baseline) on a quiet machine, and [against `fd0119f6`](one-machine.md) on one without IFMA.
