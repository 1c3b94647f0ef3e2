# A published proof read as `accepted` after a restore

**Who found it.** An independent review of the limits, among which it was listed.

**How it showed.** Batches 1 and 2 were published. Outcome 1 was destroyed with the disks, and a restore had batch 1 proven again. Until then, batch 2 read as `accepted` and batch 1 as `proving`. That is less than earlier answers had shown.

**Cause.** A read called every id after the last published one waiting, though the ledger had a later outcome.

**A fix that was undone.** Such a read got 503, if a chain's last proof or a stored outcome showed that the id had been published. A second independent test found three regressions, since clients take every 503 for a coordinator that is down:

- `Client::cancel` reads the batch first, so it never sent its cancel. The example sequencer's abandoned block was then proven, which is worse than the bug.
- `tutti receipt` and `outcomes --follow` gave up while the workers were down.
- The settler could not read the queue, so it settled nothing, and did not withdraw an abandoned batch.

To give the held outcome was rejected. It would show 2 before 1, and a settler that finds an outcome beyond the end of its list reads that list again with no pause.

**Still open.** That 503 needs a problem type of its own, with `rewinds`, which each client waits on. Programs that follow today's manual would still give up.
A batch that waits again with no later outcome looks like one that was never proven, so it would read as waiting even then.

**Test.** `a_published_batch_does_not_read_as_waiting_after_a_restore` is expected to fail.
