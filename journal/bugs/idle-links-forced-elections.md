# One worker's idle links forced an election every few seconds

## How it showed

With four workers, twelve idle links from one worker's certificate, to whichever coordinator stood by, forced 15 elections in 35
s.

## Cause

A standby takes over from a leader that has lost its workers, and it took each link for a worker.

## Fix

Coordinators count names. A leader that has the workers it needs is replaced only to gain two or more. See
[the design](../etcd-ledger/failover.md#a-leader-that-has-lost-its-workers).

## Test

`a_worker_counts_once_until_its_last_link_closes`, in `crates/coordinator/src/linked_workers.rs`, and
`one_worker_deposes_only_a_leader_that_lacks_the_workers_it_needs`, in `crates/coordinator/src/takeover.rs`.

## Cost

A leader that is cut off from just one worker may stay.
