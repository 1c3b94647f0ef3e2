# A fork asked for a flag that it does not take

**Who found it.** An independent test of the fixes of backups and restores.

**How it showed.** `ledger fork --from` the disk of a mirror that was killed just after a change demanded `--at`.

**Cause.** A fork is a restore, and a restore asks about a last entry that too few copies show to be confirmed.

**Fix.** A fork keeps the longest whole log, and asks nothing. It has no client yet who could know an id as another batch's.

**Cost.** None.

**Test.** `a_fork_asks_nothing_about_the_last_entry_of_a_killed_mirror`.
