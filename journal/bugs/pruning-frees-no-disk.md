# Pruning makes no room in an embedded ledger that has filled its disk

**How it showed.** A lone coordinator's outcomes filled its disk. The operator pruned nearly all of them, as advised, and uploads still got 503.

**Cause.** redb keeps freed pages inside its file, and admission goes by the disk's free space. Bodies are files of their own, so they cannot use those pages.

**Not fixed, and no fix has been run.** The cure is to compact the file after pruning. That rewrites the only copy of the ledger on a disk with no room, and stops all reads and writes
meanwhile, so it needs a rule for when it pays, and fault tests of its own.

**Test.** `pruning_gives_the_disk_its_room_back`, in `crates/ledger/tests/embedded.rs`, which is expected to fail.
