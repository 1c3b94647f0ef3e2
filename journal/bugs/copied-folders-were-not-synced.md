# A power cut soon after the members' folders were copied lost a batch

**Who found it.** An independent test of the core.

**How it showed.** The stopped members' folders were copied with `cp -a`, the guards started, and a batch was saved. The power failed within half a minute. All three disks then counted as damaged, and with no archive the batch was lost.

**Cause.** The copies were only in the kernel's cache, and etcd syncs only the files that it writes. A lone coordinator's waiting bodies had the same gap.

**Fix.** A guard syncs its copy and its bodies before it starts etcd, or keeps that copy as a previous one. A lone coordinator syncs its bodies as it opens its ledger (`ledger/src/syncing.rs`).
One `syncfs` was rejected, since a start would wait for every other program's writes.

An archive's folder that has just been copied is not synced, since it may have millions of files. NFS writes each file out as it is closed, and the ledger and the second copies have all that the archive has.

**Cost.** One sync for each file at each start, sixteen at a time.

**Test.** `folders_that_were_just_copied_are_synced_before_a_batch_is_saved` watches the calls. It cuts no power.
