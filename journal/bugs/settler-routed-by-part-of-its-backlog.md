# The settler routed by a part of its backlog

**Who found it.** A review of the settler's code.

**How it showed.** Batch 200,001 rewound behind batch 1, and none was settled yet. The settler sent batch 1.

**Cause.** To save memory, it stopped reading at 200,000 unconfirmed proofs, and took that place for the queue's end.

**Fix.** The limit is gone. To keep it and send nothing would have been a stall with no way out, since only settling shortens the backlog.

**Cost.** Memory grows with the backlog, by about 2.5 KB a proof, or 500 MB for four weeks of a batch in every slot.

**Test.** `behind_a_long_backlog` in `settler/tests/chain/abandoned.rs`.
