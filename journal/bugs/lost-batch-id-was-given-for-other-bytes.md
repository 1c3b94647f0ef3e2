# `lost_batch_id` was given for other bytes

**Who found it.** An independent test of the fixes of backups and restores.

**How it showed.** After a restore, a client sent another batch under a lost batch's idempotency key. The 202 said that this had been the lost batch.

**Cause.** The look-up went by the key alone, since it comes before the body has ended.

**Fix.** The look-up gives each lost use of the key with its request's digest, and the answer names the latest that matches.

**Cost.** After a restore, a look-up goes through all the uses of its key, which are seldom more than two.

**Test.** `a_key_names_its_lost_id_before_and_after_its_batch_is_sent_again`, and the case `other_bytes_under_a_lost_batchs_key_are_told_no_lost_id`.
