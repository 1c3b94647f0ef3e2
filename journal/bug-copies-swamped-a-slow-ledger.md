# Copies of each call swamped a ledger that was merely slow

**How it showed.** On a host at a load of 540, whose disk was saturated too, a dozen clusters slowed at once, until the load was taken off.
One gave an outcome every 7 s, while one of its members answered about 90 calls a second that nobody waited for any more. No batch was lost.
How much of that stall was due to the copies has not been measured.

**Cause.** A call that had no answer after 100 ms was sent to the next member too, and so on, up to 20 times. That finds a way round
a paused member. But when every member was slow, each copy went through etcd's log, and made the next call later still.

**Fix.** Once eight answers in a row have been slow, the second copy waits for twice the quickest of them, up to 500 ms. One quick answer
brings back the 100 ms.

Spacing all the copies so widely was tried first. An election could then swallow them, and the leader lost its seat in 2 trials of 28. So a ledger
that takes over half a second for every call still gets a copy each 100 ms after that.

**Test.** `a_slow_ledger_is_not_sent_every_call_several_times`, in the guard's fault tests.

**Cost.** If a member is paused while the ledger is already slow, a call goes round it after up to 500 ms, not 100. For bodies that is
1.4 s, not 1.
