# One killed executor made a batch's outcome name a later payment than the first invalid one

**How it showed.** Payments 2 to 11 of a batch had bad signatures, and one worker's executor was killed while it held a witness. In 3 of 12 tries
the published reason named payment 5, 6 or 7.

**Cause.** A slice that had crashed on any worker failed the batch as soon as its check found it invalid. It did not wait for the earlier slices,
since a crash may hold those back.

**Fix.** It waits for them, as a refused slice does. The first of them without a reply becomes the suspect, so its check ends either the batch or the hold.
Further crashes of the invalid slice, or of later ones, begin no hold.

Ending the hold at once failed in the simulator: a batch that hangs every witness then took the workers' time again.

**Test.** `a_crash_does_not_make_the_reason_name_a_later_slice`, in `crates/scheduler/tests/checks.rs`. Beside it,
`a_batch_that_crashes_on_every_worker_soon_fails_for_its_first_invalid_slice` checks that no hold makes the batch wait.

**Cost.** Such a batch fails up to a check and a round later. If no worker can build its earlier slices, it waits, as a valid batch would.
While workers kept crashing on those slices, that took 31 s, and once 91 s, against under 1 s and 31 s before.
