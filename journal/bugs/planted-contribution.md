# Whoever could write to a contributor's folder chose her secrets

## How it showed

A record was planted in a contributor's `--work` folder. Her command resumed from it, and gave her the planter's fingerprint. That
ended in a forged proof of payments.

## Cause

Any record in that folder was taken for her own, from a run that had been cut short.

## Fix

The folder must be hers and private, and nobody else but root may be able to replace it. Only `--resume` reads a record; without
it, one that is found stops the command. See [why it does not start afresh](../ceremony.md#what-we-got-wrong).

## Test

`a_contributor_uses_only_a_private_folder_and_resumes_only_when_asked`, in `crates/tutti/tests/end_to_end/ceremony.rs`, and the
unit tests of `crates/tutti/src/private_folder.rs`.

## Cost

A shared folder cannot be used for the work, and resuming takes a flag.
