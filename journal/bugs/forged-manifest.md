# A ledger in use took a forged manifest

## How it showed

The key store's manifest was replaced by one with the same verifying key. After a restart valid batches failed, and
single-party keys showed as a ceremony's.

## Cause

The ledger was tied to the verifying key alone. Queues have since put each manifest's digest into the ledger. But the forgery
still replaced the coordinator's own copy, so that it could not start, and it decided whether `/v1/key` warns of test keys.

## Fix

A node keeps each manifest under its digest too, and so goes on with the true one, while the status names the mirror. The
warning goes by the verifying key itself.

## Test

`a_forged_manifest_does_not_take_the_place_of_a_node_s_own_copy`, in `crates/keys/tests/keys.rs`.

## Cost

One more small file on each coordinator.
