# One queue's missing folder stops another queue that has the very same keys in its own

**This is still open.**

**How it showed.** Two queues had one circuit and one ceremony, and so equal manifests, each in its own folder. The first queue's folder was deleted, and a worker was
replaced. The second queue's batches got 503, and the status named the missing file.

**Cause.** Sets with one manifest are one set to the scheduler (`KeySets::follow`), and workers are told only the first queue's folder for it.

**Fix.** None. The folders should serve as each other's mirrors, but the order that names a set has room for one folder, so that takes a new version of the protocol.
Changing the folder whenever a worker is unable would have the whole fleet open the set again for one worker's trouble.

**Test.** `a_missing_folder_does_not_stop_a_queue_that_has_the_same_keys_in_its_own`, in `end_to_end/key_folders.rs`, is expected to fail.
