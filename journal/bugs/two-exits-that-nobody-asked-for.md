# Two exits that nobody asked for

**Who found it.** An independent check of every promise.

**How it showed.** A member's etcd panicked when its snapshot met a full disk, in five recorded runs. Its guard started it again, and every batch was saved.
And in one run, a lone coordinator with an empty disk and an unmounted archive exited with a message that asked for an `--archive`, which it had. It came back whole once it was restarted with the archive mounted.

**Cause.** The first is etcd's own way to stop. The second was not traced. Such a coordinator should wait, and answer 503.

**Still open.** No fix was tried.

**Test.** None. The first needs the snapshot to be the first write that fails, and the second was seen once.
