# The leader's picture of the cluster was stale, partial or a worker's word

**Judge nodes by the work that they finish, for each queue, and show the same facts in every view.**

The scheduler, the standbys and the status act on what they have heard. A new leader has heard nothing, probes are rationed, and a worker may lie.

## What we learned

- **An open link or a heartbeat is not progress.** A leader whose log had blocked went on beating, and a paused leader's links stayed open.
- **Measure progress for each queue.** One busy queue hid a leader that was stuck on another.
- **Nothing that a worker sends may restart its own timer without limit.**
- **Work each fact out once.** Only two of five views of a queue knew that the ledger was full.
- **A verdict needs a way to be corrected.** One slow proof refused all batches, and only another proof could have changed that.

## The bugs

Wrong answers:

- [An empty child of a failed first batch freed the chain](../bugs/empty-child-freed-the-chain.md)
- [Lists of queues said that they admitted batches, while all were refused](../bugs/lists-of-queues-said-admitting.md)
- [A resumed leader confirmed a change from its memory](../bugs/resumed-leader-answered-from-memory.md)
- [The list of queues was older than a receipt](../bugs/queues-older-than-a-receipt.md)
- [A slow archive took the status away](../bugs/slow-archive-took-the-status-away.md)
- [A clock that was a day behind hid its coordinator from the status](../bugs/wrong-clock-hid-a-coordinator.md)
- [Two leaders' clocks falsified a batch's times and the missed deadlines](../bugs/two-leaders-clocks.md)

Who gets in, and what they can do:

- [A worker that kept sending inventories stopped the queue, and was not named](../bugs/flapping-worker.md)
- [A worker whose errors cancelled got a sound worker quarantined](../bugs/errors-that-cancelled-convicted-a-sound-worker.md)
- [A sound worker was quarantined for a slice that it shared with a wrong sum](../bugs/sum-hid-an-author.md)
- [A drain waited for another queue's folder of keys that hung](../bugs/drain-waited-for-unopened-keys.md)
- [The leader asked a stand-in for a reply that it had](../bugs/reply-was-asked-for-twice.md)

Crashes and hangs:

- [A busy queue hid a leader that got nowhere with another](../bugs/stuck-queue-hidden-by-a-busy-one.md)
- [A leader whose log blocked kept its seat, and said that it was healthy](../bugs/leader-with-a-blocked-log.md)
- [A leader that could not archive bodies kept its seat](../bugs/leader-that-could-not-archive-bodies-kept-its-seat.md)
- [A paused old leader hid a successor that no worker could reach](../bugs/a-paused-leader-hid-a-cut-off-one.md)
- [Workers that linked late made a live leader look dead](../bugs/late-workers-deposed-a-live-leader.md)
- [While all holders of a slice were wrong, its batch was tried for ever](../bugs/all-holders-of-a-slice-were-wrong.md)
- [Two slices shared a tag, and a sound worker was blamed](../bugs/two-slices-shared-a-tag.md)
- [One queue's abandoned and cancelled batches held other queues' saved ones](../bugs/wasted-work-held-other-queues.md)
- [A worker that was refused one thread never dialled again](../bugs/a-worker-never-dialled-again.md)
- [One slow batch made an idle cluster refuse all others for 15 minutes](../bugs/one-slow-batch-refused-all.md)
- [A wrong worker hid by sharing its slices with sound ones](../bugs/wrong-worker-hid-among-sound-ones.md)
- [A worker in a crash loop kept a new leader from handing out keys](../bugs/crash-loop-kept-a-leader-waiting.md)
- [Two workers with one certificate took the link from each other](../bugs/twin-workers-fought-for-a-link.md)
- [A dead process kept a worker's name from the live one](../bugs/dead-process-kept-its-successors-name.md)
- [A cross-checked batch waited 30 s for a worker that had drained](../bugs/cross-check-waited-for-a-drained-worker.md)
- [Refused seals starved the scheduler's ticks](../bugs/refused-seals-starved-the-ticks.md)
- [A leader that could not save kept its seat](../bugs/leader-that-could-not-save-kept-its-seat.md)
- [A fleet that had shrunk never got some of its keys](../bugs/shrunk-fleet-never-got-its-keys.md)
- [An invalid batch whose check was held up idled the fleet](../bugs/held-up-check-idled-the-fleet.md)
- [An open upload held another queue's saved batch, or got sound workers called hung](../bugs/open-upload-held-a-saved-batch.md)

Other broken promises:

- [During a long upload, batches were admitted on workers that had died](../bugs/batches-admitted-on-dead-workers.md)
- [An old leader stopped balancing, and a doubting one overloaded a worker](../bugs/balancing-went-wrong-with-age-and-doubt.md)
- [The status said that nothing was wrong, with half the workers dead](../bugs/status-missed-dead-workers.md)
- [The timeline called a dead worker silent](../bugs/silent-workers-death-not-noted.md)
- [During a long upload, the status counted a frozen worker for minutes](../bugs/status-counted-a-frozen-worker.md)
- [A batch was refused in the moment that a new leader's last worker joined](../bugs/refused-as-the-last-worker-joined.md)
- [A queue that was removed and added again during a save passed its backlog's limit](../bugs/returning-queue-passed-its-backlog.md)
- [Names that had been replaced counted as holders of keys](../bugs/replaced-names-held-keys.md)
- [Costs and paces drifted apart within a batch](../bugs/costs-drifted-within-a-batch.md)
- [The worst wait came after a zone had returned](../bugs/zone-return.md)
- [One late batch put off all of its queue's due times](../bugs/late-batch-shifted-the-reservation.md)
- [The status hid a standby's fault of the archive, and the gauge kept one that was over](../bugs/archive-faults-hidden-or-stale.md)
- [After one small batch, a fleet that was far too small refused nothing](../bugs/small-batch-held-off-refusals.md)
- [With `--serve-without-archive`, a leader that alone cannot reach the archive keeps the seat](../bugs/leader-without-its-archive-keeps-the-seat.md)
- [Restarted workers fetched keys that others had kept](../bugs/restarted-workers-fetched-kept-keys.md)
- [A new fleet waited 30 s for its keys](../bugs/new-fleet-waited-for-keys.md)
- [Sealed batches stayed in memory until the next tick](../bugs/sealed-batches-stayed-loaded-until-a-tick.md)
