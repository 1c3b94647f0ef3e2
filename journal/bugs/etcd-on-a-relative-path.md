# A guard never started an etcd that was in a relative entry of its PATH

**How it showed.** With `PATH=bin:$PATH`, the guard's check of etcd passed. Every start then failed with "etcd: not found", and `tutti ledger init` waited.

**Cause.** etcd is started in the folder of its sockets, and the PATH was searched from there.

**Fix.** The PATH that the guard passes on has only absolute entries.

**Test.** `etcd_is_found_in_a_relative_entry_of_the_path`, in the guard's fault tests.

**Cost.** None.
