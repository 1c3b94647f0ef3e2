# An entry of the log counted as archived before its folder was synced

**Who found it.** A review of the code, and then an independent test of the core.

**How it showed.** A repeat got 202 while the first request still waited for the sync of `log/`. After a power cut and the loss of the ledger's disks, the entry was gone, and another batch got its id.

**Cause.** A name shows in a folder before it is durable, and only the writer synced it.

**Fix.** A listing that ends in a name which this process has not synced yet syncs the folder first.

**Cost.** One sync of a folder, which is nearly always clean, for each change that a standby sees. An idle cluster makes none.

**Test.** `a_name_that_another_has_linked_is_listed_only_once_it_is_synced`.
