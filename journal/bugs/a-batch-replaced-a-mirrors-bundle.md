# A packed batch could replace a mirror's bundle

**How it showed.** `tutti payments pack --out` took the name of a body's bundle on a mirror, and wrote over it.

**Cause.** A bundle begins as a batch does, so only its place tells it from a result. The check knew a body's files by the digest in their names, and a bundle's name has none.

**Fix.** No batch replaces a file under `chain/bodies` or `spare-files`.

**Test.** `no_batch_replaces_a_file_of_a_ledger_or_its_archive`.

**Cost.** None.

**Found by** CI, before any release had bundles.
