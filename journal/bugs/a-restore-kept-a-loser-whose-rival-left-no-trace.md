# A restore kept a loser whose rival had left no trace

**Who found it.** The ledger's model. [An earlier fix](a-restore-dropped-the-last-entry.md) had brought it in.

**How it showed.** The archive forgot a batch that no mirror had taken, and its id went to another batch. The archive was then put back, and the mirrors were lost. The restore kept the first batch under that id.

**Cause.** The archive held the same bytes as one whose last batch had been acknowledged. So no rule of the restore's alone could be right for both.

**Fix.** [The leader vouches for an entry in the archive](../vouching.md) before a client hears of its id or its cancel. A restore keeps such an entry on the archive's word only with that voucher.

**Cost.** One write to the archive for each entry with an id or a cancel. The 202 waits for that write, and the proof does not. A folder does not sync it, but a bucket or members take a whole write's time, which was not measured.

**Test.** `crates/ledger/tests/ledger/losers.rs`, the case `a_restore_keeps_the_batch_that_was_acknowledged_as_the_only_mirror_was_lost`, and the model's part `restoring`.
