# An entry that was damaged just after it was written to the archive needed an operator

**Cause.** A ledger writes past a damaged last entry only if it has noted that entry's slot. A change noted its slot first, but a whole state did so afterwards. A leader that died in between left an entry that nobody could vouch for.

**Fix.** A state notes its slot first too. The very first state notes 0, since any other number says that the ledger has had an archive, and a crash would then leave it refusing its own empty one.

**Test.** `a_state_that_is_damaged_just_after_it_is_written_needs_no_operator`.

**Cost.** One small write for each state.
