# A leader that could not archive bodies kept its seat

**Who found it:** an independent test of the answers during [an outage of the archive](../etcd-ledger/archive-outages.md).

**How it showed:** the archive refused only the leader's bodies, while one saved batch waited. Every upload got 503, though both standbys could save. The status said `admitting`, and `/readyz` was 200.
A lone coordinator with a full archive said the same.

**Cause:** a term goes on while batches wait and small writes succeed, since their outcomes may make room. `Ledger::obstacle` left the archive out, so neither the standbys nor the status heard of the fault.

**Fix:** a failed write to the archive is an [obstacle](../leader-that-cannot-save.md), except under `--serve-without-archive`. That alone would send the seat round while a shared archive is nearly full, and no long proof would end.
So a coordinator whose own body was refused takes over for an obstacle only once the ledger has changed.

**Cost:** a nearly full archive can cost a change of leader for each standby, between one outcome and the next. At first the obstacle [ended too early](status-admitted-while-the-archive-took-no-bodies.md).

**Test:** `a_leader_that_alone_cannot_archive_bodies_is_replaced_while_a_batch_waits`, `the_seat_does_not_go_round_while_the_archive_takes_nobodys_bodies` and `a_full_archive_is_an_obstacle_while_it_lasts_unless_the_coordinator_serves_on`.
