# Tests of joining, the client, the packer and the settler that were replaced

| Old test | What has its fault now |
|---|---|
| `a_token_takes_no_name_that_is_in_use_revoked_or_malformed` | `a_token_takes_no_label_that_is_revoked_or_malformed`, and for names in use `no_token_takes_another_workers_name` |
| `a_joined_worker_keeps_its_name_at_a_coordinator_that_restarts`, `..._at_each_step_of_two_rotations`, `a_racer_gains_nothing_by_coming_first_at_every_restart`, `a_former_holder_takes_no_name_back_at_a_later_restart`, `an_ordinary_certificate_gets_its_name_back` | `no_token_takes_another_workers_name` |
| `a_claim_from_before_a_finished_rotation_takes_no_name`, `a_claim_takes_no_name_from_a_successor_or_at_another_coordinator_or_late`, `a_worker_joins_a_coordinator_that_knows_no_claims` | Claims are gone |
| `a_joined_worker_proves_and_comes_back_until_its_token_is_taken_off_the_list` waited for two namesakes to be refused | It now checks that both join, and that neither first worker is disconnected |
| `no_redirect_is_followed` expected the redirect as the error | It now expects the next coordinator's answer. It still checks that nothing reaches the redirect's target |
| The client's tests of 400, 401, 403 and 413 sent bodies that were no problem documents | They now send such documents. `no_gateways_answer_ends_a_batch` has the other bodies |
| `a_piped_batch_that_gets_a_400_is_kept_unless_a_coordinator_calls_it_malformed` expected a gateway's 400 to be final | It now expects the client to give up in time, and still checks that the batch is kept |
| `files_from_python_and_from_windows_are_read_exactly_and_repeat_no_key` expected a `memo` to be taken, and refused if repeated | It now expects any unknown field to be refused |
| The last row of `unused_nonces_are_used_up_only_if_a_batch_could_take_them` asserted the bug | It now expects the withdrawal. A new row expects none where there is no fork |
| `nothing_is_withdrawn_for_a_step_that_is_stuck_no_more` had its fork from the start, where a withdrawal is now right | Its fork now comes while the stuck settler's node is down. Its assertions are the same |

Tests that change a batch's bytes, or pin them, now do so without the checksum, so that they still reach the checks behind it.
