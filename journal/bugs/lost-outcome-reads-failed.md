# After a restore, a batch that had been proven read `failed`

## How it showed
An id from after the backup had the state `failed`, and only the prose of its reason told it from an invalid batch. `tutti receipt` said
that it had failed, `tutti cancel` that it would never be proven, and the example sequencer sent its block again.

## Cause
An outcome had no way to say that the cluster does not know.

## Fix
Such an outcome has `"lost": true`. Its state stays `failed`, since the API only gains fields. `Client::outcome` gives
`Error::OutcomeLost` for it, so `submit --wait`, `receipt` and the sequencer stop. A cancel [gets 410](cancel-after-a-restore.md).

## Test
`an_outcome_that_a_restore_has_lost_is_no_failure` in `crates/client/tests/retries.rs`, and the end-to-end test
`a_restored_ledger_keeps_its_proofs_and_uses_no_id_twice`.

## Cost
One more field in the API.
