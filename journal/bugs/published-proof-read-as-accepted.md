# A published proof read as `accepted` after a restore

**Who found it.** An independent review of the limits, among which it was listed.

**How it showed.** Batches 1 and 2 were published. Outcome 1 was destroyed with the disks, and a restore had batch 1 proven again. Until then, batch 2 read as `accepted` and batch 1 as `proving`. That is less than earlier answers had shown.

**Cause.** A read called every id after the last published one waiting, though the ledger had a later outcome.

**Fix.** Such a read gets 503 with `Retry-After`, after any `wait`, if the id is known to have been published. That is so if a chain's last proof is at or after the id, or if the first stored outcome from that id on is not a lost one (`Ledger::has_been_published`).
The progress is read again afterwards, so an outcome that has just come causes no 503.

To give the held outcome was rejected. It would show 2 before 1, and a settler that finds an outcome beyond the end of its list reads that list again with no pause.

**What the ledger cannot know.** A batch that waits again with no later outcome looks like one that was never proven, and reads as waiting. So does one that only lost ids, and then failures, follow.

**Cost.** Two more small reads of the store for a batch that waits. Clients treat this 503 as any other, so one whose timeout passes before the batch is proven again gives up, where it used to wait. The settler sends no step meanwhile.

**Tests.** `a_published_batch_does_not_read_as_waiting_after_a_restore` on real processes, and `ids_whose_outcomes_are_held_back_are_known_to_have_been_published`.
