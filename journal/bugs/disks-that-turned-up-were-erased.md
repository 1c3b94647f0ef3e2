# Disks that turned up after a restore were erased

**Who found it.** An independent test of the operator's tools.

**How it showed.** Old disks had the only copy of a proof that a restore had called lost. The first coordinator erased it on all three.

**Cause.** A store from before a restore was replaced if the restore had skipped its ids, whatever it held.

**Fix.** Such a store is halted if it has anything that the archive lacks. A restore with `--last-id` then joins the two, and the proof is back: see [the planner](../etcd-ledger/recovery.md).

**Cost.** That case needs an operator.

**Test.** `disks_that_turn_up_after_a_restore_are_halted_and_then_give_their_proofs_back`.
