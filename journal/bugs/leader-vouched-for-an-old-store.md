# With `--serve-without-archive`, a leader let standbys answer from a store that had gone back

**Found by** the simulator: `50 --restores`.

**How it showed.** The log's last entries were damaged, and the disks went back under running coordinators. A read then gave 0 as the last id, though id 2 had been acknowledged.

**Cause.** The old store still had the leader's seat, and the record that the archive is behind was fenced by the seat alone. With that record, a standby whose mark was as old as the store answered from it.

**Fix.** The leader compares the store with its own mark before it writes that record. The comparison is a read and not a condition of the write, since a member with a damaged copy of a condition's key would skip the write.
So a store that goes back between those two calls is not noticed there.

**Test.** That seed, in `nothing_that_has_a_sound_copy_is_lost`.

**Cost.** One read for each such record.
