# A restore gave a waiting batch the wrong keys

**Who found it.** An independent test of the operator's tools. It is open.

**How it showed.** A queue was removed while it had a next set of keys, and was added again with other keys. The disk was lost while a batch waited, and the entry of that `queue add` was damaged.
The restore put the queue in service with the next set. The batch did not fit those keys, and held its queue. The leader logged that each second, and the status said that nothing was wrong.

**Cause.** A batch's record names its keys by their index. An unused set gives its index up when it leaves service, so in the older record that index meant other keys.

**Why it is open.** No cure was built. These were weighed:

| Cure | Trouble |
|---|---|
| Take an unused set for unknown | The batch would show as lost, also where the queue was added again with that very set. Today it is proven then |
| Put the manifest's digest in each batch's record | That is a new format |
| Have the status name a batch that the leader cannot read | It would explain the stall, and not end it |

**Test.** The expected failure is `a_restore_gives_no_waiting_batch_the_unused_keys_of_a_queue_that_was_added_again`.
