# A worker's true mark could halt a sound ledger

**How it showed.** A worker may keep every [signed mark](workers-forget-a-lone-coordinators-mark.md), and show any of them. Those of a
ledger's own past halt nothing, through any series of restores. But:

- A mark from a restore whose machine's clock was far ahead halted a ledger that was later restored from an older backup. It did so again after
  each further restore, until the clocks had caught up.
- A replicated ledger whose only used queue had a damaged record of its progress looked new. If a coordinator had lost its own mark too, the
  workers' marks halted all the queues.

**Cause.** Restores are ordered by their epochs, and a halt raises the next one above the epoch in the coordinator's own mark. That was not
the mark that it had judged by. And a damaged progress counted as no id.

**Fix.** A halt uses the mark that caused it. A ledger with a damaged progress counts as used.

Not changed: a stray second coordinator's mark halts a ledger that has given out no id since it was made or restored, if that has not skipped the
stray's ids. Those were given out, under the cluster's key and credentials, and nothing tells the stray from a lost predecessor. The restore
that the message names satisfies that mark for good, and `tutti credentials disown-marks` voids them all.

**Test.** In `crates/ledger/tests/rollback.rs`: `a_signed_mark_from_a_restore_with_a_fast_clock_halts_a_ledger_only_once`,
`a_queue_with_damaged_progress_does_not_make_its_ledger_look_new`, and `no_mark_of_its_own_past_halts_a_sound_ledger`.

**Cost.** None.
