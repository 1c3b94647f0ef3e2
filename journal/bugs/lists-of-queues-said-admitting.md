# Lists of queues said that they admitted batches, while all were refused

**How it showed.** A lone coordinator's disk was full, and uploads got 503. `GET /v1/queues`, `/v1/cluster` and the status's `queues` said
`admitting: true`, and `tutti queue list` said `ok`. So did the status itself, and the metrics, for a queue whose keys the leader could not open.

**Cause.** The scheduler knows neither of the ledger's room nor why keys are not open. Only two of the five views added the first, and none the second.

**Fix.** Every view goes through `Leader::add_own_refusals`. A set's last failure is also kept while it is tried again, so that the answer does not flicker.

**Test.** `with_the_ledgers_disk_full_the_status_does_not_say_that_batches_are_admitted`, end to end.

**Cost.** None.
