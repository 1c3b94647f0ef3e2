# An invalid batch held its queue while the key store was down

## How it showed

With the store down, valid circom batches were proven, but an invalid one got no outcome, and those behind it waited.

## Cause

The leader's check read the slice's file from the store each time.

## Fix

Each coordinator copies every slice's file in the background once it has opened a set of keys, and checks read the copies. A
damaged copy is fetched again. The copies go when their keys leave service.

## Test

`an_invalid_batch_fails_while_the_key_store_is_down`, in `crates/tutti/tests/end_to_end/circom.rs`.

## Cost

About 20 bytes of each coordinator's disk for each row of a circom circuit, downloaded once. The disk may hold a ledger, so
the copies stop where they would leave less than three times their size free. A slice that has no copy yet still needs the
store.
