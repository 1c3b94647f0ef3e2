# A member whose etcd was down kept a pruned ledger full

**How it showed.** The ledger was full by its entries, and one member's etcd had ended on a full disk. The operator pruned, and uploads still got 503.

**Cause.** That member's guard went on reporting its last count, and the coordinators went by any guard that answered.

**Fix.** While a quorum is seen to commit, only those members' entries and bytes count.

**Test.** `a_member_that_is_left_behind_does_not_keep_the_ledger_full`, in `guard/src/admin.rs`.

**Cost.** A member with less room than the others does not limit the ledger while it is catching up, or too slow to answer.
