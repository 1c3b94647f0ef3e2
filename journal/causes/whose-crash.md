# A crash can be the batch's fault or the machine's

**Fail a batch only on evidence from several machines, and keep that inquiry in one place.**

A failure cannot be taken back, and a batch that is never failed holds its queue. [The leader's check](../checks.md) decides between the two.
Its rules were spread over four files, with a second form for uploads, so each new rule disturbed admission, the status or the order of slices.
[One state machine](../inquiry.md) now has the rules for saved batches.

## What we learned

- **Run a circuit's code in a child process.** A thread cannot be stopped, and an abort takes the daemon with it.
- **A crash proves nothing without a control,** which must run between two crashes. A control that is skipped has not passed.
- **Some cases cannot be told apart.** With one worker left, or no control, a bad batch and a bad machine give the same evidence. The batch then waits, and the status says why.
- **The rest of the scheduler must know of an inquiry.** A worker in a long try is not hung, and a leader that is checking is not stuck.

## The bugs

Wrong answers:

- [A crashing batch could wait for ever with no fault of any machine](../bugs/crashing-batch-waited-with-no-fault.md)
- [A valid batch that passed a limit was called a crash](../bugs/limit-was-called-a-crash.md)
- [A machine's fault failed a valid batch, on a leader that had proven nothing](../bugs/valid-batch-failed-on-a-fresh-leader.md)
- [A passing fault of the leader, with one faulty worker, failed a valid batch](../bugs/two-faults-failed-a-valid-batch.md)
- [A leader's trouble with its splits was blamed on batches, or stopped the cluster](../bugs/a-leaders-trouble-with-its-splits.md)
- [In a cluster of one worker, a worker that had been replaced still confirmed a crash](../bugs/replaced-worker-confirmed-a-crash.md)
- [A valid upload got 400 for a crash that was not its own](../bugs/signals-from-outside-refused-a-batch.md)
- [One crash of an executor had a batch saved under the old keys](../bugs/one-crash-chose-the-old-keys.md)
- [One killed executor made a batch's outcome name a later payment than the first invalid one](../bugs/crash-named-a-later-payment.md)
- [A slice that crashed the circuit's code hid an earlier invalid payment](../bugs/crash-hid-an-earlier-invalid-slice.md)
- [A kill from outside confirmed a crash, and a valid batch failed](../bugs/a-kill-from-outside-confirmed-a-crash.md)
- [A worker that was refused memory confirmed a crash, and one that was killed for it never did](../bugs/refused-memory-confirmed-a-crash.md)

Crashes and hangs:

- [An invalid batch held its queue while the key store was down](../bugs/check-needs-the-key-store.md)
- [An invalid batch held the queue while every refused slice was checked](../bugs/a-check-for-every-refused-slice.md)
- [Two batches whose witness hung took every worker out](../bugs/hung-witness-took-the-workers.md)
- [A batch could kill every worker, and each coordinator](../bugs/a-circuits-code-could-kill-every-node.md)
- [A batch that crashed on every slice waited for ever, under a leader that had proven nothing](../bugs/poisoned-batch-waited-for-a-control.md)
- [A valid batch was held back for up to an hour after its workers were mended](../bugs/hold-outlasted-the-crashes.md)
- [After a crash, a late report hid a run that the worker had dropped, and the batch never ended](../bugs/late-report-hid-a-dropped-run.md)
- [systemd stopped a daemon along with its executor](../bugs/systemd-stopped-a-daemon-with-its-executor.md)
- [One queue's endless witness got another queue's batches refused](../bugs/long-tries-got-other-queues-refused.md)
- [On Kubernetes, an executor that ate memory took its whole container with it](../bugs/container-was-killed-with-its-executor.md)
- [After one long pause, an endless witness could keep a worker for an hour](../bugs/one-pause-gave-a-witness-an-hour.md)
- [An executor that was stopped while it was idle held a large upload for 40 s](../bugs/stopped-executor-held-an-upload.md)
- [A batch with several endless witnesses kept a small fleet for over 20 minutes](../bugs/endless-witnesses-took-turns.md)
- [After a switch of keys, a batch that crashed the new circuit got 503 for ever](../bugs/new-circuit-crashed-on-old-batches.md)
- [A leader that was checking slices took that for a standstill, and restarted](../bugs/checks-were-taken-for-a-standstill.md)
- [Dying executors held a valid batch, and their worker was not named](../bugs/dying-executors-held-a-valid-batch.md)
- [A crashing batch held its queue beside a worker that had been mended](../bugs/mended-worker-confirmed-nothing.md)
- [A panic in `Circuit::layout` stopped a worker](../bugs/layout-that-panicked-stopped-a-worker.md)

Other broken promises:

- [The status said `admitting` with fewer workers alive than needed](../bugs/status-admitted-with-too-few-workers.md)
- [A long try that was over let hung workers count for admission](../bugs/long-try-excused-a-later-hang.md)
