# `setup --ceremony` deleted a folder named `work`

## How it showed

The key store was a folder that already had a `work/`, with the ceremony itself in it. Setup succeeded, and deleted it.

## Cause

Setup keeps its jobs in a folder of its own under `work/`, but at the end it deleted all of `work/`.

## Fix

It deletes its own folder, and `work/` only if that is then empty.

## Test

`a_setup_deletes_only_its_own_work`, in `crates/ceremony/tests/ceremony/keys.rs`.

## Cost

What a killed setup of another circuit has left in the same store stays there.
