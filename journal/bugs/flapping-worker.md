# A worker that kept sending inventories stopped the queue, and was not named

## How it showed

It computed nothing, and every 20 ms sent an inventory that claimed every key, and every task as done.

## Cause

A worker that has kept a reply is the first to be asked for it, and each inventory restarted that task's timer. A new link, a new
process, or a key that was lost and found did the same.

## Fix

The leader counts how often a worker abandons each run, and quarantines and names it at the ninth time. See
[the options](../wrong-replies.md#a-worker-that-is-never-late).

## Test

`crates/scheduler/tests/flapping.rs` has a test for each of the four ways, such as `inventories_on_one_link_stop_nothing`.

## Cost

One that flaps can do so nine times again after each quarantine, and under each new leader.

## A bad link is not the worker's fault

An honest worker whose link broke nine times in one batch was quarantined too, for 30 s, as [the simulator](../simulator.md#110000-more-seeds) found. A leader sees the very same events
when a network ends a link as when a worker does. So it now blames nobody: the worker is suspended for 2 s, which doubles up to 30. The status names the worker, but the alert on quarantines
no longer fires. The test is `an_honest_worker_whose_link_keeps_breaking_is_not_quarantined`.
