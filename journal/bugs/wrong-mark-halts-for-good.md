# Another cluster's mark halted a sound ledger until its evidence was deleted

**Who found it.** An independent test of the ledger's halts.

**How it showed.** A standby started once with the `--mark-file` of another ledger, which had more ids. The halt outlasted that flag, and every restart.

**Cause.** The mark was written to every copy as [evidence](../evidence.md), and every coordinator remembered and spread it. It looks just like the mark of a lost ledger that this one has replaced, whose ids must not be given again when that one coordinator dies.

**Fix.** Another ledger's evidence stays its finder's. The others heed it while a copy has it, and neither remember nor spread it. The finder lists it on its own disk, and deletes it from every copy once it starts without that mark.
A mark that is merely missing may be unmounted, so the operator must drop the flag, or delete `has-mark` too. An earlier version's stray files in a `--data-dir` are treated likewise.

**Cost.** One more read of its own disk at each start. If the finder's disk is gone, the operator still deletes the evidence by hand.

**Test.** The last four in `crates/ledger/tests/ledger/evidence.rs`.
