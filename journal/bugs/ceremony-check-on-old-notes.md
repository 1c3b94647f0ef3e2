# `ceremony check` passed a destroyed table

## How it showed

A check ended on a store's error. A file of the table was then overwritten with text, and the next check exited with 0.

## Cause

A check carries on from the notes of earlier runs. Each note has its file's checksum, but only `accept` compared that with
the file.

## Fix

The run that gives the verdict reads every file that it has not checked itself, and compares it with its note.

## Test

`a_check_believes_no_note_about_a_file_that_has_changed_since`, in `crates/ceremony/tests/ceremony/stores.rs`.

## Cost

After a kill, or after parts on other machines, the last run reads and hashes the files that the others have checked. A check
in one run costs what it did.
