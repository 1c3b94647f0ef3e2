# One lost disk, while another member rejoined, stopped the ledger

**How it showed.** A member of three was restarted, and another lost its disk while the first was joining again. The guards then started a pair that could elect
nobody, for ever. If the rejoin had been cut short, they counted the joining member's empty disk as a second bad one, and waited for `recover`.

**Cause.** The plan judged who votes by the best log, even a learner's, while etcd elects among the voters that the candidate itself knows to be committed. And it
counted bad disks among all the members, though while only two vote, each write is on both. Its tests were hand-picked states, which never asked whether anyone could be elected.

**Fix.** The first to start is a member that knows it votes. The guards wait if too many of its voters, before or after a change at the end of its log,
lack their disks, or if one has a better log. Partners and empty stand-ins come only from its committed voters (`plan.rs`).

Two simpler rules lose writes. Starting any quorum of the committed voters drops a write that only the lost disk and a newly promoted member stored. Counting only
the committed voters' disks misses that both those disks are lost.

One wait remained with a single bad disk: when a member that does not know of its promotion has a write that no other has. It cannot lead, and the write may have been
acknowledged. The guard now keeps that state from arising: it [stops a learner while it is promoted](../etcd-ledger/promotion.md).

**Test.** `plan::model` visits every state of three members through two rejoins, with each disk lost or as old as it can be, and walks through states with elections and
five members. Those who start must be able to elect a leader, and any leader must hold every write. With real members:
`disks::a_voter_destroyed_while_another_rejoins_needs_no_command_and_loses_nothing`.

**Cost.** An old disk from the middle of a rejoin, beside a lost one, now starts with no operator. That is two bad disks, and the coordinators' marks halt the ledger.
