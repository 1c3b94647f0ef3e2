# A removed queue's tokens worked for a later queue of that name

## How it showed

A queue was removed, and its name was added with another tenant's keys. The first tenant's token could read it, and submit and cancel its batches.

## Cause

A token names its queue, and stays on the list when the queue is removed. The documents only warned of it.

## Fix

Adding a removed name with keys that it has never had is refused while the leader's list has tokens for that name. The refusal names
them. With keys that it has had, it is the same queue coming back, with its ids, its chain and its tokens.

## Test

`queues::a_removed_queues_tokens_do_not_reach_a_later_queue_with_other_keys`, end to end.

## Cost

A tenant who comes back with new keys needs new tokens, which are made after the queue is added.

## A name that went back to its first keys kept the second tenant's tokens

**Who found it.** An independent test of the clients, by reading.

**How it showed.** A name went from one tenant to a second, and back to the first one's keys. The second tenant's tokens went on working.

**Cause.** Any keys that the name had ever had counted as the same tenant's.

**Fix.** Only the keys that were in service at the removal count.

**Cost.** A tenant who comes back with its older keys needs new tokens too.

**Test.** The same test.
