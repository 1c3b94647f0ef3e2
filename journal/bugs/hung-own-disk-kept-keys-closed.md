# A coordinator's hung or slow disk held up its keys, and its leadership

**Who found it.** An independent test of the core found the hang, and the fault harness the slow disk.

**How it showed.** With its `--data-dir` frozen, a coordinator opened no new keys, yet was ready and could lead. With each sync taking 400 ms, a leader answered slowly, kept its seat, and was not named.

**Cause.** Opening keys waited, with no limit, for the write of an optional copy. The copies of slices' files touched the disk from async threads. Each change waits up to 500 ms for the high-water mark, and a leader's delay left that out.

**Fix.** The copy gets 2 s, and then goes on in the background, on one of 16 threads. No async thread touches the slices' files. A coordinator with a replicated ledger can then really save on a hung disk, and so stays ready.
A leader whose last three marks took 300 ms each, or whose mark hangs, adds 500 ms to its [delay](../slow-leader.md), and a standby with a quick disk takes over. The status names a disk after eight late marks in a row.

**Cost.** On such a disk, a set of keys opens 2 s later for each shared file. A read of the own copy that hangs still takes 30 s.

**Test.** `a_node_whose_own_disk_hangs_still_gets_an_object`, `a_leader_whose_own_disk_hangs_gives_way` and `a_disk_is_slow_or_quick_only_by_several_writes_or_one_that_hangs`.
