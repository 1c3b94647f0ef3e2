# After a restart, a worker with little memory refused the keys that it had been proving with

**How it showed.** A worker had room for the keys of `default`, and rightly refused those of a small background queue that came later.
After a restart it took the small ones, and refused those of `default` for good. That queue had no worker left.

**Cause.** [Sets that do not fit together](idle-circuits-exceed-the-memory.md) were taken as they came, and a small circuit is quicker to open.

**Fix.** A set gives way to those that the leader named before it, and is closed if one of those turns out to need its room. So a new set
takes nothing from one in use, and after a restart the leader's order counts. A set that does not fit is also refused before its
gates are built, where they were built again at every try.

**Test.** `a_worker_with_memory_for_one_queue_serves_the_first_whichever_keys_it_opens_sooner`, end to end.

**Cost.** None.
