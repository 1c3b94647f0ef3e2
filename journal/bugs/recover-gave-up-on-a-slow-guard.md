# `tutti ledger recover` gave up on one slow guard

**How it showed.** On a starved machine it failed at once, with a status whose advice was to run `tutti ledger recover`. No guard had been given the order.

**Cause.** It asked each guard once, for 3 s, and took a late answer as it takes a guard that is down.

**Fix.** It asks again while a call times out or is cut off, for up to two minutes. Each time it first checks that no member works. A guard that
refuses the connection, or has other settings, still ends it at once. `init` already asked again.

**Test.** `a_recovery_waits_for_a_slow_guard_and_names_one_that_is_down`, in the guard's fault tests.

**Cost.** A machine that drops all packets is named after two minutes, where it was after seconds.

**Found by** running the tests on a busy machine.
