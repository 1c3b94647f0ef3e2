# Damage that a guard had found reached every member

**Who found it.** An independent test of the ledger.

**How it showed.** A bit flipped in an outcome on member A while member B was paused. A's guard found the damage, but the ledger could not spare A. Member C then restarted, and B went on.
A led, and etcd sent its database to B. C saw the same flaw on both, and gave its sound disk up for their copy. The outcome then got 503, and `tutti ledger repair` failed.

**Cause.** A guard took a flaw that all the running members share to mean that no better copy exists, and never looked at its own. And etcd overwrote B's sound database, which no guard had kept.

**Fix.** Before a guard joins members that share a flaw, it writes the damaged entries again from its own copies (`guard/src/mending.rs`). The write's condition is on the entry's revision, so
sound and damaged members apply it alike. The damaged entry must vouch for the old one, by its revision and by its value or its checksum, so an old disk brings nothing back.

The database in use also has a second name, `etcd/pinned/`. etcd replaces its database by a rename, so the old file stays, and becomes a previous copy. A running member with a flaw mends from such copies too.
Copying the database before each start was rejected: that doubles the disk for good, and misses a member that was only paused.

An entry whose key is damaged is not mended in this way, since the members then file it under different keys. The sound copy is kept for as long as the flaw lasts.

**Cost.** A database that etcd has replaced or defragmented takes its room for a few seconds more. No format has changed.

**Test.** `guard/tests/faults/mending.rs`.
