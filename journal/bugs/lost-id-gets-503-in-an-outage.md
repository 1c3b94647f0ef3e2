# A lost id gets 503 while the archive is down

This is open. It costs only availability, and only with `--serve-without-archive`.

**Who found it.** An independent review of the limits, among which it was listed.

**How it shows.** A restore has lost an id. In an outage of the archive, a read of that id gets 503, and so does a list that spans it.

**Cause.** Another coordinator may have given the archive a second copy of the id's proof, and shown that proof, without telling the store. "Lost" would then be wrong. [That answer was tried](second-copies-were-joined-by-one-leader.md), and undone.

**Why it is no limit.** The earlier argument rejected copying such proofs into the store, since they are pruned first. It overlooked a mark. Before a coordinator first shows a proof for a lost id, it could commit that range of ids in a record that is never pruned. Only marked ids would then need 503.

That was not built. It adds a record, and a write to the path of a read. And coordinators of the earlier release show such proofs with no mark.

**Tests.** `an_id_whose_proof_nobody_has_shown_reads_as_lost_while_the_archive_is_down` is the expected failure. `a_ledger_that_serves_without_its_archive_calls_no_id_lost_whose_proof_may_be_there` holds today's safe answer, and a fix must give it a proof that was shown.
