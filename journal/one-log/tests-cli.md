# Tests of the stores and the command line that were deleted or changed

Files are in `crates/tutti/tests/end_to_end`, unless a path says otherwise. A test that kept its name and its checks has no row.

| Old test | The new test that has its fault, or the mechanism that is gone |
|---|---|
| `ledger` `objects::folder::a_name_that_another_has_linked_is_listed_only_once_it_is_synced` | Gone: nothing is told from a listing. Every confirmation passes a `create`, which syncs its folder even when it loses |
| `ledger` `objects::threads::*` | The same two, in `crates/store/tests/unit/threads.rs` |
| `local::ports::a_port_of_the_last_launch_is_awaited` | Gone: ports may move. `lifecycle::a_cluster_resumes_in_another_folder_on_other_ports_with_any_number_of_coordinators` |
| `archive::a_replicated_ledger_that_has_lost_every_disk_is_restored_with_no_last_id` | `archive::a_folder_gives_…`, `members_give_any_number_of_coordinators_their_ledger_back`, with no command |
| `archive::up_gets_a_replicated_ledger_back_when_every_folder_is_lost` | `archive::up_gets_its_ledger_back_when_every_nodes_folder_is_lost` |
| `archive::a_restore_takes_an_empty_archive_for_a_new_one_only_when_told` | A restore now asks first: `restores::a_restored_ledger_keeps_its_proofs_…` declines once |
| `archive::a_lone_coordinator_gets_its_ledger_back_from_a_real_s3_server` | `archive::a_real_s3_server_gives_any_number_of_coordinators_their_ledger_back_and_keeps_backups` |
| `archive::a_cluster_answers_503_without_its_archive_unless_it_was_told_to_serve_on` | `archive_outages::without_its_archive_a_cluster_serves_published_proofs_and_answers_503_to_the_rest`. `--serve-without-archive` is gone |
| `archive::an_empty_folder_is_no_new_ledger_unless_the_operator_asks` | `archive::up_takes_no_empty_folder_for_a_new_ledger_and_its_advice_works_as_typed`, `a_lost_archive_is_filled_from_running_mirrors_only_when_the_operator_asks` |
| `archive::real_keys_need_an_archive_that_is_apart_from_the_ledger` | `archive::a_coordinator_needs_an_archive_that_is_apart_from_its_mirror` |
| `archive::old_outcomes_leave_the_ledger_and_are_still_served` | `long_log::packed_outcomes_and_keys_outlast_dying_leaders_and_every_mirror` |
| `archive::a_cluster_that_has_neither_an_archive_nor_declined_one_takes_no_real_keys` | Gone: every coordinator has an archive. `archive::a_coordinator_needs_an_archive_…` |
| `archive_outages::the_status_names_a_fault_that_only_a_standby_has_met` | Second copies are gone. A standby's fault: `archive::the_status_names_a_standby_that_has_another_archive`, `marks::the_status_names_each_mark_that_could_not_be_saved` |
| `archive_outages::a_leader_that_alone_loses_its_archive_…` | The same name. It waits for `/readyz`, since the gauge `tutti_archive_behind` is gone |
| `archive_outages::a_slow_archive_does_not_take_the_status_away` | The same name, with the label slowed, and a batch proven too. **Weaker:** when reads jump to 4.5 s, the status gets 503 until the first of them has ended, since an archive counts as down after 3 s |
| `epochs::a_ticket_is_not_used_again_even_with_no_archive` | `epochs::a_ticket_is_not_used_again_even_if_every_copy_goes_back` |
| `five_members::with_one_machine_dead_others_restart_and_batches_go_on` | `members::with_one_machine_of_five_dead_others_restart_and_batches_go_on` |
| `ledger_trouble::with_one_member_down_and_a_second_restarted_…` | `members::with_one_member_down_and_a_second_restarted_the_errors_lead_to_the_one_to_start`. **Weaker:** a coordinator's 503 names `tutti ledger status`, and only that names the member |
| `ledger_trouble::saved_batches_outlast_a_disk_that_another_program_fills_…`, `with_the_ledgers_disk_full_…` | The same names, in `full_disks`. The disk has 208 MiB in place of 16, for the reserve |
| `ledger_trouble::an_etcd_whose_files_the_guard_cannot_read_is_refused` | etcd is gone. `ledger_commands::each_removed_flag_is_refused_with_advice_from_any_source` |
| `ledger_trouble::no_id_is_told_while_one_member_has_the_body_and_a_stopped_member_shows_at_once` | `ledger_trouble::no_id_is_told_while_only_one_mirror_has_the_batch`, `members::a_stopped_member_shows_in_the_status`. **Weaker:** a stopped member shows within the leader's next poll, with the age of its last answer, and not at once |
| `lost_disks::a_replicated_ledger_that_has_gone_back_with_all_its_coordinators_loses_nothing`, `…_reuses_no_id_before_its_first_worker_comes`, `a_lone_coordinator_with_an_old_or_a_new_disk_loses_nothing` | `lost_disks::mirrors_that_all_go_back_lose_nothing_and_reuse_no_id`, `an_archive_that_goes_back_…`, and the empty disks of `archive` |
| `old_ledger::standbys_stop_a_forgetful_leader_from_giving_out_a_published_id_again` | `old_ledger::a_standby_that_remembers_refills_copies_that_have_all_gone_back`, `a_standby_that_wakes_after_the_others_have_gone_on_without_a_batch_halts_them` |
| `old_ledger::a_coordinator_remembers_an_unproven_id_across_its_own_crash`, `coordinators_remember_a_revocation_across_their_own_crash` | A mirror remembers, and nothing halts: `lost_disks::an_archive_that_goes_back_loses_nothing_and_reuses_no_id`. With the mirrors too: `marks::a_mark_halts_a_ledger_whose_every_copy_has_gone_back_until_it_is_restored`. The check of a queue's token is in `old_ledger` |
| `old_ledger::a_revocation_that_is_listed_after_a_restore_outlasts_the_coordinators` | `restores::a_restored_ledger_keeps_its_proofs_…`: an abandoned revocation returns in the log |
| `old_ledger::an_old_embedded_ledger_is_refused_and_a_new_one_must_be_deliberate` | `archive::up_takes_no_empty_folder_…`, `marks::a_mark_halts_…` |
| `old_ledger::coordinators_that_remember_nothing_wait_for_the_restore_of_a_lost_ledger` | `restores::a_backup_of_a_running_cluster_has_every_kind_of_change` |
| `old_ledger::after_an_outage_of_the_ledger_no_id_is_given_out_at_once` | The wait of 2 s is gone: a takeover reads most mirrors |
| `old_ledger::coordinators_that_miss_a_restore_are_served_beside_one_that_knows_of_it`, `workers_go_over_to_a_ledger_that_was_restored_with_no_backup_…`, `workers_go_over_to_a_restored_ledger_while_one_coordinator_is_paused_and_another_is_down` | `restores::workers_go_over_to_a_restored_ledger_while_a_coordinator_is_paused_and_that_one_follows`, `running_workers_serve_a_ledger_whose_ids_carry_on_with_no_backup`. One coordinator of three is no longer enough |
| `old_ledger::coordinators_that_miss_a_restore_wait_again_for_an_outcome_that_it_took_back` | Gone: a restore reads the mirrors, so it takes back no outcome that one of them has |
| `old_ledger::the_status_names_a_mark_that_could_not_be_saved`, `…_a_standbys_mark_that_fails_and_one_that_hangs` | `marks::the_status_names_each_mark_that_could_not_be_saved`. **Weaker:** no mark hangs, since a partial file's name can no longer be foreseen. The ledger's `a_mark_that_hangs_is_named_and_holds_up_no_batch` now has that case |
| `pruning::old_outcomes_go_under_load_while_leaders_die` | Pruning is gone. `long_log::packed_outcomes_and_keys_outlast_dying_leaders_and_every_mirror` |
| `pruning::`, the other five | Pruning, `--keep-outcomes` and etcd's memory are gone |
| `separate_ledgers::workers_serve_one_ledger_whichever_they_reach_first`, `a_new_worker_serves_a_replicated_ledger_only_if_most_of_its_coordinators_keep_it` | `separate_ledgers::workers_serve_the_ledger_of_most_coordinators_whichever_they_reach_first`. The status no longer says which other ledger a worker serves |
| `credentials::the_ledger_of_a_coordinator_that_is_no_longer_trusted_holds_no_worker` | Gone: workers put no ledger first, and serve that of most of their list. `restores::running_workers_serve_a_ledger_whose_ids_carry_on_with_no_backup` |
| `ledger_trouble::a_coordinator_that_is_cut_off_…` | The same name. The workers resume only after the wait has ended, since a coordinator without its archive now serves a proof that is published |
| `separate_ledgers::an_older_ledger_that_was_never_used_takes_no_worker` | Gone: workers do not compare ledgers' ages |
| `separate_ledgers::one_coordinator_of_a_ledger_that_came_back_from_its_archive_is_enough` | Given up: most coordinators must run. `ledger_commands::one_coordinator_goes_on_alone_only_once_the_others_are_declared_lost` |
| `separate_ledgers::a_lone_coordinator_with_a_new_disk_still_has_its_batches` | `archive::a_folder_gives_any_number_of_coordinators_their_ledger_back` |
| `separate_ledgers::a_restore_that_was_not_told_of_default_…`, `workers_serve_a_lone_coordinator_that_has_a_new_disk_and_was_told_the_last_id` | `restores::ids_that_carry_on_with_no_backup_do_not_bring_default_back_at_id_1`, `running_workers_serve_a_ledger_whose_ids_carry_on_with_no_backup` |
| `lifecycle::a_restored_ledger_keeps_its_proofs_and_uses_no_id_twice` | `restores::a_restored_ledger_keeps_its_proofs_and_uses_no_id_twice_and_a_late_backup_brings_proofs_back`. A second restore is no longer refused |
| `settings::a_members_folder_is_not_taken_for_an_embedded_ledger` | `settings::a_members_folder_is_not_taken_for_a_mirror` |
| `two_releases::a_cluster_is_upgraded_and_taken_back_under_load`, `a_lone_coordinator_is_upgraded_taken_back_and_upgraded_again_while_it_prunes` | Given up: the upgrade takes one stop, and has no way back |
| `two_releases::stored::an_embedded_ledger_opens_whole`, `a_replicated_ledger_opens_whole` | `stored` |
| `examples/sequencer` `a_cancelled_block_is_sent_again_though_the_last_receipts_id_is_pruned` | `…_id_is_lost`. **Weaker:** only an imported ledger still has deleted ids, so the sequencer meets no 410 here |
| `examples/sequencer`, the five tests with a restore that loses batches | The same names. A restore now leaves the chain's end unknown, so the sequencer stops, and each test runs the `rewind` that it prints. Three of them needed no operator before |
