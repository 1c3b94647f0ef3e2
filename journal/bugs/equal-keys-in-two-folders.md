# One queue's missing folder stops another queue that has the very same keys in its own

**How it showed.** Two queues had one circuit and one ceremony, and so equal manifests, each in its own folder. The first queue's folder was deleted, and a worker was
replaced. The second queue's batches got 503, and the status named the missing file.

**Cause.** Sets with one manifest are one set to the scheduler (`KeySets::follow`), and workers were told only the first queue's folder for it.

**Fix.** The order that names a set lists all its folders. The leader opens the set from any, and workers use them as mirrors. A worker that learns of another folder keeps the set open,
since opening it again would end its executors. So that worker looks there for slices' keys at once, but for a circom circuit's files only once it next opens the set.

**Test.** `a_missing_folder_does_not_stop_a_queue_that_has_the_same_keys_in_its_own`, in `end_to_end/key_folders.rs`.
