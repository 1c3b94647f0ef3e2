# After a restore, a fork was proven though a standby had shown later proofs

**Who found it.** A review of the code. The tests below then reproduced it.

**How it showed.** A standby came late, and showed proof 64 from its second copies. The leader then proved a batch that started at the backup's end, failed one that followed proof 64, and saved a rewind that named another end.
It also gave a waiting batch a second outcome. And if keys had been changed both before and after the restore, the leader moved the wrong chain's end.

**Cause.** [The leader looked for such proofs by a timer](second-copies-were-joined-by-one-leader.md), and never among ids that it had pruned. It took a record's index for a set of keys, though a restore lets another set have that index.

**Fix.** A coordinator shows a second copy only once the archive has it. The leader looks in the archive before each outcome, and each check of `rewind-from`, that such a copy could change. So a verdict that begins after a proof was shown goes by that proof.
A set counts as a batch's only if it took over at or before that batch (`KeySets::of_batch`). A proof under lost keys belongs to the chain whose end it starts from. A restore that would take a batch's keys for others changes nothing, and names the batch.

Copies on a coordinator that is not running cannot count, since a restored ledger does not know its former coordinators.

**Cost.** After a restore that lost ids, each of a chain's outcomes lists the files and reads those of the lost ids, until the chain has a proof. A batch that waited in the restore reads one file. The outcome waits while such a read fails, and the log names the file. A lost id gets 503 while the archive does not take its second copy.

**Test.** The three tests with `a_late_standby` in their names, `a_proof_under_keys_that_a_restore_has_lost_moves_only_the_chain_that_it_follows`, and `no_restore_takes_a_batch_for_one_of_other_keys_that_have_the_same_index`.
