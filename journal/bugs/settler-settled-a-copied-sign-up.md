# The settler settled a stranger's copy of a sign-up

**Who found it.** An independent test of the bridge.

**How it showed.** A reorg past finality gave an account to a stranger who had copied its key and amount. The running settler settled the old blocks again at once, so the stranger got the account's payments. The sequencer never noticed.

**Cause.** Neither the proof nor the contract names a sign-up's owner. Only the sequencer knew it, and compared only requests that were final and not settled.

**Fix.** The sequencer writes a batch's owners beside its blobs, and the settler sends no batch whose accounts have other owners. The sequencer then raises its alarm, as for any changed request.
A transaction that was [signed before the reorg](../limits.md#a-sign-up-that-a-stranger-copies-after-a-deep-reorg) can still settle the block. So after a reorg the sequencer also compares the owners in the last 128 settled blocks.
It pays such a stranger's account nothing more, and lets the key's holder pay its balance to another. To stop would undo nothing, and would freeze the rollup.

**Cost.** For each batch with sign-ups, one small file, and one read of the contract for each sign-up.

**Test.** `no_batch_is_settled_for_a_strangers_copy_of_a_sign_up`, and `a_stranger_whose_copied_sign_up_is_settled_is_paid_nothing_more`.
