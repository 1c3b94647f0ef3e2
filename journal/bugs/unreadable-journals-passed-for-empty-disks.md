# Members erased a sound ledger after one failed read each

**Found by** an independent test of leads that other tests had left.

**How it showed.** All three restarted, and each failed to read its journal once. They began a new catalogue, and swept their files.

**Cause.** A journal that could not be read counted as an empty one.

**Fix.** Such a member reports no log. A cold start needs most members' logs, and the member replaces its journal only with a catalogue in which a ledger has been begun. Until then it says why it waits, and reads again every 3 s.

**What failed.** At first a journal whose bytes were read, and were damaged, also reported no log. Two such members then stopped a sound third, and the fault harness's `archive-damaged` met that in CI.
Damage is a fact and a failed read is not. So a damaged member now reports what is left, like an emptied one, and still follows no catalogue that lacks a ledger.

**Test.** `the_members_go_on_from_one_sound_journal_of_three`, `journals_that_cannot_be_read_are_no_empty_disks_and_are_read_again` and `the_only_disk_with_a_ledger_keeps_its_files_while_its_journal_cannot_be_read`.

**Cost.** If most disks fail those reads for good, or every journal is damaged, an operator must move those folders aside.
