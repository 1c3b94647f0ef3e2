# The old tests of `crates/ledger` and `crates/guard`, and what has their faults now

Each row is a file of `7d0ced82`. The new tests are in `crates/ledger/tests/ledger/`, unless a path says otherwise. "The simulation" is
`crates/ledger/tests/simulation/`. [tests-records.md](tests-records.md) has the files `conditions`, `queues`, `neighbours` and `names`.

## The archive's tests

| Old file | Its faults | Now | Gone with its mechanism |
|---|---|---|---|
| `each_call` | Each call of a recovery is spoilt; a resumed leader sweeps | The simulation spoils each call of a takeover, a repair and a restore. `bodies::what_a_deposed_leader_writes_late…` | Replays into a store |
| `faults` | An archive that is down, old, empty, foreign, damaged or lax; a rival | `outages::while_the_archive_is_down…`, `forgetting::an_archive_that_is_put_back…`, `…an_empty_archive…`, `…a_deposed_leader_that_wins…`, all of `damage` and `strangers` | Serving without the archive; shutting out builds that know none |
| `history` | Old outcomes outlast lost disks; bodies and seeds leave | `packs::a_copy_keeps_few_slots…`, `forgetting::mirrors_that_are_emptied…`, `bodies::a_body_and_its_seed_go…`, `…is_written_while_it_arrives…` | Pruning, and a trimmed log |
| `last_copies` | A backup or a restore erases the last copy of something | `backups::a_backup_replaces_nothing…`, `restores::a_disk_that_turns_up…`, `…a_restore_that_has_only_one_mirror…`, `backups::a_fork_is_another_ledger…` | Second copies; joining changes of queues; proving a lost id again |
| `late_backups` | A late backup undoes settings or keys; a cancelled batch is proven | `restores::a_late_backup_brings_back…`, `…beyond_a_hole…`, `backups::a_backup_that_follows…`, `damage::an_entry_that_is_ruined_in_every_copy…` | Joining sets of keys |
| `limits` | Both groups go back; a record is lost everywhere | `forgetting::both_groups_go_back…`, `…a_hole_in_every_copy…`, `packs::a_key_whose_entry_cannot_be_read…` | |
| `losses` | Old or empty disks; resumed leaders; crashes between writes | `forgetting::mirrors_that_are_emptied…`, `…a_mirror_that_is_emptied_under…`, `elections::a_deposed_leader_neither…`, `packs::a_leader_that_stalls…`, the simulation | A ledger from before its archive |
| `lost_bodies` | A body that no copy has | `bodies::a_body_is_whole_if_each_chunk…`; `crates/records` for the `Body` edit; the coordinator's `lost_bodies` counts the ten minutes and makes the cancel | A lone coordinator's separate files |
| `lost_records` | A lost idempotency key gets a second id | `packs::a_key_whose_entry_cannot_be_read…`, `…no_damage_to_the_caches_file…` | Audits of a store; packs of keys |
| `names` | A misnamed entry; an epoch that falls | `damage::any_ruined_or_missing_object…` (an entry names its own slot, and a misnamed one is missing in one slot and damaged in another), `elections::the_epoch_never_falls…` | Epochs outside the log |
| `objects` | The rules of a store | The suite in `crates/testing`, on every store | |
| `old_outcomes` | Outcomes that were deleted before an archive | `crates/import` and `crates/records/tests/imports.rs` | |
| `outages` | An outage for all, or for the leader alone; stale copies; two ledgers | `outages`, `elections::a_leader_that_alone…`, `…the_lead_does_not_go_round…`, `strangers::a_standby_with_a_stale_copy…`, `…two_lone_coordinators…` | Serving without the archive; coordinators with none |
| `overlooked` | A restore overlooks a state, or takes an unconfirmed batch | `backups::a_backup_holds_no_batch_of_which…`, `damage::an_entry_that_is_ruined…`, `strangers::init_can_skip_the_ids…` (a gap of 300,000) | States that have entries of their own; taking a change back |
| `proving_again` | Reopened batches | `restores::beyond_a_hole…` for the cancels | Reopening a lost id |
| `restores` | Damaged entries, backups, late disks, two histories, every queue's id | All of `restores`; `backups::a_fork…` for trials | Files of outcomes |
| `rot` | Damage to old outcomes; a short disk | `damage::any_ruined_or_missing_object…`, `packs::a_mirror_that_was_away…` | Placeholders; the audit; copies that give way on a short disk |
| `second_copies` | A late standby's outcomes | `restores::a_disk_that_turns_up…`, `…a_disk_that_shows_a_restores_last_id…`, `…an_abandoned_proof_that_does_not_verify…` | Second copies; moving a chain's end by a late proof |
| `seeds` | A second seed; a deposed leader's body | The seed is in the seal, and comes back with the body in each test of `bodies`. `crates/records/tests/uploads.rs`; `bodies::what_a_deposed_leader…` | Seeds of zeros, which the import refuses |
| `stalls` | Unreadable entries stop elections | `damage::an_entry_that_is_ruined…`, `…a_last_entry_that_is_sound_nowhere…` | A damaged record that stops one queue |
| `two_histories` | Trials, old copies and second archives share ids | `backups::a_fork…`, `forgetting::a_mirror_that_returns_with_another_history…`, `restores::two_confirmed_histories…`, `…a_clock_that_is_behind…`, `strangers::a_standby_with_a_stale_copy…` | Claims on an archive; serving without one |
| `waits` | Slow and hung calls; requests in doubt | `outages::a_slow_archive…`, `…only_the_request_that_is_being_written…`, `elections::a_takeover_costs_an_aged_ledger…`, `bodies::an_open_upload_outlasts…` | Catching the archive up after an outage. `uploads` has large bodies on a narrow link, and a body that is too large for the archive |

## The ledger's other tests

| Old file | Now | Gone with its mechanism |
|---|---|---|
| `backups` | All of `backups`; the modes of files are in `crates/store` | A backup as one file that replaces another |
| `both_ways`, `engines` | The suite of every store | Modes; etcd |
| `damage`, `divergence`, `saving`, `embedded` | All of `damage`; `bodies::a_body_that_differs_from_its_digest…`; the end-to-end tests `bad_memory` and `flipped_bits` | Records with checksums of their own; redb as the ledger |
| `elections`, `rivals`, `terms`, `obstacles` | All of `elections`; `outages::a_term_outlasts_disks_that_stall…`, which was an expected failure; the simulation | The seat, and its beat in the store |
| `formats` | `formats`; `crates/import` opens the old ones | Steps back |
| `holders` | All of `bodies` | Members that hold bodies apart from the archive; one window of chunks for all queues |
| `pauses`, `rollback`, `replaced_stores` | `forgetting::both_groups_go_back…`, `…a_mirror_that_returns…`, `restores::a_restore_beside_a_running_leader…`, `…a_disk_that_shows…`; `crates/records/tests/restores.rs` for batches in doubt; the simulation | Revisions; ledgers with no archive |
| `pruning` | `packs` | Pruning, and crowding |
| `room` | `outages::a_full_disk_refuses_bodies…`; `crates/store` for the reserve | etcd's quota |
| Tests inside `src/` | `delay.rs` is unchanged. The folder's and its threads' are in `crates/store`. The mark's: `forgetting::both_groups_go_back…`, and every object has the same envelope. The clock's and the roster's are the coordinator's | etcd's requests and pages; redb's pages; revisions; packs of keys |

## The guard's tests

The guard kept an etcd member with a doubtful disk from voting. All that parsed etcd's files or changed its membership is gone: the tests inside
`src/`, and `bits`, `deletions`, `logs`, `mending`, `promotions`, `segments`, `strays`, `upkeep` and `measure`.

| Old file | Its faults | Now |
|---|---|---|
| `disks`, `copies`, `histories`, `main`, `five`, `load` | Old, empty and damaged disks; crashes and restarts under load; new addresses | For members, the simulation and the tests of `crates/members`. For mirrors, `forgetting` and `mirrors` |
| `bodies` | Disks that are replaced in turn | `bodies::disks_that_are_replaced_in_turn…`, and `crates/members` |
| `hosts` | Partitions; full and hung disks | `outages::one_hung_disk…`, `…a_full_disk…`, and `crates/members` |
| `slow` | A slow member leads | `crates/members` |
| `snapshots` | A member is resumed from a snapshot | That is an archive that forgets: `forgetting::an_archive_that_is_put_back…`. `crates/members` tests the jump of the clocks |

A second reader went through the names of all the guard's tests. Each fault that can still happen has a test above, except these:

| Old tests | What was missing |
|---|---|
| `a_disk_that_is_mounted_late_is_read_again`, `empty_disks_make_no_ledger_until_one_is_ordered_and_restored` | The protection itself. Now `members_that_started_before_their_disks_were_mounted_erase_none_of_them`. No test mounts a disk under a running member |
| `a_disk_that_holds_more_than_the_running_members_is_kept_and_can_be_gone_on_from`, and the rest of `copies` | A member keeps no earlier copy. If most members go back, the one that had more follows them, and the mirrors refill the archive |
| `another_members_disk_is_named_and_not_started` | A member takes another member's disk for an old one, which is safe by the start check. No test does that |
| `bits`, `mending` and `strays`, for a bit that flips in a member's memory | No test. Such an object fails its own hash, so the ledger takes it for damage in the archive |
| `a_member_of_a_ledger_that_has_kept_three_years_joins_again_in_time` | No test. A member with an empty disk fetches every pack before it votes |
