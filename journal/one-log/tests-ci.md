# What became of CI's old steps, the harness's faults, and the cases of known issues

G1 and so on are what the one log gives up. A case that is not listed kept its name and its assertion. Where such a case had two
coordinators beside three members, it now has three coordinators and a folder.

## CI's steps

| Old step | Now |
|---|---|
| the guards' soaks | The guard is gone. The members' seeded simulation has their crashes and bad disks |
| upgrade from the earlier release, upgrade to the next release, and both builds | Gone with rolling upgrades from unreleased builds (G6). The import's tests open the stored ledgers. **Nothing now runs two protocol versions side by side** |
| the playbooks' move to a made-up next release | The later package holds the same program |
| faults with no archive | There is always an archive. `ledger-outvote-*` and `five-outvote` empty every mirror at the same moment, so the mirrors hide no loss of the members' |
| serving without the archive | The mode is gone (G3). `archive-away` and its kin demand that published outcomes are served meanwhile |
| xtask's two tests of lanes | The tests in `schedule.rs` and `pool.rs` |

## The harness

| Old fault or check | Now |
|---|---|
| `ledger-two-old-disks`, with no archive | The halt needs both groups to forget: `both-old`, and the ledger's simulation |
| `ledger-two-old-disks-replayed` | `ledger-two-old-disks` and `folder-old*`. **The leader keeps its disk,** since both groups would otherwise forget at once |
| `ledger-flipped-bit` | `bodies-damaged`: each copy in turn is the only sound one, and then every copy has a bad bit. **It no longer demands that `ledger status` names the damage while the batch waits,** since a copy reads only one object in 5 s |
| `ledger-bad-bit`, and `bits.py` on etcd's records | `ledger-bad-bit`, `mirror-bad-bit` and `bits.py`, on every kind of file of every copy. The guard's sleep is gone |
| `cut-waiting-*` | The coordinator is cut off from the other mirrors too. One that lacks only the archive still hears of every outcome, and its stream goes on delivering them |
| `cut-one-port-*` on the leader's API port | No node dials that port, so that cut lost no packet |
| `coordinators-kill` | `mirrors-empty-disks`, beside `-old-` and `-kept-` |
| `cut-leader-from-ledger`, `cut-leader-to-etcd-*`, `cut-leader-to-guards-*` | `cut-leader-from-members`, `cut-leader-to-members-*`, `cut-leader-to-mirrors-*` |
| `all-old`, `all-empty`, `all-uneven`, `all-twice`, `all-while-coming-back`, `all-resumed` | `mirrors-*` of the same names, now with no operator. With members, one member goes too. All members go in `archive-old`, `archive-empty` and `both-*` |
| `all-pruned` | `each-packed` |
| `archive-unmounted`, `archive-foreign`: nothing is written in the archive's place | **One entry and some bodies may be,** since an append reads the label after its write. The other ledger must then save past that slot |
| the mutants `fencing`, `epoch-check-alone` and `guard` | `fencing`, `slot-check-alone`, `freshness`, `start-check` and `sync` |
| `archive-damaged` | The same, but with three files, and the good ones are never put back |
| the check `pruning` | Nothing is pruned, so any 410 is a violation, unless a restore gave that id up |
| a coordinator's disk stays under 16 MiB | Under 64 MiB, since that disk now holds a mirror |
| a lone coordinator may exit while its archive is away | It may not |
| the stranger's two requests to etcd | etcd is gone |

## Cases of known issues

| Old case | Now |
|---|---|
| `a_replicated_ledgers_epoch_does_not_fall_with_old_disks`, `epochs_do_not_fall_with_an_old_disk_and_no_archive` | `the_epoch_does_not_fall_with_old_disks` |
| `a_standby_waits_for_its_leader_while_the_members_stall` | `a_standby_waits_for_its_leader_while_its_own_archive_stalls` |
| `a_folder_that_hung_for_long_catches_up_once_it_is_mounted_afresh` | The store's `a_folder_that_has_hung_for_days_takes_calls_once_it_is_mounted_afresh`. A named pipe no longer hangs a read |
| `a_full_ledger_takes_batches_again_once_its_archive_is_mended`, `a_ledger_that_is_over_its_quota_proves_what_waits_and_refuses_the_rest` | etcd's quota is gone. The harness fills real disks in `archive-full`, `mirror-full-disk` and `disk-*-fills` |
| `an_archive_that_stalls_while_it_catches_up_is_served_without` | The mode is gone (G3) |
| `a_repeat_brings_back_a_lost_body_while_a_member_is_down` | `a_repeat_brings_back_a_lost_body_while_a_mirror_is_down` |
| `a_restore_that_was_cut_short_gives_up_the_lost_archive_when_it_is_repeated` | A restore has no `--new-archive`, and a ledger does not record its archive |
| `a_backup_keeps_the_cancel_of_a_lost_id`, `a_lost_id_keeps_its_cancel_when_its_batch_turns_up`, `a_put_calls_no_id_lost_that_is_then_proven` | `a_lost_id_behind_a_waiting_batch_is_not_proven_when_its_batch_turns_up`. A lost id is never proven anew (G2) |
| `with_no_archive_a_batch_that_has_shown_as_lost_gets_no_new_proof` | `a_batch_that_has_shown_as_lost_gets_no_new_proof_from_a_second_restore` |
| `a_replay_keeps_a_lone_coordinators_only_sound_copy_of_a_body` | `a_lone_coordinators_only_sound_copy_of_a_body_is_kept` |
| `a_submit_that_is_run_again_after_its_outcome_is_deleted_saves_nothing` | `--keep-outcomes` is gone. **Only an imported ledger has deleted outcomes, and no case runs `submit` against one** |
| `one_queues_token_reads_no_key_that_an_earlier_release_kept_for_another` | The import gives such a key only to the queues whose outcomes name it. `one_queues_token_reads_no_key_of_another` stays |
| `steps_that_an_earlier_release_packed_run_under_no_other_wasm`, `a_leader_that_cannot_vet_its_keys_gives_way_to_a_standby_that_has` | The cluster runs no steps under keys whose batches do not name their wasm, so nothing is vetted: circom's `steps_are_run_by_no_wasm_that_their_batch_does_not_name` |
| `a_step_back_stops_no_queue_whose_lost_outcome_waits_to_be_proven_again`, `a_step_back_proves_no_batch_with_zeros_for_its_seed`, `a_backup_has_only_the_kinds_of_item_that_a_build_without_an_archive_reads`, `a_standby_acknowledges_no_new_key_that_an_earlier_leader_has_dropped` | There is no step back, and no mixed cluster (G6) |
| `a_lone_coordinator_with_a_damaged_page_refuses_and_says_what_to_do` | `a_lone_coordinator_with_damaged_pages_in_its_cache_gives_no_wrong_answer`. The file is only a cache, so there is no advice to give |
| `a_returning_member_keeps_the_last_copy_of_pruned_outcomes` | `a_returning_mirror_keeps_the_last_copy_of_old_outcomes` |
| `one_coordinator_on_a_trial_restore_takes_no_running_worker`, `a_coordinator_on_a_trial_restore_leaves_the_live_archive_alone` | `one_coordinator_on_a_trial_takes_no_running_worker`, `a_coordinator_on_a_trial_leaves_the_live_archive_alone`, with `ledger fork` |
| `one_coordinator_on_a_trial_from_a_copy_of_the_archive_takes_no_running_worker` | `one_coordinator_on_an_old_copy_of_the_archive_gives_no_id_out_twice` |
| `a_paused_coordinator_holds_no_worker_from_a_restore_from_the_archive` | `a_paused_coordinator_holds_no_worker_from_a_new_archive` |
| `two_ledgers_from_one_archive_give_no_id_out_twice_in_its_outage` | `two_lone_coordinators_on_one_archive_give_no_id_out_twice_in_its_outage` |
| `a_new_cluster_of_two_coordinators_serves_with_one` | `a_new_cluster_of_three_coordinators_serves_with_two` (G5) |
| `reads_go_on_after_a_death_just_after_a_promotion` | Members have no promotions |
| `etcds_leader_gives_way_though_its_guard_notices_congestion_late` | The guard is gone. The members' simulation slows their leader. **No test congests a real link** |
| `the_status_names_a_member_that_has_just_been_paused` | `the_status_shows_a_member_that_has_just_been_paused`, by the age of its last answer |
| `a_leader_that_alone_serves_without_the_archive_gives_way` | `a_leader_that_alone_cannot_reach_the_archive_gives_way` |
| `a_lost_id_behind_a_waiting_batch_may_have_rewound` | The same, but the id may now read as lost at once |
| `a_joined_worker_keeps_its_name_at_the_restart_after_a_switch_of_authorities` | A joined worker's name now has its key's fingerprint: net's `no_token_takes_another_workers_name` |
| `a_stray_ledger_that_needs_no_workers_gives_out_no_id` | `a_stray_ledger_gives_no_id_to_a_client_that_names_its_ledger`. **A client that names no ledger still gets an id there,** since that ledger looks like any new cluster's |
| `the_clock_of_a_leader_on_another_boot_makes_no_batch_miss_its_deadline` | The same, but a wrong time passes if it is marked as an estimate. No deadline may count as missed |
| `a_new_leader_saves_though_many_old_entries_cannot_be_read` | The same, with broken links in place of folders. The leader now mends those entries, and no file can be renamed over a folder |
| `a_disk_that_is_put_back_after_a_restore_gives_its_batchs_seed` | `a_disk_that_is_put_back_gives_a_waiting_batchs_body_and_seed`, where no restore is needed. **A restore that finds no copy of a body names that batch in its plan, and loses it** (G2) |
