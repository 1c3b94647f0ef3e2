# A write that was left only on a member that was being promoted was given up

**Who found it.** The model of the guards' plan.

**How it showed.** A new voter stored a write, but not the news that its promotion was committed. All members stopped, and the only other disk with the write was lost.
The guards waited for `tutti ledger recover`, which went on without the write.

**Cause.** etcd lets no member stand for election that takes itself for a learner, and so the plan had nobody to go on from.

**Fix.** If such a learner has the best log, and a voter's log has the same promotion, the round goes on from the learner (`resume_from_learner` in `guard/src/plan.rs`).
Its guard first adds one record to its log, which says that the promotion is committed. It writes a new segment and renames that, so a crash leaves the old one.

We had [rejected this](../etcd-ledger/promotion.md#options), since the record may be untrue. The round makes it true: whoever leads has the best log, which holds the promotion. And the quorums before and after a promotion overlap.

**Cost.** This is the one place where a guard writes to a file of etcd's. Beside a guard of an earlier release the members still wait, since that guard finds no plan.

**Test.** `one_lost_disk_needs_no_operator_beside_a_torn_promotion`, and with real members `a_write_that_is_left_only_on_a_member_that_does_not_know_of_its_promotion_is_kept`.
`plan::model` now demands that the guards never wait over one bad disk of three or two of five, even if learners run while they are promoted, and that no commit is taken back.
