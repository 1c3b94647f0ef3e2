# A coordinator with an old copy of the archive led once no other did

**Who found it.** An independent test of the archive.

**How it showed.** A standby had a copy of the archive mounted under the right name. When the other coordinators stopped, it led, and the real archive lacked its changes.

**Cause.** [Such a copy looks like an archive that has gone back](leader-with-a-stale-archive.md), and a lag does not tell the two apart, however long it lasts.

**Fix.** A standby whose log stands still asks the leader, through the store (`archive/old_copy.rs`). The leader answers only once it has seen its own log level. If the standby's log is the same before and after that, there are two logs,
and the standby does not lead until its log moves.

It forgets that when it restarts, which is how an operator says that the copy is all that is left. A coordinator that never runs beside a leader still leads with an old copy:
its disks and its mount are then those of a cluster whose archive was put back from that very copy, which is promised to be mended with no operator. The store has every change meanwhile, and the real archive is caught up once a leader has it.

**Cost.** The leader of a replicated ledger reads one more key each second. If the old copy leads first, it is the sound standbys that need a restart.

**Test.** `a_coordinator_that_has_seen_the_log_grow_elsewhere_does_not_lead_with_its_old_copy`.
