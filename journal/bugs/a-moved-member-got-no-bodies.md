# A member that had moved got no bodies

**Symptom.** After a member of three moved, and a second stopped, a coordinator that still had the old list saved nothing.

**Cause.** While bodies were in etcd, any one member passed them on. As files they go straight to most of the members, at the addresses that the coordinator was given.

**Fix.** A member's name in etcd now has its place and its whole address. A node goes there if the given address does not answer
(`a_coordinator_that_has_not_heard_of_a_move_works_with_another_member_down`).
