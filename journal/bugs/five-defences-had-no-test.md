# Five of the leader's defences could be removed, and no test failed

## How it showed

Each of the five changes below passed the coordinator's tests, and the related end-to-end ones.

## Cause

Each defence matters only in a narrow window, or with two chains, and no test set that up.

## Fix

Each has a test now. The last was caught only by random cases, so it has since been given a plain one.

## Test

Each change was made again by hand at `ae34c4a`, where the last three are in `crates/scheduler/src/queue/`.

| The change | Fails | In |
|---|---|---|
| A new leader does not wait for the others' checks for a rollback | `after_an_outage_of_the_ledger_no_id_is_given_out_at_once` | 3 runs of 3 |
| It does not read the revocations first | `a_new_leader_knows_every_revocation_from_its_first_moment` | 5 of 5 |
| Pruning spares only the current chain's last proof | `a_chain_outlasts_pruning_while_other_keys_are_current_and_while_its_own_are_removed` | 1 of 1 |
| A rejection does not override a finished proof | `a_replay_fails_even_if_its_proof_is_ready_before_the_first_is_published`, and `a_batch_is_not_judged_by_a_proof_that_may_yet_be_cancelled` | 1 of 1 each |
| The next outcome goes out before the chain is judged | `a_replay_is_judged_before_the_proof_that_it_already_has_can_go_out` | 1 of 1 |

## Cost

None.
