# A member that the majority needed paused itself

**How it showed.** One of three members is down, and etcd's follower turns slow. The leader takes that for a slow network of its own, and remembers the follower as quick.
The handover fails, so the leader's guard pauses its etcd for 2 s to force an election. One member alone can neither elect a leader nor save a write.

**Fix.** Just before it pauses its etcd, the guard asks the other members for their status. It pauses only if enough of them to make a majority answer within 3 s.
The pause ends as soon as they have begun an election, or one that they need has failed, and after 6 s at most.

A first fix asked every second, and trusted the answers for 5 s, so that no question had to cross a congested path. A member that went down within those 5 s still counted.
That pause also lasted a fixed 2 s, which heartbeats that were queued on the path could cover.

**Cost.** The pause begins one round trip later.

**Test.** `a_member_that_the_majority_needs_may_not_pause`.
