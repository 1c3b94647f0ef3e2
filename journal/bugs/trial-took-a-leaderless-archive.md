# A trial restore's coordinator took the live archive over

**Who found it.** A review of the code.

**How it showed.** A coordinator was started on a trial restore, with the live `--archive`, while the live ledger had no leader. The live ledger skipped the trial's ids. If the log's last entry was damaged, the trial also gave that entry's id out again.

**Cause.** Only a leader's answer within four seconds stopped the trial, and only until the trial's process ended.

**Fix.** Three facts now keep a restored ledger out, and none is a time: the log has grown since the restore, the archive holds a refusal of that restore, or the ledger has run with another archive. Only a new restore lifts that.
A leader knows its own claim, which it used to refuse if its archive went back to before its restore (`a_leader_does_not_refuse_its_own_claim`).

What is left is a live ledger that has neither written since the restore, nor led during any claim. The commands, the scratch disk and the archive are then byte for byte those of a real restore to a new machine, which must go on by itself.
So that takeover is made harmless instead. Each id is in the one log before it is acknowledged, so the two ledgers share none. A restore also skips an id for each damaged entry at the log's end that has a stray body to go with it.
The live ledger replays the trial's state only if that has all that it has, and is halted otherwise. The advised restore then brings back its outcomes and its [changes of queues](restore-undid-a-change-of-a-queue.md).
One loss is left: a waiting batch whose only entry was damaged has shown as lost on the trial, and [stays so](lost-outcome-was-not-proven-again.md).

**Cost.** A restore that was made while the old ledger still saved batches must be repeated once that has stopped. Each refusal leaves one small object.

**Test.** The first three tests of `crates/ledger/tests/archive/two_histories.rs`.
