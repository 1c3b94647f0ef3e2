# Tests of the coordinator and the worker that were deleted or changed

Files are in `crates/tutti/tests/end_to_end`, unless a crate is named. A test that kept its name and its checks has no row.

| Old test | The new test that has its fault, or the mechanism that is gone |
|---|---|
| `worker` `ledgers::*` (17 tests: ranks of ledgers, restores, stores, keepers, conflicts) | Gone: a worker serves the ledger of most coordinators, and a restore keeps the id. `ledgers::only_the_ledger_of_most_coordinators_is_served`, `a_new_ledger_is_served_once_most_coordinators_have_gone_over`, and `separate_ledgers` |
| `protocol` `bytes`: the pins of `Keepers`, `UnusedLedger`, `Store`, `LedgerConflict` and version 6 | Those messages are gone |
| `coordinator` `ledger_contact::a_new_leader_waits_after_a_silent_ledger_but_not_after_a_slow_one` | Gone: a takeover reads the archive and most mirrors, and waits for no other's check |
| `coordinator` `ledger_watch::a_coordinator_is_heard_from_when_its_record_changes…` | Gone: a heartbeat's age needs no clock but the receiver's |
| `coordinator` `outcome::the_ledger_takes_the_largest_outcomes` | The same name. It compares with `OUTCOME_BYTES_MAX`, and writes to no ledger |
| `coordinator` `repeat::a_key_that_an_earlier_release_saved_with_its_quotes_still_finds_its_batch` | `stored::before_queues`, whose batch 3 has such a key |
| `coordinator` `submit::only_a_later_term…`, its case `IdMayComeBack` | That refusal is gone. A lost id gets 410, which the test still has |
| `ledger` `clock::*` | `coordinator` `clock::*`, and `status::a_batch_that_an_unknown_clock_stamped_has_only_an_estimate_of_its_wait` |
| `takeover::a_leader_that_is_stopped_gives_up_its_seat_before_it_ends` | The same name, but **weaker**: a resignation is a heartbeat and is not stored, so the test reads it from the leader's log |
| `takeover::a_leader_that_the_guards_ports_refuse_says_so_and_gives_way` | `a_leader_that_alone_loses_the_archive_says_so_and_gives_way` |
| `takeover::a_leader_that_lists_the_members_in_another_order…` | `a_coordinator_that_lists_the_others_in_another_order_saves_nothing_and_stops_nothing` |
| `takeover::a_coordinator_that_lists_only_some_members_does_not_start` | `…lists_only_some_of_the_others…`, and `coordinator` `options::flags_that_name_no_sound_ledger_are_refused_with_advice` |
| `takeover::a_leader_whose_own_disk_hangs_gives_way` | `a_leader_whose_own_disk_fails_stops_no_batch_and_only_its_own_probe_says_so`. A leader needs only most mirrors. **That disk fails at once, and does not hang** |
| `flipped_bits::a_new_leader_proves_a_batch_from_the_good_copy`, `with_no_good_copy_in_the_ledger_the_archives_is_proven` | `a_new_leader_proves_a_batch_from_whichever_copy_is_good`, `one_bad_bit_in_every_copy_of_a_body_or_an_outcome_loses_neither` |
| `flipped_bits::the_status_names_a_bad_copy_and_it_is_repaired`, `two_members_are_repaired_while_the_third_is_down` | `an_outcome_with_one_good_copy_is_served_by_every_coordinator_and_mended`. No command is needed, so none is tested here |
| `flipped_bits::a_guard_that_is_awake_mends_its_copy_and_both_statuses_tell_of_it` | `a_running_mirror_mends_its_copy_and_the_status_tells_only_the_operator`. **It has no case for a damaged entry, nor for `ledger status`** |
| `flipped_bits::with_no_good_copy_the_log_advises_a_cancel…` | `…the_status_advises_a_cancel_and_that_frees_the_queue`, and `…a_repeat_through_a_standby_saves_the_body_again` |
| `bad_memory::a_bad_bit_in_a_standbys_mark_does_not_halt_the_ledger` | `a_bad_bit_in_a_standbys_last_entry_does_not_halt_the_ledger` |
| `bad_memory::a_leader_with_a_bad_bit_in_its_key_hands_over_once` | The same name. It can no longer pause both standbys, so it flips the next leader's bit if the lead has moved |
| `bad_memory::a_leader_with_a_bad_bit_in_its_settings_restarts`, `forwarding::a_late_copy_of_a_change…` | The same names, with `backlog_max` in place of `keep_outcomes` |
| `dashboard::the_status_gives_no_url_from_a_record_that_nobody_keeps_writing` | `the_status_gives_no_url_of_a_coordinator_that_is_not_heard`. No record is stored |
| `strangers::only_the_ledgers_own_certificate_opens_etcd` | `…opens_a_mirror_or_a_member` |
| `strangers::secrets_are_for_their_owner_alone` | The same name. It expects 7 files with secrets and not 10, since no guard copies a key |
| `named_ids::an_id_that_is_pruned_into_the_archive_still_knows_its_batch` | `an_id_whose_entry_is_packed_still_knows_its_batch` |
| `chain::…across_a_restore`, `chain::a_restored_ledger_denies_no_proof…`, `changing_keys::a_restore_in_the_middle_of_a_change…` | The same names. After skipped ids the chain has no known end, so they expect a refusal and then rewind. The checks of pruning are gone with pruning |
| The tests with a restore in `chain`, `changing_keys`, `queues` and `rewinding` | The same names. They take the backup before they kill the coordinator, since a backup ends at an attested entry |
| `queues`: the four tests of a leader without keys | The same names. Two coordinators lose their disks, where before one ran alone, which most mirrors now forbid |
| `hiding`: both tests | The same names. A seed is deleted with its body, so they pause the workers to read it |
| `files::no_output_replaces_a_ledger_or_its_backup`, `a_backup_is_not_put_in_the_place_of_a_stream` | The same names, for backups that are folders |
