# On slow disks, syncs stopped saves

**Found by** a run on separate machines, and an independent test of modest disks.

**How it showed.** With about 30 syncs a second for a mirror and a member, saves took 9 to 27 s, and many were refused. The bytes filled only 39% of the disk.

**Cause.** Each object was a file with two syncs, and each body had a new folder. A tiny batch cost a mirror 12 syncs, and one of 12 MB cost 42.

**Fix.** [A mirror writes into files whose names are durable already, and keeps a body in one of them.](../one-log/syncs.md)

**Test.** `a_mirror_syncs_once_for_each_entry_and_once_for_a_body_of_any_size`, and `a_power_cut_at_any_sync_keeps_every_answered_write_and_tears_none`.

**Cost.** A mirror's folder has a new format, which earlier versions refuse. On slow copies the last entry is attested up to 400 ms later.
