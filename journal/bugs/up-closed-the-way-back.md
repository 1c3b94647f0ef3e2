# `tutti up` left no way back, and killed the restore that it advised

**Who found it.** An independent test of the operator's tools.

**How it showed.** The earlier `up` could not read `launch.json` any more. And with members, `up` started the coordinators as soon as a restore had written its label. They exited, and `up` stopped the members.

**Cause.** It saved two ports of five, and it took the label for the restore's end.

**Fix.** It keeps the other ports, and waits for the folders' locks too.

**Cost.** None.

**Test.** `the_first_new_id_closes_the_way_back_and_nothing_earlier_does`, `up_waits_until_the_restore_that_it_has_asked_for_has_ended`.
