# Three dead ends after a recovery

**Who found it.** Independent tests of the operator's tools and of the core.

**How it showed.** After two restores that lost nothing, routine backups failed. After a move of the archive whose new place was then lost, no command made the old place serve again. And a restore that had found no record of a queue printed its next id, though uploads then got 404.

**Cause.** A backup could follow its file's history through one restore only. `init --new-archive` ignored its flag if the archive was not empty. The restore reported by the ids alone.

**Fix.** A backup drops a pruned outcome that it sees in the archive, whatever restores lie between. If it cannot read the archive, it keeps the earlier file under another name. That `init` makes a former place the latest again. The restore says to add such a queue again.
A catch-up also keeps the archive's record of a pruning if the store has lost that, without which the pruned outcomes got 503.

At first that `init` forgot every place, whichever it was given. An independent test ran it at the new place, and a coordinator with the old one then led. After a loss of the disks, an id was given twice. It now forgets none: `the_copy_that_a_move_left_behind_is_refused_after_a_needless_init_at_the_new_place`.

A restore's epoch from a wrong clock erases no cancel and no revocation, since a union keeps those whichever source is newer: `a_restore_by_a_wrong_clock_erases_no_cancel_and_no_revocation`.

**Cost.** None.

**Test.** `routine_backups_go_on_after_restores_that_lost_nothing`, the test after it, and `the_copy_that_a_move_left_behind_serves_again_once_the_new_place_is_given_up`. The restore's new line has no test.
