# The documented step back proved a cancelled batch

## Who found it

An independent test of the operator's tools.

## How it showed

After the step back to a build without an archive, a cancelled batch was proven, a revocation was gone, and a proof was lost. In another run, a batch of circom's steps
waited for ever under keys that the new program had made.

## Cause

The page restored the backup from before the upgrade, though the ledger was sound. And it did not list keys for steps among those that the earlier program cannot use.
That program passes over their new field, so it opens them, and then cannot split their batches.

## Fix

The procedure takes a fresh backup. Before that, it drains and removes all keys that the new program made, and exports the outcomes.

A new format for those keys would get them refused with a message. But the release before this one would refuse them too, and existing keys must keep their digest. So the format stays.

## Cost

Two more steps for the operator.

## Test

The procedure was followed on real processes, with the earlier program. The test suite has no copy of that program, so no test repeats it.
