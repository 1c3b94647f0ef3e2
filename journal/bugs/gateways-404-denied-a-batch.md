# A gateway's 404 passed for the cluster's word that it has no such batch

**Who found it.** An independent test of the clients.

**How it showed.** During a reorg, a gateway with no route answered 404. The example sequencer's `rewind` took its abandoned batch for one that was never saved, and forgot it. That batch was proven and settled.
With one such URL among several, `tutti payments rewind` did not wait for a batch, and `tutti submit --wait` failed.

**Cause.** The Rust client took any 4xx as final, whoever had sent it. The settler's look for a waiting rewind, and a follower's check of its place, trusted a 404 or a 410 in the same way.

**Fix.** A 404, 409, 410 or 422 counts only with a coordinator's problem document. Any other is a failed attempt, so the client asks again, and gives up with a message that names the gateway.
A 400 or 413 stays final, since a gateway's limit on size is no passing fault. `payments rewind` also waits with `at-least`.

**Cost.** A URL that leads to some other server now fails when the client's patience ends, and not at once.

**Test.** `a_gateway_with_no_route_denies_no_batch`.

## A gateway's own problem document

**Who found it.** A later independent test of the clients, with a mock gateway that words its 404 by RFC 9457. The sequencer's abandoned block was settled again.

**Cause.** Any problem document passed for a coordinator's. So did a coordinator's "there is no such route".

**Fix.** A 404 for a batch counts only if it begins "no batch has id", "there is no queue" or "a queue's name has", as the earlier release words them too. The last was missing at first, and a second test found that a misspelt `--queue` was then retried for minutes. A new field would have shut the earlier release's coordinators out.

**Other places.** A gateway's problem document with 409, 410 or 422 still passes. A gateway with no route gives none of those.

**Test.** The same one, and `a_queue_that_is_unknown_or_misnamed_is_not_asked_for_again`. Three mock coordinators now use those words.
