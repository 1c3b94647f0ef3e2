# The guard judged etcd's disks from outside

**Keep an old copy until the new copy is known to hold all of it.**

etcd trusts its disk. [The guard](../etcd-ledger/guard.md) keeps an old, empty or [damaged](../etcd-ledger/damaged-copies.md) disk from voting, and to do so it reads
etcd's files and changes etcd's membership. Each bug here is a place where the guard's picture of etcd was incomplete.
[The archive](../etcd-ledger/archive.md) now gives back what such a mistake loses, and [stopping a learner while it is promoted](../etcd-ledger/promotion.md) closed one gap.

## What we learned

- **A sound copy may still be an old copy.** Checksums and working members do not show that the others have what this disk has.
- **Check every byte that etcd reads,** and not only the ledger's entries. One unchecked separator reached all three disks.
- **A log's term and index mean nothing across two histories.**
- **A stall is better than a lost write.** A guard that read a bad disk again by itself took a half-copied log for a whole one, so that change was undone. A guard now reads a disk again only if none of its files has changed.
- **Every copy that is kept needs a rule for deleting it,** or restarts fill the disk.

## The bugs

Lost data:

- [One bad bit on one member spread to all three, and erased published batches](../bugs/bad-bit-spread-in-a-restart.md)
- [One bad bit that the guard did not look at reached all three disks, and stopped the ledger](../bugs/bad-bit-in-a-revision.md)
- [A guard deleted a copy that held more than the running members](../bugs/guard-deletes-the-better-copy.md)
- [One disk from another history won after a stop of all](../bugs/disk-of-another-history-wins.md)
- [A fourth guard wiped a healthy member again and again](../bugs/fourth-guard.md)
- [A member that is resumed from a snapshot votes with its old disk](../bugs/resumed-snapshot-votes.md)
- [A bad bit in etcd's own records kept the ledger down, or had a sound member replaced](../bugs/bad-bit-in-etcds-own-records.md)
- [A guard could delete a copy whose database had just come from the leader](../bugs/leaders-database-did-not-count.md)
- [A copy that a restore had erased stood for a whole one, which was deleted](../bugs/erased-copy-stood-for-a-whole-one.md)
- [A bad bit in etcd's applied index could skip an acknowledged write](../bugs/applied-index-skipped-a-write.md)
- [Half a log, or one with a hole, passed for a whole one](../bugs/half-a-log-passed-for-a-whole-one.md)
- [A bad bit in etcd's note of a compaction had both sound members replaced](../bugs/bad-bit-in-a-compactions-note.md)
- [A joining member deleted its whole old copy, and kept a database with no log](../bugs/joining-member-deleted-its-whole-copy.md)
- [A returning member dropped the last copy of pruned outcomes](../bugs/returning-member-dropped-pruned-outcomes.md)
- [Five guards started a ledger of three from one disk](../bugs/five-guards-over-a-ledger-of-three.md)
- [A block of zeros amid a log passed for a torn end](../bugs/hole-passed-for-a-torn-end.md)
- [A log that had lost only its last writes passed for a whole one](../bugs/log-lost-its-last-writes.md)
- [A power cut soon after the members' folders were copied lost a batch](../bugs/copied-folders-were-not-synced.md)
- [A write that was left only on a member that was being promoted was given up](../bugs/write-was-left-on-a-learner.md)

Who gets in, and what they can do:

- [A client's batch could pass for the header of a member's database](../bugs/batch-passed-for-a-header.md)

Crashes and hangs:

- [One lost disk, while another member rejoined, stopped the ledger](../bugs/lost-disk-during-a-rejoin.md)
- [After a stop of all, one full disk kept two sound members waiting](../bugs/full-disk-keeps-the-ledger-down.md)
- [`recover` did nothing when both replacements had new addresses](../bugs/recover-at-new-addresses.md)
- [An `init` that was cut short could not be finished](../bugs/init-cut-short.md)
- [Restarts under a halted ledger filled a member's disk](../bugs/restarts-filled-the-disk.md)
- [Of five members, two that hang could keep the other three from starting](../bugs/two-hung-members-of-five.md)
- [After a member had moved, the restart of another stopped the cluster](../bugs/moved-member-stopped-the-reads.md)
- [A guard never started an etcd that was in a relative entry of its PATH](../bugs/etcd-on-a-relative-path.md)
- [Each restart could keep another damaged copy, until the disk was full](../bugs/damaged-copies-filled-the-disk.md)
- [A running member's damaged file passed its scrubs, and ended each member that copied it](../bugs/misfiled-record-was-copied.md)
- [`tutti ledger recover` gave up on one slow guard](../bugs/recover-gave-up-on-a-slow-guard.md)
- [One failed read makes a guard take its disk for damaged until it is restarted](../bugs/one-read-error-kept-the-ledger-down.md)
- [A member that was killed while it joined never found room again](../bugs/half-made-copy-left-no-room.md)
- [A guard waited on its own disk with no limit](../bugs/guard-waited-on-its-disk.md)
- [A member that was stuck while it joined shut the others out](../bugs/stuck-joiner-shut-the-others-out.md)

Other broken promises:

- [A ledger member that restarts needs disk for two copies](../bugs/restart-needs-disk-for-two-copies.md)
- [A member that was replaced during a save still counted as a copy of the body](../bugs/replaced-member-counted-for-a-body.md)
- [A member that the majority needed paused itself](../bugs/a-needed-member-paused-itself.md)

Wrong answers:

- [A member that was stopped while it joined was called empty](../bugs/joining-member-was-called-empty.md)
