# The list of queues was older than a receipt

## Who found it
An independent test of the core.

## How it showed
While the leader's own disk hung, a standby gave the receipt of a batch, and `GET /v1/queues` then showed that batch as waiting.

## Cause
A standby shows a change once the archive has it. The leader's scheduler hears of it only after the leader has saved its mark, and the list comes from the scheduler. So do the cluster's snapshot and a part of the status.

## Fix
Before any route that only the leader answers, the leader waits for the report of a change that is under way, and gives it to the scheduler. Waiting for the head's lock instead would hold the status up for a whole catch-up of the archive.

## Cost
Such a request may wait for one change.

## Test
`a_leader_can_wait_until_it_has_reported_what_a_standby_has_shown`, in `crates/ledger/tests/archive/outages.rs`.
