# A resumed leader confirmed a change from its memory

## Who found it
An independent test of the archive, and a review of the design.

## How it showed
A leader that was resumed from a snapshot listed the old keys, and gave 204 to a switch back to them. It then replayed the archive, which undid the switch.

## Cause
A change that seemed made already wrote nothing, so it never met the archive. The same held for refusals of a change or of an upload, the lists of keys and queues, the cluster's snapshot, and an idempotency key that was not found.

## Fix
The layer in front of the leader's routes confirms the term with the archive after every read and every refusal, and asks again if the term is over. The ledger does the same for a change that writes nothing, and compares before it looks a key up.

## Cost
One more probe of the archive for each such request.

## Test
`a_resumed_leader_neither_confirms_nor_refuses_a_change_of_a_queue_from_its_memory`, in `crates/ledger/tests/archive/outages.rs`.
