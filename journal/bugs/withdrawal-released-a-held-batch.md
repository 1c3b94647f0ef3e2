# The settler's own withdrawal filled a gap, and so got a held batch settled

**Who found it.** An independent test of the settler. It was a regression of [the use of free nonces](dropped-transaction-outlived-a-hold.md).

**How it showed.** A node that hides its pool had dropped an empty batch's transaction, and kept the next behind that gap. A settler started with `--hold-after`, and withdrew the free nonce. A block came before its next turn, and settled the held batch.

**Cause.** Free nonces were used up from the lowest, one in each turn. Only before a step did the settler go from the last.

**Fix.** If the pool is hidden, the later nonces in doubt are withdrawn first, by the same function.
The gap is filled even if the node refuses those, since a peer's transaction could fill it otherwise.

**Cost.** The same nonces are used up, only sooner. Beside a stuck step, that is up to `--in-flight-max` withdrawals in place of one.

**Test.** `a_withdrawal_fills_a_hidden_gap_last`, in the settler's `each_batch_settles_once_whatever_happens`.
