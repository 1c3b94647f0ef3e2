# A fourth guard wiped a healthy member again and again

## How it showed

A guard was started with the `--member` of one that was running. The healthy member was wiped 29 times in a minute.

## Cause

A guard removes the member in its place before it joins, and never asked whether that was another machine's.

## Fix

A guard does nothing until it is what answers at its own address, and waits while anything listens at its place's old address. It
logs why. See [the guard's page](../etcd-ledger/guard.md#a-fourth-guard).

## Test

`a_fourth_guard_leaves_the_member_in_its_place_alone`, in `crates/guard/tests/faults/bits.rs`.

## Cost

A replacement machine joins only once nothing listens at the old address.
