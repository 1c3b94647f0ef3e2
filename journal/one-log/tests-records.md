# Old tests of the ledger's conditions and of the simulator, and what has their faults now

A new test with no path is in `crates/records/tests/`. "The same" means a test of the same name.

## `crates/ledger`

| Old test | Now |
|---|---|
| `conditions::a_batch_gets_the_id_that_it_names_or_none_in_this_term_and_the_next` | The same, in `conditions` |
| `conditions::one_of_the_rivals_for_an_id_gets_it` | `conditions::one_of_the_rivals_for_an_id_gets_it_and_the_others_keys_stay_unused`. The early check that rivals all passed is gone: `decide` takes one request at a time |
| `conditions::an_id_whose_record_is_gone_is_neither_confirmed_nor_denied` | The same, in `restores`; and `imports::an_imported_ledger_answers_as_the_old_one_did_and_carries_on` for a deleted id |
| `conditions::an_empty_rewind_is_not_cleared_by_its_own_proof` | Gone: it raced two reads, and a reader now has one state. `conditions::a_waiting_batch_may_rewind_only_if_it_asked_to_and_leaves_the_chains_end` has the rule |
| `conditions::a_rewind_is_saved_only_where_its_client_believes_that_the_chain_ends` | The same, in `conditions` |
| `queues::queues_whose_names_begin_alike_share_nothing`, `a_name_that_is_added_again_carries_on` | The same, in `queues` |
| `queues::every_call_refuses_a_queue_that_was_never_added` | `queues::every_request_refuses_a_queue_that_was_never_added`. Reads give `None`, and the coordinator makes the 404 |
| `queues::each_write_is_reported_once_and_the_next_term_inherits_the_result` | `outcomes::each_edit_is_reported_once_and_the_next_term_inherits_the_result` |
| `queues::each_chain_keeps_its_tip_when_its_last_proof_is_pruned` | `outcomes::each_chain_has_its_own_tip`. Pruning is gone |
| `queues::a_name_that_is_added_again_keeps_the_last_proof_of_its_previous_keys`, `keys_that_are_added_again_keep_their_last_proof_before_the_switch` | Gone with pruning |
| `queues::a_corrected_link_becomes_the_tip_and_undoes_no_cancellation` | The same, in `outcomes` |
| `queues::a_replay_is_not_published_on_the_leaders_word` | The same, in `outcomes`. It shows the refusal; the coordinator then steps aside |
| `queues::a_repeat_must_ask_to_rewind_if_the_first_request_did`, `a_repeat_saves_its_new_key_in_a_removed_queue_too` | The same, in `conditions` |
| `queues::a_restore_needs_the_last_id_of_each_queue_in_service` | `restores::no_id_up_to_the_last_is_given_out_again` and `lost_ids_have_their_turn_after_the_batches_that_wait_before_them`. **The refusal of a restore that leaves a queue out is the ledger's to test** |
| `neighbours::each_queue_in_service_has_its_share_of_the_backlog` | The same, in `queues` |
| `neighbours::a_queue_that_is_removed_during_an_upload_gets_no_batch` | `queues::a_name_that_is_added_again_carries_on` has the refusal, and `uploads` the body's end |
| `neighbours::a_repeated_request_waits_for_the_first_and_writes_nothing` | `conditions::a_key_stands_for_one_body_and_one_id_for_good` shows that a repeat writes no edit. Copies of one upload no longer wait for each other: each streams its body as it comes |
| `neighbours::a_backup_of_a_busy_queue_has_the_tip_of_its_last_outcome` | Gone: the outcome and the tip are one edit, and a backup is a chain of whole entries |
| `neighbours::a_flood_of_chunks_or_of_batches_gets_only_its_turn`, `all_the_queues_together_have_one_window_of_chunks`, `repeated_requests_do_not_pile_up_behind_a_store_that_is_silent` | **Not pure: the ledger's to test.** Its `uploads::a_flood_of_chunks_gets_only_its_turn` has the first two |
| `names::ids_that_were_pruned_or_lost_in_a_restore_are_not_missing` | `restores::no_id_up_to_the_last_is_given_out_again`. The state lists lost ids, so a missing edit never reads as lost |
| The other four of `names` | Gone: no record has a name of its own. A state is one hashed object. **Damage to an object is the ledger's to test** |
| `room` and `saving`, all | Not pure. They tested the room in redb and etcd, and bits that flip on the way to them. **A full disk, and the reading back of a write, are the store's and the ledger's to test** |
| `key_sets::tests::a_batch_keeps_its_keys_and_a_repeated_change_does_nothing` | The same, in `key_sets`, now through `decide` |
| `requests::tests::a_bit_that_flips_in_a_decoded_pack_gets_no_new_checksum` | Gone: an idempotency key is never moved |

The model's mutants of a `Gap` and a `Found`:

| Mutant | Test in `restores` |
|---|---|
| `GapSkipsNoIds` | `no_id_up_to_the_last_is_given_out_again` |
| `FoundTakesAnyId` | `a_proof_is_found_only_for_an_id_that_shows_as_lost`, `nothing_is_found_for_an_id_that_the_restore_did_not_skip` |
| `FoundIgnoresItsGap` | `a_later_restore_that_skips_an_id_finds_only_the_batch_that_had_it_last` |

## `crates/simulator`

| Old test | Now |
|---|---|
| `disasters::nothing_is_lost_and_no_id_is_reused`, `by_default_nothing_is_lost_even_if_the_disks_go_while_the_archive_is_down` | The first, with the 1,200 seeds of both. There is no mode that serves without an archive, so the disks may go during an outage in every seed. The seeds must reach packs, in place of pruning |
| `disasters::a_calm_leader_deletes_every_body_with_no_audit` | `a_calm_leader_deletes_every_body_at_once`, which looks at the mirrors too |
| `disasters::without_an_archive_ids_are_denied_and_reused` | `if_both_groups_forget_ids_are_denied_and_reused` |
| `disasters::restores::*` (five tests) | The simulation in `crates/ledger/tests`. `a_proof_with_a_seed_of_zeros_is_caught` is gone with records that lacked a seed. `random::no_client_is_told_two_things_and_every_proof_returns` runs restores over `decide` and `apply` |
| `chaos::a_missing_safeguard_is_caught` | The same. `NoFencing` now takes away both the archive's and the mirrors' refusals, since either alone is within the fault model |
| `priority::a_missed_deadline_is_counted_and_fails_nothing`, and the referee's rule for pruning | The same, without its check of the last pruned id |
| `priority::a_leader_that_alone_cannot_open_…`, `a_leader_stays_if_no_saved_batch_waits_…` | The same, with three coordinators, since a cluster of two is refused |
