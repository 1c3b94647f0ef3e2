# `tutti up` deleted a `cluster.json` that was not its own

**How it showed.** In a folder that had other files, `up` and `bench` deleted whatever was named `cluster.json`, and emptied whatever was named `lock`.

**Cause.** Both were taken for what a killed launcher had left.

**Fix.** The first is deleted only if it describes a cluster, and otherwise the command refuses. The second is opened without being emptied.

**Test.** `a_cluster_does_not_start_over_a_users_files`.

**Cost.** None.
