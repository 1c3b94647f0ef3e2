# An idempotency key moved from a proven id to a lost one

**Who found it.** An independent test of the ledger's halts.

**How it showed.** A proven batch was lost, sent again, and lost again before its second proof. Late backups brought the first proof back, but a repeat under its key got a third id.

**Cause.** Of two lost ids the later keeps the key, and the keys were offered before the proofs.

**Fix.** A key moves from a lost id to any id that is not lost, and the leader offers the keys once more after the proofs.

**Cost.** A search reads the abandoned entries once more.

**Test.** `a_key_stays_with_its_proof_though_a_later_lost_batch_had_it_too`.
