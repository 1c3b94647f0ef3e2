# A single-party setup's time depended on its secrets

## How it showed

With the secrets marked as undefined, valgrind found 579 places where `tutti setup` branched on them, or took an address from
them. Another program on the same machine could learn from that.

## Cause

Setup computed each point's logarithm with ordinary arithmetic, and multiplied the generator through a table of its multiples.

## Fix

The secrets now only multiply points, by the kernels that a ceremony's contributor uses. Setup makes the powers of `τx`, turns
them into one Lagrange basis by a public FFT, and multiplies that by each slice's `R_i(τy)`. The fixed columns are committed by
MSMs, as for a ceremony's keys. Test keys are made as before.

## Test

`no_branch_or_address_depends_on_a_setups_secrets`, in `crates/tutti/tests/end_to_end/constant_time`.

## Cost

Real keys take about twenty times the CPU, and so does the first `tutti prove`'s setup. On BLS12-381, on a busy machine, 16 slices
of 2^16 rows took 26 s of CPU in place of 1.2, and 2 slices of 2^21 rows took 284 s and 845 MiB. Most of the latter is the FFT, which
is done once.
On BN254, 8 slices of 2^17 rows took 14 s in place of 0.6. The largest real keys in the tests, 4 slices of 2^15 rows, take a few
seconds. A constant-time multiplication of a fixed base would win much of that back.
