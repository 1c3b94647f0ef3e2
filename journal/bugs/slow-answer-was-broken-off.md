# `tutti outcomes` could not read a long page over a slow link

**How it showed.** A page that took 8 s to arrive ended in "no coordinator answered within 5 s". A page can have 8 MiB.

**Cause.** The client's patience, and each attempt's timeout, ran on while the answer was coming.

**Fix.** Both count from the answer's last chunk. Once its patience has ended, the client starts no new attempt.

**Test.** `an_answer_is_read_for_as_long_as_it_keeps_coming`.

**Cost.** A command can outlast its `--timeout` while an answer keeps coming. The other coordinators are still asked meanwhile, so their answers share the link.

**Found by** testing the fix for [uploads on a slow link](upload-starved-itself.md).
