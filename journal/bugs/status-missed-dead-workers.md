# The status said that nothing was wrong, with half the workers dead

## How it showed

Two workers of four were killed, and the coordinator was restarted. `tutti status` said "Nothing is wrong".

## Cause

The leader named the workers that it had lost, and it knows no names from before its term.

## Fix

It also compares the number that it knows with `--workers`, and says how many have not connected.

## Test

`workers_that_died_before_the_term_are_counted`, in `crates/scheduler/tests/status.rs`.

## Cost

A fleet that is made smaller on purpose shows a problem until `--workers` is lowered.
