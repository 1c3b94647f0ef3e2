# Copies of each call swamped a ledger that was merely slow

**How it showed.** On a host at a load of 540, whose disk was saturated too, a dozen clusters slowed at once, until the load was taken off.
One gave an outcome every 7 s, while one of its members answered about 90 calls a second that nobody waited for any more. No batch was lost.
How much of that stall was due to the copies has not been measured.

**Cause.** A call that had no answer after 100 ms was sent to the next member too, and so on, up to 20 times. That finds a way round
a paused member. But when every member was slow, each copy went through etcd's log, and made the next call later still.

**Fix.** Once eight answers in a row have been slow, each copy waits for twice the quickest of them. One quick answer brings back the 100 ms. When a
call has as many copies unanswered as there are members, the gap doubles with each, up to 2 s (`store/pacing.rs`). A call that every member has refused
is not sent round again at once.

Backing off alone had been tried twice. An election could then swallow the copies, and the leader lost its seat in 2 trials of 28. So a first fix delayed only
the second copy, and a ledger that took over half a second still got one each 100 ms. Now a late call asks the members for their status instead, which does not
go through the log, and sends a copy as soon as one tells of a new term with a leader.

`measure::hedging` holds back all that three real members say. Old and new ran side by side, on a host at a load of 250 to 600:

| Answers are late by | Copies of a write, before | After | A write while etcd's leader is paused, median of 6, before | After |
|---|---|---|---|---|
| nothing | 1.0 | 1.0 | 736 ms | 629 ms |
| 250 ms | 1.0 | 1.1 | 864 ms | 1,227 ms |
| 650 ms | 3.0 | 1.2 | 1,467 ms | 1,931 ms |
| 900 ms | 5.2 | 1.0 | 1,716 ms | 2,529 ms |

On a quick ledger, the eight medians of `measure::failover` were between 82 ms lower and 130 ms higher than before, and no live leader lost its seat in 40 trials.

**Test.** `a_slow_ledger_is_not_sent_every_call_several_times` and `a_ledger_that_takes_over_half_a_second_is_sent_each_call_once`, in the guard's fault
tests, and `copies_reach_every_member_soon_and_then_back_off`, in `store/pacing.rs`.

**Cost.** If a member is paused while the ledger is already slow, a call goes round it after up to 2 s, not 100 ms. Where the status is as slow as a write, as
in the table, a call hears of an election that much later. While any call is late, each member is asked for its status up to 20 times a second.

**Found by** a stall of test clusters, and by reading the code.
