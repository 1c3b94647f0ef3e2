# A member that had moved got no bodies

**Symptom.** After a member of three moved, and a second stopped, a coordinator that still had the old list saved nothing.

**Cause.** While bodies were in etcd, any one member passed them on. As files they go straight to most of the members, at the addresses that the coordinator was given.

**Fix.** A member's name in etcd now has its place and its whole address. A node goes there if the given address does not answer
(`a_coordinator_that_has_not_heard_of_a_move_works_with_another_member_down`).

## A lost voter's name led to its old address

**Who found it.** `a_recovery_of_five_works_when_three_replacements_have_new_addresses`, on a twenty-fifth of one core.

**How it showed.** After a recovery at new addresses, each node switched between a member's old and new address every few seconds, and dropped its connections to that member each time.

**Cause.** A recovery changes a lost voter's peer URL, but etcd keeps its name until it runs. So two voters could name the same place, one of them with a dead address.

**Fix.** A name counts only if it agrees with its voter's peer URL. That costs nothing.

**Test.** `the_name_of_a_lost_voter_leads_nobody_to_its_old_address`.
