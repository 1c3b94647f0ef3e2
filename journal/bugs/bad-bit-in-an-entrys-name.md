# One bad bit in the name of a log entry stopped a sound cluster

**Who found it.** An independent test of the core.

**How it showed.** In the archive, `log/…0003` became `log/…1003`. Every request got 503 until a restore, though nothing was lost.

**Cause.** The highest name is taken for the log's end. That object failed its checksum, which covers the name, and the store could not vouch for a slot beyond its own.

**Fix.** Before such an end counts as unusable, the object is tried under each name that is one bit away. If it is whole under one, that name is free, and there is a gap before the false slot, the log's true end is known.
The store is compared with that end in the usual way. Only if it has every change does the leader write a state after the false slot, as it does after any damaged entry.
No write can have been acknowledged in the gap, since each looks for later slots.

**What was rejected.** To delete or rename the object is unsafe: a process that pauses before its delete could remove a real entry, once the log has reached that slot. To ignore it stops the cluster when the log gets there.

**What still needs a restore.** A store that lacks a change as well, which is a second fault. So does a false slot just after the true end, until the store has noted that slot. That looks just like a real last entry whose bytes a disk has replaced with a deleted entry's.

**Cost.** A listing and two reads for each comparison, only while the log's end is damaged and the store cannot vouch for it. The slots in the gap are never used.

**Tests.** `one_bad_bit_in_an_entrys_name_stops_no_sound_store`, and the two after it in `ledger/tests/archive/names.rs`, in which the ledger must stop.
