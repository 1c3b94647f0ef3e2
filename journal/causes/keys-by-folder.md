# A set of keys was named by its folder

**Name keys by their digest, and treat a folder as a hint of where to find them.**

A folder can be moved, emptied, refilled or unmounted, and two folders can hold the same keys. The top of a key store is also both a set, `first`,
and the parent of the other sets. Commands and leaders had to guess which keys a name meant, and each fix refined the guess.

## What we learned

- **A name that can come to mean other contents is no identity.** The ledger already has each manifest's digest.
- **Ask the cluster which keys are in service, and fail if it does not answer.** A guess exported the contract of removed keys.
- **"Missing", "unreadable" and "down" look alike from one coordinator.** A leader that gives way without knowing whether a standby has the keys only sends the seat round.

## Coordinators lend each other a set's files

The ledger names each set by its manifest's digest, and the manifest names each file by its hash. Yet a coordinator looked for those files only in the set's folder.
So a leader with an empty disk, whose store lacked a folder, gave its seat to a standby that had the set, and every queue paid for that. A test on real processes demanded just that.

| Option | Trouble |
|---|---|
| Store each set under its digest, with names as aliases | Every store must be migrated, and the digest's folder can go missing too |
| Put a coordinator's files into the ledger | A new kind of object, and a circom circuit's files can take gigabytes |
| Never give way | A queue stops, though a standby has its keys |
| **Borrow each file by its digest** | Chosen. Nothing that is stored changes |

If no mirror gives a file, a coordinator takes it from a set that it has open under another name, or else from a coordinator whose heartbeat lists the set (`coordinator/src/key_loans.rs`).
It checks the digest, and keeps a copy. Standbys do the same, so the files spread before anyone needs them. The status still names the folder that is missing.

The handover stays for what a loan cannot mend: a store that hangs for longer than an upload waits, a lender that could keep no copy, or a program that cannot build the circuit.
The tests are `a_leader_whose_folder_stays_missing_borrows_the_keys_and_keeps_its_seat` and `a_leader_that_cannot_borrow_its_keys_gives_way_though_another_queue_is_busy`.

## The bugs

Lost data:

- [A queue that was added again did not come back with its keys](../bugs/queue-that-was-added-again-lost-its-keys.md)
- [A queue whose current keys had moved came back without its previous set](../bugs/moved-keys-retired-the-previous-set.md)
- [A smaller size's key left with its set](../bugs/a-smaller-sizes-key-left-with-its-set.md)

Forgeries:

- [A ledger in use took a forged manifest](../bugs/forged-manifest.md)

Wrong answers:

- [After a change of keys, `--dir` still meant the removed ones](../bugs/dir-meant-the-removed-keys.md)
- [A fleet's folder, and a fleet's settings, guessed the keys](../bugs/a-fleets-folder-guessed-its-keys.md)
- [A fleet's settings meant the first keys for ever](../bugs/settings-meant-the-first-keys.md)
- [With a mirror down, keys that were no longer in their folder were put into service](../bugs/keys-that-were-on-no-mirror.md)
- [A queue named `first` got the keys of `default`](../bugs/queue-named-first.md)
- [After a change of keys, a queue again passed over the keys in its folder](../bugs/queue-passed-over-its-folders-keys.md)
- [`export-verifier` wrote the contract of removed keys, if the top of the store had the same](../bugs/top-of-the-store-was-taken-for-a-later-set.md)
- [`keys remove` succeeded with a mistyped name, and removed nothing](../bugs/mistyped-keys-were-removed.md)
- [A queue came back with keys that had left their folder](../bugs/queue-came-back-with-keys-that-had-moved.md)
- [Commands took retired keys for a queue that had been removed](../bugs/removed-queue-meant-retired-keys.md)
- [During a change of keys, steps were run by the other circuit's wasm](../bugs/steps-run-by-another-wasm.md)
- [A change to keys with fewer accounts failed a valid batch](../bugs/change-to-fewer-accounts.md)

Who gets in, and what they can do:

- [The wrong manifest on one mirror got every worker refused](../bugs/wrong-manifest-on-a-mirror.md)

Crashes and hangs:

- [No coordinator started after a restore with no backup, once the first keys were deleted](../bugs/restore-needed-deleted-keys.md)
- [A queue came back with keys that were no longer in its folder](../bugs/queue-comes-back-with-replaced-keys.md)
- [One queue's missing folder stops another queue that has the very same keys in its own](../bugs/equal-keys-in-two-folders.md)
- [A leader that lacked one queue's keys kept its seat, and refused all that queue's batches](../bugs/leader-without-keys-kept-its-seat.md)
- [No coordinator started from a backup that named only deleted keys](../bugs/older-backup-needed-deleted-keys.md)
- [One queue's missing folder sent the seat round, and delayed the others](../bugs/missing-folder-sent-the-seat-round.md)
- [A key store that was not mounted stopped a queue, for as long as another was busy](../bugs/unmounted-store-stopped-a-queue.md)
- [One queue's missing keys stopped another queue, or never reached the workers that could use them](../bugs/one-queues-keys-stopped-another.md)
