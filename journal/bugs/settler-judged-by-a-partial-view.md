# The settler judged by a partial view of the queue or the pool

**Who found it.** An independent test of the settler's withdrawals.

**How it showed.**

1. A settler that was cut off from the cluster withdrew a second settler's sound batch in every block.
2. After a restart with `--hold-after` while the cluster was down, the held batch was not withdrawn, and was settled.
3. A restore took a rewinding batch back to waiting. The settler withdrew it, and settled the batch that it had replaced.
4. A held batch waited behind a gap in the nonces. The settler filled the gap, and a block took both.

**Cause.** The route did not say how much the settler knew. An old one, or one from a queue that had gone back, counted as the whole truth, and with none the settler did nothing. The node's count of waiting transactions also counted as whole.

**Fix.** A route says whether it is current. One that is not forbids only what is held back, or was known to be abandoned. After the ledger goes back, the queue is not whole until it has an outcome for the last proof that was read, or gives an id to another batch.
The settler looks behind a gap before it fills one.

**Cost.** Up to `--in-flight-max` more looks at the pool in each turn, while a batch is off the route. If a restore has lost ids, the settler waits until they are given out again, or until it is restarted.
That left two gaps, with fixes of their own: [a settler that starts after such a restore](settler-did-not-see-a-waiting-rewind.md), and [a node that hides its pool](settler-filled-a-hidden-gap.md).

**Test.** The four cases of `settler/tests/chain/unseen.rs`.
