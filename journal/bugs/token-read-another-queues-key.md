# One queue's token read another queue's key

**Who found it.** An independent test of the clients.

**How it showed.** `GET /v1/key?digest=` gave any queue the key of another's smaller size.

**Cause.** The ledger kept those keys by their digests alone.

**Fix.** Each is also kept under its queue's name, and is served only to the queues that have it so. The entry under the bare digest stays, for the release before.
A key that an earlier release kept names no queue. A token for one queue gets it only if one of that queue's manifests cannot be read, since the key may then be its own, and its receipts must stay checkable.
The first fix hid such a key once another queue had kept it under its own name. A second independent test then got 404 for a published proof's key.

**Cost.** One more small entry for each size that a queue has used. The format is the same.

**Test.** `one_queues_token_reads_no_key_of_another`.

**Still open.** A token whose queue has lost a manifest can read another queue's key, if an earlier release kept that key. Only the queue's outcomes could tell whose key it is.
To read them all takes too long for a request, and with no archive the pruned ones are gone. Nor does it help that another queue's manifest has the key, since two sets can share a size.
A wrong 404 would leave a published proof with no key, which is worse than showing a public one. The expected failure is `one_queues_token_reads_no_key_that_an_earlier_release_kept_for_another`.
