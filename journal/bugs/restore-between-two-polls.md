# A coordinator that slept through a restore went on as before it

**How it showed.** A coordinator saw neither the halt nor the restore, as when it is paused.

- A leader whose write had been made just before the loss woke, and acknowledged that id. With too low a `--last-id`, another batch
  had it by then, and nothing was halted.
- A read that ended late could show an id that the restore had not skipped, and nothing was halted either.
- It went on naming the ledger from before the restore. Once another coordinator had restarted, the workers served only that one. When
  it died, the cluster stopped.
- It took outcomes that the restore had taken back for published. So its waits ended at once, and its streams read the ledger in a loop.

A late finding halted no restored ledger, since a halt is written only to the very ledger that was judged.

**Cause.** A restore was compared with the mark as it was before the read. What other calls added to the mark meanwhile, or later, was
never compared. And a coordinator forgot the old ledger only after a read had failed.

**Fix.**

- A mark passes a restore only if that has skipped all its ids. Otherwise it stays before the restore, or goes back there, and the next read halts the ledger.
- A leader that knows of a later restore than its own confirms no write. The upload is in doubt, and goes to the next leader.
- Each poll compares the restore in the mark with the one that the workers were told, and the ledger's last outcomes with those that were known before the read.

**Test.** `a_leader_that_wakes_after_a_restore_acknowledges_no_batch_that_was_lost` and the next three in `crates/ledger/tests/pauses.rs`, and the two named `coordinators_that_miss_a_restore_…` in
`crates/tutti/tests/end_to_end/old_ledger.rs`.

**Cost.** One more small hash for each write and each poll.
