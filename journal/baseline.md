# The baseline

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

[results.md](results.md) times it against later commits on a quiet machine.
