# A disk that was put back after a restore had the only sound body, and nobody read it

**Who found it.** An independent test of the operator's tools.

**How it showed.** A waiting body was damaged in the archive, and the ledger was restored onto empty members. An old member's disk then came back with that body. The batch still failed after ten minutes.

**Cause.** A recovery that finds no body writes a record with no chunks, so no member was asked for any.

**Fix.** A reader works the count out from the body's size, and the digest decides. Where members hold bodies, such a record also keeps its upload's name.

**Still open.** If the archive has lost the seed too, only that disk's old copy of the ledger has it, and nothing reads it there. A batch from before a restore with `--last-id` gets no new seed, so it shows as lost (`a_disk_that_is_put_back_after_a_restore_gives_its_batchs_seed`). No fix was tried.

**Cost.** None. **Test.** `a_disk_that_is_put_back_gives_the_body_that_a_recovery_did_not_find`.
