# A disk that turned up after a restore did not give back its last proof

**Who found it.** A review of the restore.

**How it showed.** The cluster was killed just after a proof. A restore lost that id, and the disk turned up later. Every proof but the last came back.

**Cause.** The leader took only proofs that a later entry attests.

**Fix.** It also takes one that most mirrors of that entry's own chain hold, as a restore does. A lone coordinator's disk is always enough. The model's `Found` has passed with that rule.

**Cost.** A search traces each such entry's chain.

**Test.** `a_lone_disk_that_turns_up_after_a_restore_gives_back_its_last_proof`.

## Still open

One disk of three shows only that the proof once had its slot. In one run a second mirror took it too. In another the archive forgot it, and a cancel was confirmed in its place, whose client was promised that no proof would ever appear.
The disk holds the same bytes in both. A restore that is given the disk has the operator's `--waiting prove` to go by, and the leader has no such word. `one_late_disk_of_three_gives_back_its_last_proof` is expected to fail.
