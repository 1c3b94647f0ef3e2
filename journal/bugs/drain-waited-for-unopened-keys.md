# A drain waited for another queue's folder of keys that hung

## Who found it

An independent test of earlier fixes.

## How it showed

A drain took about 30 s, until the store's call timed out.

## Cause

A worker stayed until another could use each of its keys, for every set that it had not failed to open. That took in sets which it was still opening, and could not serve either.

## Fix

Only the sets that the worker has opened count. The choice of surplus keys has the same test, and keeps it, since there it only delays a deletion.

## Cost

A worker may leave just before it would have opened a set. The others then fetch its keys from the store, as they were about to.

## Test

`a_drain_does_not_wait_for_keys_that_its_worker_is_still_opening`, in `scheduler/tests/keys.rs`.
