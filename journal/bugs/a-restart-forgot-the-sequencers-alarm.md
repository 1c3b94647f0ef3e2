# A restart forgot the sequencer's alarm

**Found by** an independent test of the sequencer's start. It was a regression, and was in no release.

**How it showed.** The sequencer exited for a frozen contract, or for a reorg past finality. Started again while its node failed, it acknowledged a payment that could never be settled.

**Cause.** A start can do without the node if an earlier run knew where the contract was. Nothing recorded that this run had then stopped.

**Fix.** `chain.json` notes the alarm, until a whole look has passed. Meanwhile a start waits for the node.

**Test.** `a_start_after_an_alarm_waits_for_its_node`.

**Cost.** One synced write at such an exit.
