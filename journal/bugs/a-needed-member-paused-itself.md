# A member that the majority needed paused itself

**How it showed.** One of three members is down, and etcd's follower turns slow. The leader takes that for a slow network of its own, and remembers the follower as quick.
The handover fails, so the leader's guard pauses its etcd for 2 s to force an election. One member alone can neither elect a leader nor save a write.

**Fix.** Each guard asks the other members for their status every second. It pauses its etcd only if enough of them to make a majority have answered in the last 5 s.
A question at the moment of the pause would have to cross the congested path. So a member that went down within those 5 s still counts.

**Test.** `a_member_that_the_majority_needs_may_not_pause`.
