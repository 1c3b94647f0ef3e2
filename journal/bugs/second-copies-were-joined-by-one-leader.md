# A leader's join of its second copies stopped the ledger, or left proofs lost

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a restore, every coordinator said that a restore had not finished. If the first leader had no second copies, proofs that the standbys had showed as lost. Otherwise they did so for a moment.

**Cause.** [The first leader repeated the restore](restore-ignored-the-second-copies.md), with its own copies as a source. That took its own seat, so its heartbeat ended the work half way. It happened once, and after the placeholders had been shown.

**Fix.** No leader restores any more. Every coordinator gives the archive the copies that it lacks, and a read looks in both places before it shows a placeholder. The leader only publishes a filed outcome whose batch waits, and moves the chain's tip to the last filed proof.
Those are ordinary changes, so a crash leaves nothing unfinished (`term/filed_outcomes.rs`).

For a while, a ledger that served without its archive took its own second copy for the truth in an outage. An independent test then read a published proof as lost, on the coordinators that had no copy. That was undone: a 503 is better than a wrong answer.

**Cost.** A read of lost ids makes one more probe and one more read of the archive for each 64, and gets 503 while that is down, even if the ledger serves without it. The leader [looks for a late standby's copies before each verdict](tip-trailed-a-late-standbys-copies.md).

**Test.** `crates/ledger/tests/archive/second_copies.rs`.
