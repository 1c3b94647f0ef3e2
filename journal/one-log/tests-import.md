# The old tests of stored data

| Old test | The new test that has its fault, or the mechanism that is gone |
|---|---|
| `stored::a_replicated_ledger_opens_whole_on_the_etcd_that_wrote_it` | etcd is gone. `stored::a_replicated_ledger_opens_whole` reads the same files of etcd 3.4, and `stored::answers` those of 3.5 |
| `stored::an_embedded_ledger_gets_an_archive_at_its_first_start_and_survives_the_loss_of_its_disk` | `stored::an_embedded_ledger_is_imported_by_init_and_survives_the_loss_of_its_disk` |
| `stored::a_replicated_ledger_gets_an_archive_at_its_first_start_and_survives_the_loss_of_all_its_disks` | `stored::a_replicated_ledger_is_imported_by_init_and_survives_the_loss_of_all_its_disks` |
| `stored::a_backup_is_restored_whole` restored into a data folder | The same test, into an archive. It must now say `--waiting prove` |
| `stored::a_payments_state_goes_back_by_its_stored_undo_records` compared the whole batch | It leaves out the batch's first eight bytes and its checksum, which the new format of batches has changed |
| `ledger/tests/formats.rs`: `every_format_is_read_and_restored` | In `import`: `pinned::a_backup_with_queues_keeps_every_value`, `whole::the_ledgers_of_earlier_programs_open`, and for the mark `refusals::two_ledgers_mere_traces_and_strange_files_are_refused` |
| `formats.rs`: `what_is_written_is_pinned`, `an_older_ledger_is_marked_with_the_format_that_is_written_now` | Nothing writes those formats. The fixtures pin what is read |
| `formats.rs`: `a_later_format_is_refused_even_by_a_coordinator_that_runs` | For old data, `refusals::a_halt_an_unfinished_restore_and_an_unknown_format_are_refused` |
| `formats.rs`: `a_ledger_from_before_queues_is_refused_and_left_as_it_was`, `the_file_of_a_refused_embedded_ledger_is_not_written` | `whole::a_backup_from_before_queues_becomes_the_queue_default` has the refusals. Files are opened only to be read, and `whole::an_embedded_ledger_opens_whole` compares their digests. No test has an etcd file from before queues |
| `formats.rs`: `a_backup_from_before_queues_carries_its_outcomes_revocations_and_chain_over` | `pinned::a_backup_from_before_queues_carries_its_revocations_and_its_chain_over`, `stored::before_queues` |
| `stored::circom::two_earlier_sets_that_differ_only_in_their_wasm_share_no_batch` | The cluster runs no steps under such keys, so both may be in service. `of_two_earlier_sets_that_differ_only_in_their_wasm_neither_judges_the_others_batch`, and circom's `steps_are_run_by_no_wasm_that_their_batch_does_not_name` |
| `stored::circom::doubtful_keys_enter_service_only_by_force_and_each_batch_is_run_by_its_own_wasm` | `unsound_keys_enter_no_service_and_each_batch_is_run_by_its_own_wasm` has all but the refusals of such a pair of sets, which are gone for the same reason |
| `stored::circom::earlier_keys_wait_for_the_key_store_only_until_they_are_vetted_once` | `earlier_keys_need_the_key_store_only_until_they_are_vetted_once`. **It is weaker:** keys are vetted as they are opened, so a coordinator whose first keys lack a file now exits, where it used to start and refuse batches |
