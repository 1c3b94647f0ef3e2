# One queue's missing keys stopped another queue, or never reached the workers that could use them

## Who found it

An independent test of the fleet.

## How it showed

Two queues had keys of one shape. If no worker's mirror had the second queue's folder, then after two minutes no lost key of the first was fetched again.
If only two of eighteen mirrors had it, those two workers were never told to fetch the rest of the keys, and the second queue refused every batch.

## Cause

Sets with one SRS share a placement, which knew nothing of the sets. It counted a copy on a worker that could not use it, and ordered keys that a worker could not fetch.
A worker that waits for two minutes is *stuck*, and was given no key at all. So one file that the store lacks would in time have made every worker stuck.

The same mistake let the last able holder of a key drain away, and a doubted slice count on an unable holder.

## Fix

The placement knows its sets. Each set's slices get two holders among the workers that can prove with it, and no worker gives up the last such copy. A worker that is 20 s later than another
to open a set counts as unable, since its store may hang. A worker is asked only for keys of the sets that it may be able to open. A key that no other worker can take goes to one more stuck worker in each pass.

We also let `tutti keys switch` pass over workers that could not get the keys. An independent test then had batches refused after an unforced switch, so it waits for every live worker again.

## Cost

While a new queue's folder is reaching the mirrors, the first workers to have it fetch more than their share, and drop the surplus later.

## Test

`shared_keys_reach_the_few_workers_that_can_use_them` and `keys_that_no_worker_can_open_keep_none_from_fetching_another_queues`, in `simulator/tests/neighbours/`. The simulator's demand for progress
used to be suspended while any worker lacked any keys. It no longer is, and it fails both tests without the fix.

Also `a_key_that_never_comes_keeps_no_worker_from_fetching_a_lost_one`, in `placement/tests.rs`, the tests of draining and switching in `scheduler/tests/keys.rs`,
and `keys_that_queues_share_reach_the_workers_that_can_use_them`, on real processes.
