# The status shows a member that has just been paused as working

This is open.

**Who found it.** A review of [the limits that no fix can reach](../limits.md), among which it was listed.

**How it showed.** A member's processes were paused. A status that was asked for a second later did not name that member. An operator who trusts that status may stop a second member.

**Cause.** The status asks each member afresh, but waits only 250 ms, and takes silence for health (`members_now`, in `coordinator/src/api/status.rs`). The survey behind it takes about 5 s to notice.

**Why it is no limit.** Only time tells a paused member from a slow one. But the status need not tell them apart: "has not answered just now" is true of both.

**Why it is open.** No fix has been tried. That wording would also name a sound member that is over 250 ms away, or briefly starved, so it must raise no alarm by itself.

**Test.** `the_status_names_a_member_that_has_just_been_paused` is expected to fail.
