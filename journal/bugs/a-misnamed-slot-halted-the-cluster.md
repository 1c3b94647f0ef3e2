# One misnamed slot halted the cluster

**Who found it.** An independent test of the ledger.

**How it showed.** A bit flipped in the name of an old entry on one standby's disk, and every coordinator refused everything.

**Cause.** The object lay beyond the log's end, and did not hold that position's entry. So it counted as a last entry that is damaged in every copy.

**Fix.** A sound entry of another position hides nothing, so a survey passes over it, and the copy's tender sets it aside.

**Cost.** None.

**Test.** `a_slot_with_a_bad_bit_in_its_name_halts_nothing`.
