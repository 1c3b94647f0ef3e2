# A halt ended when the coordinator that found it stopped

**Who found it.** An independent test of the operator's tools.

**How it showed.** Both groups had gone back, and one coordinator's mark showed that. When that coordinator was stopped or paused, the others resumed, and gave an id to a second batch. `tutti ledger status` succeeded all the while.

**Cause.** A halt existed only in the heartbeats of the last 3 s, and the status read only the copies.

**Fix.** The finder writes the entry and the ids that the log lacks to every copy ([evidence](../evidence.md)). Each survey reads that evidence, so the status fails too, and names the ids. A halt that was heard ends only at a later survey.

**Cost.** Each coordinator lists one folder of its own disk in each second, and the leader that of the archive every 10 s. Deleting a mark no longer ends the halt that the mark has caused: that takes a restore.

**Test.** `a_halt_outlasts_the_coordinator_that_found_it_and_ends_once_the_copies_are_back`, and the seeded runs of `simulation/recovery.rs`.
