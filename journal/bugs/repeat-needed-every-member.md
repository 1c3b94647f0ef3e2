# A repeat brought no lost body back while a member was down

**Who found it.** An independent test of the answers during [an outage of the archive](../etcd-ledger/archive-outages.md).

**How it showed.** A body was damaged on two members and in the archive, and the third member was down. Each repeat got no answer, and the status named nothing.

**Cause.** Only a body that every holder had denied was saved again. But it is always safe to save bytes that match the digest.

**Fix.** A body that no answering member has is wanted too, and the status names it. It does not count towards the ten minutes. A first version still read the body twice before it saved it. Each read waited 5 s for the silent member, so a client with a limit of 10 s never succeeded. A second look now gets 1 s.

**Cost.** A repeat may write a body that the silent member has whole.

**Test.** `a_repeat_brings_back_a_lost_body_while_a_member_is_down`, on real processes.
