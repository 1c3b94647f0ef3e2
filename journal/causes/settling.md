# The settler was tested alone, against a lax node

**Test a connector against each real peer's rules, and together with the programs on either side of it.**

The settler's tests used anvil, which replaces a transaction more readily than geth, besu, nethermind or reth. And no test ran the sequencer's steps for a reorg
beside a settler. A settled batch cannot be undone, so the cure is [to withdraw every transaction that is no longer wanted](../withdrawals.md), and to send nothing in doubt.

## The bugs

Wrong answers:

- [The sequencer's steps for a reorg got the old blocks settled](../bugs/reorg-got-the-old-blocks-settled.md)
- [An abandoned batch's transaction was left in the pool](../bugs/abandoned-transaction-was-left-in-the-pool.md)
- [The settler took an abandoned branch behind a lost batch](../bugs/settler-took-a-branch-behind-a-lost-batch.md)
- [The settler judged by a partial view of the queue or the pool](../bugs/settler-judged-by-a-partial-view.md)
- [The settler routed by a part of its backlog](../bugs/settler-routed-by-part-of-its-backlog.md)
- [A held settler left a transaction whose proof a restore had taken away](../bugs/held-settler-missed-a-restored-batch.md)
- [The settler settled a branch that a saved batch was about to abandon](../bugs/settler-did-not-see-a-waiting-rewind.md)
- [A restarted settler released an abandoned batch from behind a hidden gap](../bugs/settler-filled-a-hidden-gap.md)
- [A restarted settler left the transaction of an abandoned batch that was pruned](../bugs/settler-missed-a-pruned-batch.md)

Crashes and hangs:

- [Three plain things stopped the settler for good](../bugs/settler-stopped-for-good.md)
- [An old proof of another circuit stopped the settler](../bugs/another-circuits-proof-stopped-the-settler.md)
- [The settler waited for old outcomes, and for a hung folder](../bugs/settler-waited-for-old-outcomes-and-hung-blobs.md)
- [The settler kept a token that had been replaced](../bugs/settler-kept-a-replaced-token.md)
- [A change of curve stranded the old contract's last proofs](../bugs/new-chain-stranded-the-old-contract.md)
- [The settler read its signer's token only once](../bugs/signers-token-was-read-once.md)

Other broken promises:

- [The settler's metrics hid what had stopped it](../bugs/settler-hid-what-stopped-it.md)
- [The settler logged its node's key](../bugs/settler-logged-its-nodes-key.md)
- [A settler withdrew a sound batch whose fees another had raised](../bugs/settler-withdrew-anothers-raise.md)
- [After a stall of its signer, the settler sent a batch that had been abandoned meanwhile](../bugs/slow-signer-sent-an-abandoned-batch.md)
- [A transaction that the settler's node had dropped was mined in spite of `--hold-after`](../bugs/dropped-transaction-outlived-a-hold.md)
- [An abandoned batch was settled while its replacement lacked ether or gas](../bugs/abandoned-batch-beat-an-unsendable-replacement.md)
- [`--hold-after` withdrew nothing if the Ethereum node was catching up](../bugs/hold-missed-a-transaction-behind-a-late-node.md)
- [A settler did not withdraw its own batch again after a reorg had dropped the withdrawal](../bugs/reorg-dropped-a-withdrawal.md)
- [Under a hold, a stuck settler paid for four withdrawals at each new proof](../bugs/hold-paid-for-each-new-proof.md)
- [The settler's own withdrawal filled a gap, and so got a held batch settled](../bugs/withdrawal-released-a-held-batch.md)
- [An empty batch that rewinds read as harmless at the moment of its publication](../bugs/empty-rewind-hid-at-its-publication.md)
- [A running settler never saw that a lost batch had got its proof back](../bugs/settler-kept-a-returned-batch-as-lost.md)
- [The settler paid for a withdrawal behind a step that was stuck no more](../bugs/settler-withdrew-for-a-step-that-was-settled.md)
- [A block that was proven with new keys within their notice stopped settlement](../bugs/keys-within-their-notice-stopped-settlement.md)
