# After a stop of all, one full disk kept two sound members waiting

**How it showed.** The power failed a moment later for etcd's leader, so its log had one more heartbeat. Its disk was full, and the guards tried it for ever. The status
said that it was about to start.

**Cause.** The longest log had to start, whatever its last entries were.

**Fix.** The guard reads where a log's last write is. A log that ends in the same term, and at or after that write, holds all that can have been acknowledged, and may
start in its place (`Log::covers`). Among those that may, the plan prefers members that have not been failing. Failures alone never pass a log over: the other holder of
its last write may have come back old. If only the failing member has that write the ledger waits, and the status says why it fails, and not to empty it.

A failed round counts against all who started in it. Five members then took their turns in a fixed order, and for some pairs that cannot start, each round
had one of the two. So a failure counts four times against a member whose own etcd has ended or could not be started.

A database that reading proves damaged was already passed over: `after_a_stop_of_all_a_damaged_disk_is_not_started`.

**Test.** `disks::a_member_that_cannot_start_is_passed_over_though_its_log_is_the_longest`, with real members.
`plan::tests::of_five_any_two_that_cannot_start_are_passed_over`,
`plan::tests::whichever_member_cannot_start_is_passed_over_if_only_it_has_the_last_heartbeats`, and the walks of `plan::model`, which have heartbeats and failed starts.

**Cost.** Up to two failed rounds, of a few seconds each, before the member is passed over. The guards' report has two new fields.
