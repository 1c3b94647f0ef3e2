# `prune` left an undone batch's payments for ever

**How it showed.** Piped payments that were undone, and then cut into other batches, kept their file in `STATE.undo`: 13 MB each time.

**Cause.** `prune` followed only the records of proven batches.

**Fix.** It works out each account's nonce at the oldest checkpoint that is left, and deletes a file if all its payments' nonces were used by then. No
rewind can make those valid again. Any other file may be the only copy of a payment, and stays.

**Test.** `a_prune_deletes_an_undone_batchs_payments_only_once_none_of_them_can_be_packed`.

**Cost.** While there is such a file, `prune` reads it and every record that is left. An undone batch's record still stays.

**Found by** reading the code.
