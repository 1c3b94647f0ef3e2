# A pack that failed at its seal lost the last batch's left-over payments

**How it showed.** In `(cat left-over; mempool) | tutti payments pack --left-over left-over … | tutti submit -`, `submit` went away just
before the seal. `pack` failed and left the state as it was, but the file had been replaced. The payments that it had held
were in no batch and in no file. `circom pack` did the same with steps, and also when it could not write the file `--out`.

**Cause.** The file must be written before the seal, and was not put back when the seal failed.

**Fix.** It is put back ([and now replaced only after the seal](killed-pack-lost-left-over.md)), and writing `--out` is part of the seal. The documents' pipelines now also keep each batch's input with `tee`, as their text always asked: a batch can
be refused or fail after its seal, and `pack` kept no payments. [It now does](piped-payments-lost.md).

**Test.** `a_batch_that_cannot_be_sealed_leaves_the_last_ones_left_over_payments_in_their_file`, and its twin for steps.
For a file, `a_batch_that_cannot_be_saved_leaves_the_last_ones_left_over_steps_in_their_file`.

**Cost.** None.
