# Revocations that were given up piled up ahead of batches

**Who found it.** The record of [a disk trial that failed in CI](busy-disk-failed-a-disk-trial.md).

**How it showed.** On a slow disk, nearly every revocation got 503 after 4 s. The ledger saved about 30 of them all the same, while it saved two batches. An outcome waited 39 s for its write.

**Cause.** Each change waits for the term's lock in a task of its own, so that no caller can abandon it halfway. A revocation always writes, even if it is a repeat.
So those whose callers had gone stayed in line, without a bound, and each save and outcome came behind them all.

**Fix.** A revocation first waits for its turn among revocations, and its caller can abandon that wait. So at most one is in line for the lock.

**Elsewhere.** Uploads are bounded by the backlog, and a cancel writes only once for each batch.

**Cost.** A revocation that gets 503 while it waits behind another no longer takes effect later. Its caller was told to repeat it in any case.

**Test.** `revocations_that_were_given_up_do_not_pile_up_ahead_of_a_batch`.
