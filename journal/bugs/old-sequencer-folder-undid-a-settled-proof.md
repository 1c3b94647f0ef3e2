# A sequencer with an old folder undid a settled proof

**Who found it.** An independent test of the clients.

**How it showed.** Blocks 1 and 2 were settled. The sequencer's folder went back to after block 1, and its mempool made another block 2. The sequencer rewound the queue behind the settled proof, and exited with 0. No later proof could be settled.

**Cause.** When its id was taken, the sequencer took any proof that *started* at one of its states for its own abandoned batch.

**Fix.** It undoes only a proof whose *end* is in its undo log. It writes that record before the seal, so it also knows a batch whose answer never came.

**Cost.** One more pass over the accounts, and one more synced file, before each seal. If an older sequencer died between a seal and its answer, and that block is then replaced, the new one stops and prints the `rewind` to run.

**Test.** `an_old_folder_undoes_only_a_proof_that_it_has_sealed` in `examples/sequencer/tests/reorgs/mod.rs`.
