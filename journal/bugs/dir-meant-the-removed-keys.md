# After a change of keys, `--dir` still meant the removed ones

**How it showed.** `payments pack --dir` refused a batch that the cluster would have proven, `export-verifier --dir` wrote the old verifier, and
the check that `tutti up` advises rejected every valid receipt.

**Cause.** The cluster was asked only if `--queue` was given, and if it did not answer in 3 s the command guessed.

**Fix.** In the folder of a `tutti up` that has several sets of keys, the cluster is always asked. If it is stopped or does not answer, the
command refuses, and names `--keys`. `up` greets with the keys that are in service.

**Test.** `a_clusters_folder_means_the_keys_that_are_in_service`.

**Cost.** In such a folder, `generate`, `pack`, `export-verifier` and `audit` need `--keys` while the cluster is down. A folder with one set asks nobody.
