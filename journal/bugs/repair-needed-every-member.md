# A member waited for a repair, and the repair waited for that member

**Who found it.** An independent test of the operator's tools.

**How it showed.** While one member was down, each of the other two got one bad bit, in different outcomes. The third would not copy from a damaged member, and `tutti ledger repair` ended with "the ledger does not answer".

**Cause.** The scrub failed as a whole if one member was silent, so the command never came to its repairs. The repair of a body had the same mistake: one silent holder kept the others from getting any chunk after the first.

**Fix.** Each member is scrubbed by itself. The command repairs what those that answer have, and then fails with the name of a member that it cannot check. Each holder gets a body's chunks by itself.

**Cost.** A scrub that fails now waits for every member's result. The guards still do not make this repair unasked.

**Test.** `two_members_are_repaired_while_the_third_is_down`, on real processes. No test repairs a body of several chunks beside a silent holder.
