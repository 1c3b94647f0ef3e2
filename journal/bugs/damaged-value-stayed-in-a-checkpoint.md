# A value that was damaged in memory stayed in the archive's checkpoints

**Who found it.** A review of the code. The test below then reproduced it.

**How it showed.** A checkpoint had a sound checksum around an outcome with a bad bit. A restore brought back the damaged outcome, though the log still had the sound one.

**Cause.** A reader checked only the object's checksum, and the audit compares only keys. Each checkpoint is made from the last, so the damage would have outlasted the log.

**Fix.** A checkpoint or a state counts as damaged if any of its values does. The log before it then serves, and the leader writes a new state.

**Cost.** A second hash of each state that is read.

**Test.** `a_value_that_was_damaged_on_its_way_into_a_checkpoint_costs_no_outcome`.
