# A member that the leader could not reach kept every body

**Who found it.** An independent test of the ledger.

**How it showed.** The link from the leading coordinator to one member was cut. That member copied each waiting body from the others, and deleted none while the term lasted.

**Cause.** Within a term, only the leader's own word released a body.

**Fix.** A member also releases each body that it has seen waiting, once that batch is published (`ledger/src/bodies/keeper.rs`). The checks before a deletion are the same. Bodies that are published while that guard is down stay until the link heals or the term ends.

**Cost.** None.

**Test.** `a_member_that_the_leader_cannot_reach_deletes_a_body_once_it_is_published`.
