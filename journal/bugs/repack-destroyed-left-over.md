# Packing an undone batch again emptied the file of left-over payments

**How it showed.** After a `rewind`, the file that it named was packed again with the same `--left-over`. That exited with 0, and the payments that had been
left over were in no batch and no file.

**Cause.** `pack` replaced the file, whether or not its payments had come again.

**Fix.** An earlier payment stays in the file, after any new ones, unless it came again or its nonce was already used. Steps have no nonce, and one that stayed
by mistake would run twice. So `circom pack` refuses to seal a batch whose input lacks any of them.

**Test.** `left_over_payments_stay_in_their_file_while_an_undone_batch_is_packed_again`, and `left_over_steps_replace_only_steps_that_have_come_again`.

**Cost.** To drop a left-over payment or step, take it out of the file. The summary's `left_over` counts all that the file has.
