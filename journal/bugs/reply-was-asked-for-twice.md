# The leader asked a stand-in for a reply that it had

## Who found it

The simulator.

## How it showed

In `replay 90003316 --zones`, a slice's replies came from a worker that had been relieved of them. Its silent stand-in was asked for them again in the next round.

## Cause

When such a reply came, the leader took the task only from the holders of the slice's key. A worker that is told to drop a key is no holder from then on, but keeps its tasks until it answers.

## Fix

The task is taken from every worker, as a confirmed reply's already was.

## Cost

One look at each worker, for each reply that comes from a worker which is no longer asked for it.

## Test

`no_stand_in_is_asked_for_a_reply_that_the_leader_has`, in `simulator/tests/chaos.rs`.
