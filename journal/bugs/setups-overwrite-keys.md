# Setups at the same time overwrote each other's keys

## How it showed

Three first runs of `tutti prove` at once all exited with 0, and some printed receipts that the kept key rejects. The
verifying key could even be one setup's and the manifest another's.

## Cause

A setup looked whether the store was vacant, and then wrote both files in place of whatever was there.

## Fix

Both files are created only if they do not exist, the verifying key first, so only one setup can succeed. A setup that finds
its own bytes there goes on. First runs of `tutti prove` also take turns, by a lock on the `.r1cs`, so the later ones use the
first one's keys.

## Test

`of_setups_that_end_at_once_only_one_leaves_keys` and `setup_never_overwrites_a_verifying_key_and_may_finish_its_own`, in
`crates/keys/tests/keys.rs`. The lock has `first_proofs_at_once_all_succeed_with_the_keys_that_are_kept`, end to end.

## Cost

A store that setup writes to needs hard links, or S3's conditional writes, as a ceremony's does. After a single-party setup
is killed between the two files, the next one says which file to delete.
