# A ledger that had begun a second archive lost a batch when the first came back

**Who found it.** An independent test of the operator's tools found the second archive, and a review of the code the loss.

**How it showed.** A disk from before the ledger's first archive started beside the bare mount point, began an archive there, and acknowledged one batch. The real archive was then mounted. The replay erased that batch, with no halt.

**Cause.** A replay takes back one change that the archive lacks, since no client can have heard of it. That is false if another archive had the change. A mark that showed so was compared only after the erasure. And beginning an archive moved no mark.

**Fix.** A ledger that gains an archive makes one *blank change*, which is random (`term/ownership.rs`). So the two histories part before any client's change, and the ledger is halted with both kept.
That change also moves every mark, on coordinators and on workers, so any one of them halts the old disk. A replay takes no change back that its own mark has passed, nor any in a halted ledger.

If no node that remembers can be reached, ids are still given out twice until the halt. The disk and the empty folder are then all that there is to see, and they are those of a ledger that gains its first archive, which is promised to need no command.
Whether the folder exists tells nothing: a bare mount point does, and a new archive's folder need not.

**Cost.** One entry, once in a ledger's life.

**Test.** `a_ledger_that_began_a_second_archive_is_halted_beside_its_first_and_keeps_both` and the two after it. What is left has the expected failure `a_disk_from_before_the_first_archive_waits_for_that_archive_to_be_mounted`.
