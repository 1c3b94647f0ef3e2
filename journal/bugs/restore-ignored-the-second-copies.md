# A restore ignored the coordinators' second copies

**Who found it.** An independent test of [the planner](../etcd-ledger/recovery.md).

**How it showed.** The members' disks and the archive were lost. After a restore, 63 proofs that every coordinator had on its disk showed as lost, and a cancelled batch was proven.

**Cause.** The command cannot read another machine's disk, and no coordinator offered its copies.

**Fix.** Before a restored ledger's first change, its leader plans that restore again, with its own second copies as one more source. The plan writes nothing unless they add something.

**Cost.** One more gathering in such a term. Only that leader's copies count, and a standby may show the placeholders for a moment before.

**Test.** `the_first_leader_after_a_restore_adds_the_outcomes_of_its_second_copies` and `a_restore_takes_an_outcome_that_only_a_second_copy_has`.
