# A repeat after a restore gave one id a second proof

**Who found it.** An independent test of the operator's tools.

**How it showed.** A batch was proven. Its outcome's entry was damaged, and the disk was lost. After the restore the batch waited with no body, its client repeated it, and the id got another receipt that verified.

**Cause.** The seed had left the archive with the body, and the leader [drew a new one](replayed-batch-was-proven-with-zeros.md) without asking whether the batch might have had a proof.

**Fix.** A batch from before a restore gets no new seed. Once its body can be read and a working archive lacks its seed, it is cancelled in doubt. Its outcome is `lost`, and says that an earlier receipt is still valid.

**Cost.** Such a batch must be submitted again under a new id, even if it never had a proof.

**Test.** `a_batch_that_a_lost_ledger_may_have_proven_gets_no_second_seed`.
