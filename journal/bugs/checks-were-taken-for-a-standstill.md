# A leader that was checking slices took that for a standstill, and restarted

**How it showed.** With a cadence of 10 s and slow checks, slice 120 of a batch crashed while half of the workers were paused. The leader stepped aside
after 60 s, in three runs of three. The batch then failed, rightly.

**Cause.** Since [an earlier fix](crash-hid-an-earlier-invalid-slice.md), the leader checks the slices before a crash itself, and gives the workers none. Only their replies counted as progress.

**Fix.** A slice's check that passes counts too.

**Test.** `a_leader_whose_checks_keep_passing_is_not_at_a_standstill`, in `coordinator/src/leader/progress.rs`.

**Cost.** In a real standstill the leader steps aside later, by as long as its checks keep passing. One run took 90 s, against 61 s before.
