# One damaged entry of `queue add` lost that queue's waiting batches

**Who found it.** An independent test of the operator's tools. It is open.

**How it showed.** The disks were lost, and the entry that had added a queue was damaged, with no checkpoint since. A restore with no backup showed three waiting batches as lost, though each had a sound entry, body and seed.

**Cause.** A batch's record names its keys by their index in the queue's record. With no such record, the restore drops the batch.

**Why it is open.** No cure was built. These were weighed:

| Cure | Trouble |
|---|---|
| Keep such batches waiting until the queue is added | Each leader and each backup takes a waiting batch to have keys, and so does the earlier release. Nothing shows that the keys which are added are the batch's own |
| Give the restore the keys' folder | It is a new flag, and rests on the operator's word for the keys |
| Put the manifest's digest in each batch's record | That is a new format. It would also cure [the wrong keys after a lost `queue add`](restore-gave-a-waiting-batch-unused-keys.md) |

**Test.** The expected failure is `a_damaged_entry_that_added_a_queue_loses_none_of_its_waiting_batches`.
