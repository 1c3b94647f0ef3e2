# Pruning made no room in an embedded ledger that had filled its disk

**Who found it.** A test of full disks.

**How it showed.** A lone coordinator's outcomes filled its disk. The operator pruned nearly all of them, as advised, and uploads still got 503.

**Cause.** redb keeps freed pages inside its file, and admission goes by the disk's free space. Bodies are files of their own, so they cannot use those pages.

**Fix.** The store compacts its file once the records have shrunk by 1 MiB, and by a sixteenth of the file. redb does that in transactions which change no record. Steady pruning frees as much as new outcomes take, and so compacts nothing.
On a disk that was full to its last block, the file went from 5.3 MB to 0.8 MB, and uploads worked again.

**Cost.** Reads and writes wait for a compaction. So a file of over 32 MiB is compacted only if its disk has less room than the file takes. What was pruned before a restart is not counted.

**Test.** `pruning_gives_the_disk_its_room_back`.
