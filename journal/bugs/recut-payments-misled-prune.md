# `payments prune` deleted too much after payments were cut into other batches

## Who found it
An independent test of the clients.

## How it showed
A proven batch's payments were packed again as three batches, which were never sent. `prune --keep 2` then deleted the way back through both proven batches.

## Cause
A record is named by its end, so the last of the three replaced the proven batch's. `prune` counted three batches where the cluster had one.

## Fix
A record that is replaced leaves a note of its start. `prune` keeps what `--keep` batches can reach by any of those starts.

## Cost
An empty file for each such batch, which earlier releases ignore. Cuts that an earlier release replaced are not known.

## Test
`payments_that_are_cut_again_get_no_proven_batch_pruned`.
