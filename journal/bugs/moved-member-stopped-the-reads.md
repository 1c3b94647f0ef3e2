# After a member had moved, the restart of another stopped the cluster

**How it showed.** A member was replaced at a new address, and the other two were restarted in turn, as docs/operating/ledger.md says. During each restart every upload got 503,
though two members worked.

**Cause.** After an election a member's reads count only once a second member has as many entries. The coordinators still had the old list, and so reached only one.

**Fix.** If no member in its list confirms the one that answers, a coordinator asks that one for etcd's own list, and lets the members at other addresses confirm it too.

**Test.** `a_coordinator_that_has_not_heard_of_a_move_works_with_another_member_down`, in the guard's fault tests.

**Cost.** A coordinator may dial an address that it was not given. The member there must have the ledger's certificate.
