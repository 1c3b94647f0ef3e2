# A lone coordinator reused ids after its workers had restarted, come late, or been through a rotation

**How it showed.** Workers keep a lone coordinator's signed mark ([why](lone-coordinator-reuses-ids.md)). With an old or empty disk
it still gave out id 1 again if they had all restarted too, if those that remembered dialled after its first 2 s, or if the credentials
had been rotated.

**Cause.** The mark was only in the workers' memory. A new ledger that had given out an id was taken to be meant. And the secret for
marks came from the coordinator's present key.

**Fix.**

- Workers save the mark in `marks/`, under `--data-dir`. It follows a coordinator to a new address.
- After a start, no id is given until all `--workers` have shown their marks, or 15 s have passed, whatever `--workers-needed` is.
  Any worker that can be reached has dialled by then. Reads, and repeats of saved batches, do not wait.
- An older ledger's mark halts a new one that has not skipped its ids, however late it comes. A newer ledger's mark halts one that is in
  use only if that ledger was restored and went further. So no worker can halt a ledger that is in use with what a stray second coordinator signed.
- `rotate switch` carries the secret into the new `key.pem`.
- To start again on purpose, `tutti credentials disown-marks` replaces the secret. The error names it.

If no node that remembers an id can be reached, nothing tells this start from a first one. To wait for ever would let one dead worker
stop the cluster. So those ids are reused, and the first such node to return halts the ledger.

**Test.** In `crates/tutti/tests/end_to_end/separate_ledgers.rs`,
`ids_are_remembered_through_a_restart_of_every_node_and_a_rotation_until_the_marks_are_disowned` and
`a_lone_coordinator_that_needs_no_worker_gives_no_id_before_they_have_had_time_to_dial`. The tests of signed marks in
`crates/ledger/tests/rollback.rs` have the late ones.

**Cost.** If a worker is missing when a lone coordinator starts, uploads wait until 15 s after that. Each worker syncs a small file a few
times for each batch, and no order waits for it. After a rotation `coordinator/key.pem` has one more line. The links carry nothing new.
