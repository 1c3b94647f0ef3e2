# A block that was proven with new keys within their notice stopped settlement

**Who found it.** An independent test of the bridge.

**How it showed.** The operator switched the queue's keys before the contract took their verifier, and then called the change off. One block kept its proof under the new keys, so nothing was settled, and the rollup froze a week later.

**Cause.** The sequencer took a block with a receipt for done.

**Fix.** If the queue has left the keys of the next block to settle, for keys that the contract uses in their place, the sequencer has the unsettled blocks proven again. The blocks do not change, so either proof may be settled.
The cluster knows no contract, and so cannot refuse the switch. Until the operator switches back, the settler says what is wrong.

**Cost.** While a receipt waits for the settler, the sequencer asks the cluster for its keys every 2 s.

**Test.** `a_block_is_proven_again_when_a_change_of_keys_within_the_notice_is_called_off`.
