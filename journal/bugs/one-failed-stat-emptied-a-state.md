# One failed `stat` emptied a packer's state

**Who found it.** An independent test of the packer.

**How it showed.** `rollup pack` took its state for absent, packed from the empty tree, saved that, and exited with 0. `payments pack --genesis` lost its guard likewise.

**Cause.** `Path::exists` is false after any error.

**Fix.** [One way to look for a file](../absent-files.md), which can answer that it does not know.

**Cost.** None.

**Test.** The cases `rollup pack, empty` and `payments pack, over a state` of `harness/file_faults.py`.
