# A standby blamed a whole upload for its own link

**Found by** an independent test of the clients' paths.

**How it showed.** A proxy between two coordinators cut a forwarded body short, and the client got the leader's 400.

**Cause.** A body that broke off got 400, which is final. Only the Rust client knew its words as an exception.

**Fix.** It gets 408, which every client repeats, and a standby that has the whole body answers 503. The exception is gone.

**Test.** `a_saved_batch_that_does_not_reach_the_next_leader_whole_is_not_refused`, end to end.

**Cost.** None.
