# With `--serve-without-archive`, a leader that alone cannot reach the archive keeps the seat

**Who found it.** An independent test of the core.

**How it shows.** Only the leader's link to the archive was down. It acknowledged batches 45 s later, and the archive got none of them, though both standbys could reach it. The status said that the archive was behind. Without the flag, a standby takes over.

**Cause.** Under that flag a failing archive is [no obstacle](leader-that-could-not-archive-bodies-kept-its-seat.md), since the leader can still save.

**Not fixed.** Making it an obstacle is one line, but then an outage that all share makes every coordinator call itself unable to save, and one that each notices at another time sends the seat round.
A sound cure needs a new word in the heartbeat, a test write by the standby, and a least time between two such changes. That was not tried.

**Test.** The expected failure `a_leader_that_alone_serves_without_the_archive_gives_way`.
