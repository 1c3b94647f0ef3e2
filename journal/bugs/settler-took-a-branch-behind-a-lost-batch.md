# The settler took an abandoned branch behind a lost batch

**Who found it.** An independent test of the settler and the clients.

**How it showed.** Batch 3 rewound behind batch 2, and a restore lost its outcome. The settler settled 1 and 2, and then advised settling receipt 3 by hand, which no longer fitted the contract.

**Cause.** The route took a lost batch to have followed the proof before it. The same guess was made when the lost batch came after the queue's last proof.

**Fix.** The proofs before a lost batch are settled only if a later proof builds on them. `--receipt FILE` puts a lost proof back in its place, so nothing is settled by hand.
A running settler does the same with the proofs that it had read. Otherwise it would withdraw their sound transactions.

**Cost.** After a restore that loses or skips ids, the proofs that are not settled yet wait for the queue's next proof, or for the receipts.

**Test.** `behind_a_lost_batch` and `behind_a_batch_that_is_lost_once_read` in `settler/tests/chain/abandoned.rs`, and `nothing_is_settled_that_a_lost_batch_may_have_rewound_behind`. An older test demanded the guess, and now demands the error.
