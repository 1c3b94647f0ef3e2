# A backup of a halted ledger was reported as current

**Who found it.** An independent test of the ledger's halts.

**How it showed.** `tutti ledger backup` succeeded while the copies held evidence of entries that they lacked.

**Cause.** A backup read the attested entries, and not the evidence.

**Fix.** The backup is still made, since a restore may need it, but the command fails and says why.

**Cost.** None in a sound ledger.

**Test.** `a_backup_of_a_halted_ledger_is_made_and_not_called_current`.
