# A slice's memory

## The problem
A column is one scalar a row: 64 MiB at 2^21 rows, 2 MiB at 2^16. The three budgets are then nearly the same problem:

| Budget | Columns | For |
|---|---|---|
| 2 GiB at 2^21 | 32 | one run, at full speed |
| 3.2 GiB at 2^21 | 51 | two runs |
| 64 MiB at 2^16 | 29, after the process's own | two runs |

The fixed columns on their cosets would alone be 25.

## What is not stored
Wires, selectors and permutation columns are looked up in each pass: from the witness, from a palette of gates, and from two small
tables whose product is a label. That is 28 bytes a row where 13 columns would be 416. A resting run is then 7 columns (the witness,
`z`, five pieces) and 2 for its key. An MSM's digits and summed points borrow columns from the same pool.

## What spare memory buys
In the order that `budget.rs` spends it. The NTTs are counted; each is about 45 ms on Zen 5, or 0.5% of a slice.

| Kept | Columns | NTTs saved |
|---|---|---|
| nothing: a column is interpolated again for each coset | 6 to work in | 115 in all |
| coefficients, and A and B from one stage to the next | 5 | 42 |
| `Qa`, `Qb`, `Qc` | 3 | 6 |
| `Qm` | 3 | 4 |
| `Sa`, `Sb`, `Sc` | 9 | 16, less the products that links then take |
| `Qa5`, `Qb5` | 10 | 12 |

## Runs share one working set
The first design (up to 8672687) gave each run room for its peak, so that any could be stopped anywhere. For two runs in 3.2 GiB that
left 11 columns of cache. In 64 MiB it did not fit at all, so there a stage ignored requests to stop.

But two quotients are almost never half done at once: a worker stands in when it is idle. Now there is room for one, and if a second
is worked on, the first loses its NTTs, never an MSM. That freed 9 columns and removed the special case. In the same spirit, a run
that is alone works in the memory of the one that is absent.

Not built: dropping cached columns when a second run starts, so that a lone run could have them all. At 3.2 GiB it would save an
estimated 4% of a slice, and need a refill at some quiet moment that the prover cannot see.

## Measured
Peak resident memory of the whole process, payments on BN254.

| | Budget | Peak |
|---|---|---|
| a real worker, one 2^21 slice | 2,048 MiB | 1,907 MiB |
| the slice benchmark, one run stopped in round 3 and a second from cold | 3,200 MiB | 3,161 MiB |
| a real worker, two 2^16 slices | 64 MiB | 61.5 MiB, and 17 MiB of program that all workers share |

The sums were wrong at first. A test that stops every piece midway and reads the process's peak found 2 to 4 MiB too much at 2^16:
an MSM's buckets do not shrink with the column, and an MSM that was put aside holds a column or two. Both are counted now.

The budget assumes a witness of about one variable a row, and a small palette. A circuit with three fresh variables or a new gate
on every row takes more than is counted. So does a second template.
