# A paused old leader hid a successor that no worker could reach

## How it showed

The leader was paused, and a coordinator that no worker could reach took its seat. The third coordinator had every worker, and
never took over, so no batch was proven.

## Cause

Workers told standbys only whether they had a leader. Their links to the paused one were still open, so they said that they had.

## Fix

A worker says in which epoch it is led. A standby counts only those that follow the epoch in the ledger, or a later one.

## Test

`a_worker_that_follows_an_earlier_leader_is_not_led`, in `coordinator/src/linked_workers.rs`.

## Cost

The protocol changes: `Up::Orphaned` is now `Up::LedIn`, and is sent to each coordinator at each change of leader.
