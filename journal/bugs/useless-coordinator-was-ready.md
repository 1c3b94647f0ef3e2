# A coordinator that could take no batch was ready

**Who found it.** Independent tests of the core and of the operator's tools.

**How it showed.** A standby that could not dial the leader refused every upload. So did a coordinator with two of the three members in `--ledger`. Both said 200 to `/readyz`, and the status named nothing.

**Cause.** Readiness went only by reads of the ledger, as [for a leader](leader-that-could-not-save-kept-its-seat.md).

**Fix.** A standby dials the leader every second. After four failures in a row it is not ready, and the status names it (`coordinator/src/leader_contact.rs`). A coordinator does not start unless `--ledger` has three or five different addresses.

**Cost.** One TLS handshake a second from each standby.

**Test.** `standbys_that_cannot_reach_the_leader_do_not_take_it_for_dead` and `a_coordinator_that_lists_only_some_members_does_not_start`.
