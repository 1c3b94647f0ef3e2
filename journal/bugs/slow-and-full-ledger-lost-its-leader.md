# A ledger that was slow, and over its quota, lost its leader

**How it showed.** By reading, in search of why `the_no_space_alarm_lifts_itself` could fail on a starved machine.

**Cause.** etcd's refusal counted as "full" only if it came before a second copy of the write was sent, which is after 100 ms. Any later one counted as no answer. So the term ended after 5 s,
and only a leader deletes the bodies that have filled the store.

**Fix.** After one refusal no more copies are sent, and the store is full once all are refused. A heartbeat that is in doubt in a full store only checks the seat.

**Still open.** If the leader dies while etcd is over its quota, nobody can write the seat: `a_store_that_is_over_its_quota_elects_a_successor`. A standby cannot safely delete bodies
for a leader that it has not fenced off. etcd 3.4 would take a bid inside a nested transaction, but that is a bug which late releases of 3.5 have fixed.

**Test.** `a_slow_ledger_that_is_over_its_quota_says_that_it_is_full`, in `guard/tests/faults/slow.rs`.

**Cost.** None.

**Found by** reading the code.
