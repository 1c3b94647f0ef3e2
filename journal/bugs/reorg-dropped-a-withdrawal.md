# A settler did not withdraw its own batch again after a reorg had dropped the withdrawal

**Who found it.** An independent test of the settler, from a lead of an earlier one.

**How it showed.** A rewind waited for its proof. A reorg undid the block with the withdrawal, and the node did not put that back. A peer got the abandoned batch settled twelve blocks later.

**Cause.** The settler uses up no free nonce for a batch that it sent itself, since it knows that transaction. But it forgets a transaction once a block has used the nonce.

**Fix.** When the nonce falls, the settler also forgets which batches it has sent, and so treats them as a restarted one would.

**Cost.** Up to `--in-flight-max` withdrawals after such a reorg.

**Test.** `a_withdrawal_that_a_reorg_has_dropped`, in the settler's `each_batch_settles_once_whatever_happens`.
