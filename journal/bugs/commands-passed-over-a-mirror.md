# Commands passed over a mirror in silence

**Who found it.** Independent tests of the operator's tools, and of the leads that others had left.

**How it showed.** A restore counted two empty mirrors as most, while the only one with the ledger was paused. `init` took such a mirror for an empty one. Of two disks with one number, the first was dropped, and so was a `--data-dir` beside `--coordinators`, or beside the settings' coordinators. `init` counted three `--data-dir` as one mirror.

**Cause.** Each command had its own idea of which mirrors are enough, and none named the others.

**Fix.** `Copies::require` names each mirror that was not read, and stops a restore or an `init` unless it has `--lost`. `mend` mends the others, and then fails. Two disks of one number are refused, and so is a stopped disk beside `--coordinators`. The plan lists each copy that was read.

**Cost.** A restore with one dead coordinator of three now needs `--lost`. `init` still goes on if every coordinator turns its call away at once, since a new cluster looks like that.

**Test.** `neither_a_restore_nor_an_init_nor_a_mend_passes_over_a_silent_mirror`, `two_disks_of_one_mirror_and_the_largest_last_id_are_refused`, and `commands_use_each_data_dir_or_refuse_it`, end to end.
