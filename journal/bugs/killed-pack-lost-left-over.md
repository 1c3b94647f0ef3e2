# A packer that was killed at its seal lost the earlier left-over payments

**How it showed.** `pack` was killed after it had replaced `--left-over`, and before its seal. There was no batch, and the next `cat left-over` skipped the earlier
payments. They were in a file of `STATE.undo` that nothing named. Circom's steps were in none.

**Cause.** [The last fix](left-over-payments-lost.md) put the file back from memory, which a killed process cannot do. `rewind` named only the files of
batches that the state had reached.

**Fix.** The new ones go to `FILE.sealing` before the seal, and that is renamed after it. A packer that finds such a file cannot tell whether the seal
happened, so it refuses, and says what to do in each case. `rewind` also names the payments of every other batch that started on its way back.

**Test.** `a_batch_that_cannot_be_sealed_leaves_the_last_ones_left_over_payments_in_their_file` and its twin for steps, which now kill the packer too,
and `a_rewind_names_the_payments_of_a_packer_that_died_at_its_seal`.

**Cost.** One more sync of a folder, after the seal. A kill between the two needs an operator. **Breaking:** `Rewound` has the field `abandoned`.
