# A bit flipped in a value that nothing checked

**Check whole paths, since a list of single values to protect has no end.**

Replication does not help when the writer's memory is wrong: every member stores what it is sent. Most fixes here gave one more value a checksum,
and the next bug was in the value beside it.

## What we learned

- **Prefer a check that covers a whole path:** the body's digest, the verified receipt, and a failure that is confirmed from the ledger's copy.
- **A second look must not share memory with the first.** The leader's check once used the very inputs that the workers had been sent.
- **Confirm a deletion against the ledger,** since a deletion cannot be taken back.
- **A checksum must cover the key as well as the value.**
- **Checks cost time.** Reading each body back added about 0.3 s to saving 30.7 MB. ECC memory in the coordinators is the general cure.

## The bugs

Lost data:

- [A bad bit in a record's name lost a body, gave a wrong receipt, or spoilt a backup](../bugs/bad-bit-in-a-name.md)
- [One bad bit in the leader deleted a saved batch's body](../bugs/body-swept-by-a-bad-bit.md)
- [One bad bit in the leader deleted outcomes that had to be kept](../bugs/outcomes-pruned-by-a-bad-bit.md)
- [One bad bit in the leader could lose idempotency keys as it packed them](../bugs/bad-bit-in-a-pack.md)
- [One bad bit in the leader, in a write that was on its way, lost an acknowledged batch](../bugs/bad-bit-on-the-way-to-the-ledger.md)
- [One bad bit in a key, on its way to etcd, overwrote or deleted another entry](../bugs/bad-bit-in-a-key-on-its-way.md)
- [An idempotency key that every member had lost got a second id](../bugs/lost-key-got-a-second-id.md)
- [A value that was damaged in memory stayed in the archive's checkpoints](../bugs/damaged-value-stayed-in-a-checkpoint.md)
- [One bad bit in a change's last copy lost that change](../bugs/one-bad-bit-in-a-last-copy.md)
- [One bad bit in the name of a log entry stopped a sound cluster](../bugs/bad-bit-in-an-entrys-name.md)
- [One bad bit in the archive lost 64 published proofs](../bugs/pruned-outcomes-had-one-copy.md)
- [A record that every member had lost stayed lost, though the archive had it](../bugs/lost-record-needed-an-operator.md)
- [A bad bit in a deletion erased another outcome from every disk](../bugs/bad-bit-in-a-deletion.md)
- [Damage that a guard had found reached every member](../bugs/known-damage-reached-every-member.md)
- [A bad bit emptied a page, and an idempotency key was lost](../bugs/emptied-page-lost-an-idempotency-key.md)
- [A bit that flipped inside etcd deleted records on every member](../bugs/bad-bit-inside-etcd.md)
- [One bad bit lost all of a queue's idempotency keys, from the archive too](../bugs/hidden-pack-was-begun-again.md)

Wrong answers:

- [A standby's damaged copy of an upload was saved and acknowledged](../bugs/damaged-upload-acknowledged.md)
- [One bad bit in the leader had a replay proven and published](../bugs/replay-proven-by-a-bad-bit.md)
- [One bad bit in the leader's memory failed a valid batch](../bugs/leaders-bad-bit-failed-a-batch.md)
- [One bad bit in the leader's circuit refused every valid batch of a queue](../bugs/valid-batches-refused-by-a-bad-bit.md)
- [One bad bit in the leader put a wrong verifying key into the ledger](../bugs/wrong-key-saved-by-a-bad-bit.md)
- [One bad bit in a queue's name denied the queue, or showed another's outcomes](../bugs/queue-denied-by-a-bad-bit.md)
- [One bad bit in `--batch-max` refused every batch](../bugs/uploads-refused-by-a-bad-bit.md)
- [A bad bit in a revoked name revoked a sound worker, or left the cluster with no leader](../bugs/bad-bit-in-a-revoked-name.md)
- [A member that had skipped a write was believed](../bugs/a-member-that-skipped-a-write-was-believed.md)
- [One member could confirm a deposed leader's write](../bugs/one-member-confirmed-a-deposed-leaders-write.md)
- [A bit that flipped before a body was hashed was saved as the client's](../bugs/bad-bit-before-the-hash-was-saved.md)

Crashes and hangs:

- [One bad bit in a standby's memory halted a sound ledger](../bugs/ledger-halted-by-a-bad-bit.md)
- [A leader with a bad bit in its key led for ever, and proved nothing](../bugs/leader-with-a-bad-key.md)
- [One bad bit in the first verifying key made a coordinator disown its ledger](../bugs/ledger-disowned-by-a-bad-bit.md)
- [One bad bit changed the scheduler's settings until the next restart](../bugs/settings-changed-by-a-bad-bit.md)
- [One bad bit in a bid stopped elections and backups for good](../bugs/bad-bit-in-a-bid.md)
- [One record that was damaged on every member ended every term](../bugs/one-damaged-record-ended-every-term.md)
- [One bad bit in a log, a revision or the seat stopped the ledger](../bugs/one-bad-bit-stopped-the-ledger.md)
- [One bad record would have aborted each leader in turn](../bugs/bad-record-would-abort-each-leader.md)
- [A queue that looked damaged as a term began stayed stopped for that whole term](../bugs/mended-queue-stayed-stopped.md)
- [A member waited for a repair, and the repair waited for that member](../bugs/repair-needed-every-member.md)
