# A slice that crashed the circuit's code hid an earlier invalid payment

**How it showed.** Payment 1 of a batch had a bad signature, and the circuit's code aborted on slice 6. With one worker of four paused for 2 s,
the published reason named the crash in 3 of 16 tries.

**Cause.** A crash that the check and two workers had confirmed failed the batch at once. Unlike
[an invalid slice](crash-named-a-later-payment.md), it did not wait for the earlier ones, since those are held back from the workers.

**Fix.** The leader checks the earlier slices that have no reply itself, lowest first. The first that fails its check gives the reason. If all pass, the
crash does. Meanwhile no worker is given any more of the batch. A crash needs the same evidence as before.

**Test.** `a_confirmed_crash_does_not_hide_an_earlier_invalid_slice`, in `crates/scheduler/tests/checks.rs`. Beside it is
`no_worker_is_given_a_slice_while_those_before_a_confirmed_crash_are_checked`.

**Cost.** Such a batch fails later, by one check for each earlier slice without a reply, and workers may finish what they had been given of it. A check of
2^21 rows of payments takes about half a second, so we reckon with four minutes if the last of 512 slices crashes and no other has a reply. An input that
is made to be slow can stretch each check to `--check-time`. If the leader's machine can no longer run checks, the batch waits, as an invalid one does.

**A second crash.** At first the search ended at an earlier slice that crashed in its check too, and the reason named the later crash. We feared
that going on would cost twice `--check-time` for each slice of a batch that hangs them all. It does not: workers now try that one slice, and if they crash on it too, it is
the first flaw and the search is over. If one builds it, the search goes on. To name the slice on the leader's word alone would be quicker, but the leader's machine may be at fault.
The test is `of_two_slices_that_crash_the_reason_names_the_first`, with the two after it.
