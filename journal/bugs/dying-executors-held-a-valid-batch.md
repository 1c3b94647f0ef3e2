# Dying executors held a valid batch, and their worker was not named

## Who found it

An independent test of the fleet.

## How it showed

After half a minute in which every executor died, a valid batch waited up to four minutes more. One worker whose executors always died kept its slices, and the status did not name it.
With `--key-copies 1` it held the queue beside two idle workers.

## Cause

The gap between tries doubled even once the slice had passed its check. A crash had no effect beyond its batch. And keys were copied away from workers that refused a slice, but not from those that crashed on it.

## Fix

A slice that has passed its check is tried every 30 s. Once a crash is known to be the workers' fault, the keys that only such workers hold are copied, all at once, since each slice would otherwise cost another 30 s.

A worker that has crashed on three proven batches in a row, and built none of them, is named. It gets only slices that no other can take, for as long again as its streak has lasted, up to 15 minutes.
The streak is kept for each set of keys. A suspension would have taken the worker from queues whose witnesses it can build, and could have got their batches refused.

## Cost

A worker sends one more short report every 30 s while a valid batch is stalled. If every worker's executors die, the batch waits until they stop, and the status names the workers.
A worker that is passed over still counts as alive.

## Test

`scheduler/tests/crashers.rs`, and `a_worker_whose_executors_keep_dying_is_named`, in `tests/known_issues/cases/fleet.py`.
