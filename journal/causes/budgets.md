# A worker's budget left something out

**Count everything that is resident or sent, and measure the whole process.**

A worker promises to keep to [its memory](../slice-memory.md) and to [a budget of bytes](../byte-budget.md). Both sums were made for one circuit and a calm
batch. Queues, executors and replays each added a term that the sums lacked.

## What we learned

- **Idle things take memory too:** other circuits' templates, idle executors, and the program's own pages.
- **Whatever claims memory needs a way to give it back.** Orders for a proven batch, and keys that could not be opened, kept theirs.
- **Some bounds cannot hold under every fault.** A wrong commitment changes every later challenge, so each slice must reply again.

## The bugs

Crashes and hangs:

- [`--rewind-from` could not name a long state](../bugs/long-state-could-not-be-named.md)
- [A forced switch to keys that were too large ended every worker](../bugs/oversized-keys-ended-workers.md)
- [After a restart, a worker with little memory refused the keys that it had been proving with](../bugs/restarted-worker-refused-the-main-keys.md)
- [A worker's old orders for a proven batch kept it from every other batch](../bugs/old-orders-held-a-workers-memory.md)
- [A set of keys that a worker could not open kept the next one out](../bugs/unopened-set-kept-its-memory.md)
- [Two queues took a worker far past `--memory`](../bugs/two-queues-passed-a-workers-memory.md)
- [Hundreds of tiny slices took a worker past `--memory`](../bugs/tiny-slices-passed-a-workers-memory.md)

Other broken promises:

- [Workers that started early kept four times their share of the keys](../bugs/early-workers-kept-too-many-keys.md)
- [A worker with several circuits passed its `--memory`](../bugs/idle-circuits-exceed-the-memory.md)
- [A worker with many queues passed its `--memory`](../bugs/idle-executors-exceed-the-memory.md)
- [Wrong replies take sound workers past their byte budget](../bugs/replays-pass-the-byte-budget.md)
- [Reports of fetched keys take a worker past its byte budget](../bugs/key-reports-pass-the-byte-budget.md)
- [A worker sends over 64 KiB for a proof, after a wrong reply or with many slices](../bugs/many-slices-passed-the-byte-budget.md)
- [A batch was charged for the other batches' reports in its packet](../bugs/a-packets-bytes-went-to-one-batch.md)
- [An upload with no whole input yet had workers probed at a fixed rate](../bugs/upload-with-no-input-was-probed-as-idle.md)
- [A worker took two sets of keys that fitted only without their executors](../bugs/sets-fitted-without-their-executors.md)
- [A worker with a small `--memory` passes it](../bugs/small-worker-passes-its-memory.md)
- [A batch's notes got it a 413 from keys with no cut](../bugs/notes-made-a-batch-too-large.md)
- [A circom function that recursed 7,000 deep failed](../bugs/deep-recursion-exhausted-the-stack.md)
