# A leader's trouble with its splits was blamed on batches, or stopped the cluster

**How it showed.** By reading the code for [splitting in executors](a-circuits-code-could-kill-every-node.md), and then on real processes. With a `split` that
aborts on everything, a valid batch got 400, which a client takes as final. And a leader that could open no more files gave 503 to
every upload and stayed the leader, though its standbys were sound.

**Cause.** Two crashes were enough to blame a batch, where a check also needs a control. And a leader steps aside when saved batches
stand still, but this one saved none.

**Fix.** A crash stands only if a new executor then splits the last saved batch, within the same limits. Otherwise the answer is 503, and
the status says why. A leader that gets no process for an upload's second try steps aside, unless its ledger is embedded. A circuit that
cannot be opened does not make it do so, since that would harm the other queues.

**Test.** `a_split_that_crashes_on_everything_blames_no_batch` and `a_leader_that_cannot_start_a_process_gives_way_to_a_standby`, in `end_to_end/splitting.rs`.

**Cost.** A coordinator keeps one more body in memory for each set of keys. Until it has saved or loaded a batch with those keys, the control is
[the circuit's example](new-circuit-crashed-on-old-batches.md).
