# A queue that was removed and added again during a save passed its backlog's limit

**How it showed.** `tutti-simulator replay 7518290 --streams` broke P6. A queue with a limit of one batch held two.

**Cause.** The scheduler forgets a batch that has no id when its queue or its keys leave the service, since the ledger will refuse it. But the ledger looks only as it gives the id. Here the queue was added again before then, so the save succeeded. Meanwhile the scheduler had counted an empty backlog, and admitted another batch.

**Fix.** A batch that is forgotten in the middle of its save keeps its place in the backlog until that save has succeeded or failed (`forgotten_saves`).

**Test.** `a_batch_that_is_being_saved_keeps_its_place_while_its_queue_is_removed_and_added_again`, in `scheduler/tests/admission.rs`, and the seed in `simulator/tests/chaos.rs`.

**Cost.** While such a save lasts, a batch may get 429 although the status shows room in the backlog.

**Found by** the simulator.
