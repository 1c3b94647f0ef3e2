# A read that failed was taken for an answer

**Absent, damaged and unknown are three values, and nothing may be decided on unknown.**

A missing file stood for an empty one, a seed of zeros for none, and a check that could not run for a pass. Each was harmless until a second fault came.
The archive's reads now give a type with the first two cases, and an error for the third (`ledger/src/archive/found.rs`).

## The bugs

Lost data:

- [One unreadable entry of the archive stopped every checkpoint, in silence](../bugs/unreadable-entry-stopped-checkpoints.md)
- [A restore took an unmounted archive for none](../bugs/restore-took-an-unmounted-archive-for-none.md)
- [A replay or a resumed leader deleted a body's only copy](../bugs/only-copy-of-a-body-was-deleted.md)
- [A ledger's first archive was called damaged once a client read a deleted id](../bugs/first-archive-was-called-damaged.md)
- [A check that could not run counted as passed](../bugs/unchecked-copy-passed-for-sound.md)
- [A mistyped bucket deleted a finished contribution](../bugs/mistyped-bucket-deleted-a-contribution.md)

Wrong answers:

- [`submit` took a new key when it could not open its note](../bugs/unreadable-note-got-a-new-key.md)
- [A stray ledger denied a saved batch, or got a new worker](../bugs/stray-ledger-denied-a-saved-batch.md)
- [A dry run removed a queue](../bugs/unknown-parameters-were-ignored.md)
- [A producer that died sealed a short batch, and a blank file packed an empty one](../bugs/dead-producer-sealed-a-batch.md)

Crashes and hangs:

- [One unreadable last entry stopped a coordinator for good](../bugs/unreadable-last-entry-stopped-the-ledger.md)
- [A ledger that came back from its archive needed two coordinators](../bugs/restored-ledger-needed-two-coordinators.md)
- [A file beside the archive stopped every start](../bugs/file-beside-the-archive-stopped-every-start.md)

Other broken promises:

- [The first verifying key got 503 while new workers waited for the other coordinators](../bugs/first-key-was-refused-while-workers-waited.md)
- [After a replay, a batch was proven with a seed of zeros](../bugs/replayed-batch-was-proven-with-zeros.md)
- [An empty spare that could not be read halted the ledger](../bugs/an-unreadable-empty-spare-halted-the-ledger.md)
