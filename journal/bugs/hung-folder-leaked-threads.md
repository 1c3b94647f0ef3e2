# A folder mirror that hung used up a coordinator's threads

## How it showed

With a named pipe in place of a mirror's manifest, a coordinator lost a thread every 40 s. At 512 it stopped serving.

## Cause

A read from a file system cannot be called off, so each timeout left its thread behind.

## Fix

Only regular files are read. Since a network mount can hang too, each folder has at most 16 threads. See
[why it takes both](../placement.md#a-folder-that-hangs-and-a-mirror-with-another-sets-manifest).

## Test

`a_manifest_that_is_a_named_pipe_holds_no_thread`, in `crates/keys/tests/keys.rs`, and
`reads_that_hang_hold_only_a_few_threads_and_give_them_back`, in `crates/keys/src/folder.rs`.

## Cost

At most 16 reads of one folder at a time.
