# A proven id got 404 just before a halt

**Who found it.** An independent test of the ledger's halts.

**How it showed.** One restore ran on a fast clock, and the next on a right one. A mirror from the first came back beside the archive, and the coordinators denied the archive's last ids until a leader halted.

**Cause.** A survey passed over all eras below the highest label. Only the leader's search read those, and reads do not wait for that.

**Fix.** A survey takes the last attested entry of each copy with a lower label as [evidence](../evidence.md), and a probe that sees such a label on the archive asks for a survey.

**Cost.** Each survey traces that copy's chain until its label is raised. An archive that is swapped under a running leader is noticed only at the next probe.

**Test.** `a_fast_clocks_era_denies_no_id_of_the_next_restore_before_any_leader_has_searched`.
