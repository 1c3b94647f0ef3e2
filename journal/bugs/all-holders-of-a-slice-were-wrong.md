# While all holders of a slice were wrong, its batch was tried for ever

## How it showed

One bad bit in a lone worker's cached columns kept a batch from its proof for good. With every worker wrong, each sent 868 KB for
one batch in 30 s, nobody was named, and batches were still admitted. A quarantined worker came back with the same bad bit.

## Cause

Only a proof that verified convicted anybody, and nothing bounded the replays before it. A quarantine reloaded the worker's keys,
and kept its caches and its executors.

## Fix

Until the leader has checked the batch, a worker tries a slice at most twice. Once the batch is known to be valid, the authors of a
slice that has failed twice are taken out of service, for twice as long each time. They are named in the status, and do not count as alive.
One that wrote all of a failed try is quarantined if the slice's replies have varied. Replies that never vary may be sound, and the
leader wrong, so their authors are only *suspended*, and the leader steps aside as before.

Both start the worker's program again in place, since nothing says where the bad bit is. It keeps its boot number, so that
this restart does not end its quarantine as an operator's would.

At first one worker whose slices did not fit the others had the whole fleet restarted and suspended, again and again, since that
fault names no slice. Now the authors of the slices whose replies have varied are passed over for one try, whose proof convicts the culprit.

## Test

`scheduler/tests/disputes.rs`, `while_every_worker_is_wrong_the_batch_waits_and_all_are_quarantined` in the simulator, and
`a_lone_worker_that_is_always_wrong_is_restarted_and_named` in `end_to_end/checks.rs`. The harness's
`lie-together` again leaves every worker lying. The simulator used to waive P4 and P5 once any worker had lied. It now allows one
budget for each replay, bounds the replays, and lets a worker repeat an MSM only if it was told to drop it or its challenges changed.

## Cost

The protocol has a new order, `Restart`. A quarantined worker makes new connections, and warms its caches again. A leader with a bad bit in
its key restarts some sound workers, and with few workers takes some seconds longer to step aside.

**One part stays open.** A replay with new challenges needs the later rounds' replies again, from sound workers too, which [takes
them past P4's budget](replays-pass-the-byte-budget.md). [Cross-checking](../cross-checking.md) now prevents most of that.
