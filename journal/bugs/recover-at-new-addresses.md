# `recover` did nothing when both replacements had new addresses

**How it showed.** Two machines were lost, and replaced at other addresses. `recover` started nothing, and the status went on advising it. The sound disk that was left could not even be backed up.

**Cause.** An empty member stands in for a lost voter, and the plan knew a voter only by its address. etcd takes a new address only from a quorum, which needs that voter.

**Fix.** The plan gives each voter whose address has gone a place with a new one (`place_voters`). Until there is a quorum the old addresses are made to work (`detour.rs`): etcd
gets the guard as its HTTP proxy, which connects it to the new address, and the member's certificate names both hosts. etcd uses no proxy for loopback, so there the member also listens
at its old address. One guard then tells etcd the new addresses. Nothing starts while something else listens at an old one.

If the old addresses are names that no longer resolve, an empty etcd tries to look them up for 30 s before it goes on. That was just as long as its guard
waited, so the guard stopped it and began again. A round with new addresses now has a minute more for each empty member.

etcd's `--force-new-cluster` would be shorter, but it drops the end of the log, and passes through a single voter.

**Test.** `disks::a_recovery_works_when_both_replacements_have_new_addresses` on loopback, and `hosts::a_recovery_works_when_both_replacements_are_other_hosts` through the proxy.
`disks::a_recovery_of_five_works_when_three_replacements_have_new_addresses`, and `hosts::a_recovery_works_when_the_names_of_the_lost_hosts_no_longer_resolve`.

**Cost.** Up to 3 s to see that an old address is silent, and 30 s for each empty member if an old name has gone.
After such a start a guard keeps its proxy, on a loopback port, until its member next stops. A new field in the guards' messages.
