# An abandoned batch was settled while its replacement lacked ether or gas

**Who found it.** An independent test of the settler.

**How it showed.** The node dropped batch 2's transaction, and batch 3 replaced batch 2. A restarted settler could not send 3, for lack of ether, of `--gas-limit` or of `--blobs`. It left the nonce free, and a peer got 2 settled twelve blocks later.

**Cause.** [The earlier fix](dropped-transaction-outlived-a-hold.md) counted only a missing verifier and unusable blobs as stuck. It supposed that whatever else stops a step stops a withdrawal too. But a withdrawal needs far less gas, is not rehearsed, and reads no folder.

**Fix.** A step is stuck if its payload cannot be made, its rehearsal fails, or the node refuses it, unless the pool has taken an earlier bid of it.
A failure of the signer, or of the last look at the queue, does not count. The first stops a withdrawal too, and the second is followed by a new plan.
At first the node's word also counted against the later nonces. A second reader showed that two settlers could then pay for a needless withdrawal, when one's rehearsal met the other's block. It now counts only against the step's own nonce.
A second independent test then found that one failed request cost a withdrawal, and that a signer which refuses withdrawals stalled the settler for good. A step is now stuck only at its second failure in a row, and is tried again after each withdrawal that fails. Only that test's script shows those two.

**Other places.** None sends a step. A batch behind a stuck, sound one [is still open](dropped-transaction-outlived-a-hold.md).

**Cost.** Up to `--in-flight-max` withdrawals, once, from an account that may be low already.

**Test.** `abandoned_while_its_replacement_cannot_be_sent`, in the settler's `each_batch_settles_once_whatever_happens`.
