# Large bodies shared one store with the ledger's small, urgent writes

**Keep room and time for the writes that end a batch or elect a leader.**

Batches' bodies are nearly all of the ledger's bytes. They went through the same log, quota and file as heartbeats and outcomes, so a full or slow
store stopped the very writes that would have relieved it.

## What we learned

- **Reserve the outcome's room when a batch is accepted.** Only that write frees the body.
- **Count all the uploads that are under way,** and not each by itself.
- **Hedging gets round one slow member, and swamps three.** Copies of a call must back off.
- **A heartbeat must not wait behind bulk work,** whether that is a body's chunks or the reading of a backlog.
- **Give each body a file of its own,** so that damage to a body costs only that batch.

## The bugs

Lost data:

- [One bad bit in a waiting body locked the whole embedded ledger](../bugs/bad-bit-in-a-body.md)

Crashes and hangs:

- [A slow link or slow disks saved no batch at all](../bugs/slow-ledger-saves-nothing.md)
- [A full ledger stranded the batches that it had acknowledged](../bugs/full-ledger-strands-batches.md)
- [An embedded ledger whose making was cut short could never be opened](../bugs/killed-at-creation.md)
- [Copies of each call swamped a ledger that was merely slow](../bugs/copies-swamped-a-slow-ledger.md)
- [Elections never ended if the backlog took long to read](../bugs/elections-never-ended.md)
- [Uploads that came at once overfilled etcd, and nobody could lead again](../bugs/uploads-at-once-overfilled-etcd.md)
- [A ledger that was slow, and over its quota, lost its leader](../bugs/slow-and-full-ledger-lost-its-leader.md)
- [A member that had moved got no bodies](../bugs/a-moved-member-got-no-bodies.md)
- [One member's full disk shut the other members out](../bugs/full-disk-shut-other-members-out.md)
- [Saved batches got no outcome once another program had filled a lone coordinator's disk](../bugs/another-program-filled-the-ledgers-disk.md)
- [Busy disks ended term after term](../bugs/busy-disks-ended-term-after-term.md)
- [Repeats of saved batches got 503 on a lone coordinator's full disk](../bugs/full-disk-refused-repeats.md)
- [An archive's folder stayed down after it was mounted afresh](../bugs/hung-folder-stayed-down.md)
- [A coordinator's hung or slow disk held up its keys, and its leadership](../bugs/hung-own-disk-kept-keys-closed.md)
- [A ledger that is over etcd's quota elects no leader](../bugs/ledger-over-its-quota-elects-nobody.md)
- [A ledger that filled during an outage of the archive stayed full](../bugs/ledger-stayed-full-after-an-outage.md)
- [Behind a narrow link to the archive, no large batch was saved](../bugs/narrow-link-saved-no-large-batch.md)
- [A slow archive could not be started or restored from](../bugs/slow-archive-could-not-be-started-from.md)
- [An archive that stalled during a catch-up stopped the ledger](../bugs/stalled-catch-up-stopped-the-ledger.md)
- [An aged ledger stalled for minutes after its leader's death](../bugs/aged-ledger-stalled-after-its-leaders-death.md)
- [Uploads whose clients had gone piled up beside a slow archive](../bugs/abandoned-uploads-piled-up.md)
- [Revocations that were given up piled up ahead of batches](../bugs/abandoned-revocations-piled-up.md)
- [A damaged page silenced a lone coordinator](../bugs/damaged-page-silenced-a-lone-coordinator.md)

Other broken promises:

- [On a disk that another program had filled, the status said only to wait](../bugs/full-disk-said-to-wait.md)
- [A member that the leader could not reach kept every body](../bugs/unreached-member-kept-every-body.md)
- [A leader that lost packets, or shared its processor, did not give way](../bugs/lossy-leader-kept-the-lead.md)
- [etcd's leader finds no heir behind a congested network](../bugs/congested-leader-found-no-heir.md)

Wrong answers:

- [`tutti outcomes` printed nothing while the archive was down](../bugs/outcomes-needed-the-archive.md)
- [The status shows a member that has just been paused as working](../bugs/paused-member-showed-as-working.md)
- [The status said `admitting` while the archive took no bodies](../bugs/status-admitted-while-the-archive-took-no-bodies.md)
- [A standby said that no leader answered, while the leader waited for its archive](../bugs/standby-gave-up-on-a-slow-leader.md)
- [Every coordinator was ready while the archive failed all writes](../bugs/standbys-were-ready-with-no-leader.md)
- [A large ledger got no leader while its archive needed a whole state](../bugs/large-state-deposed-each-leader.md)
- [With an archive, one queue that crowds the ledger still gets the others refused](../bugs/crowding-beside-an-archive.md)
- [On slow disks, syncs stopped saves](../bugs/syncs-stopped-saves-on-slow-disks.md)
- [Members with equally slow disks passed the lead around](../bugs/members-passed-the-lead-around.md)
- [A refill of large packs never ended on a slow link](../bugs/a-refill-of-large-packs-never-ended.md)
