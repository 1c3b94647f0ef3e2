# `payments rewind` undid proven batches, and `prune` deleted the way forward

**How it showed.** After a restore, `rewind` went back to the backup's last proof, or to the genesis, and exited with 0. No form of
the command could name the end of the later proofs again. And `prune` on a state that was behind the last proof deleted the
records that led there.

**Cause.** `rewind` took a batch that a restore had lost for one that had failed, and could name a checkpoint only by asking the
cluster. `prune` never looked where the state was.

**Fix.** `rewind` refuses if any outcome after the last proof is lost or pruned, or if the cluster has no proof though the log has been
pruned. `--receipt` goes to the end of a receipt's proof. `prune` locks and reads the state, and refuses to delete a record
between it and the last proof.

**Test.** `a_rewind_undoes_no_proof_that_a_restore_has_lost_and_a_receipt_leads_forward` and `a_prune_leaves_the_way_forward_to_the_last_proof`.

**Cost.** `prune` reads the whole state, and waits for a `pack` that is under way. After a restore that has lost ids, `rewind` needs `--receipt`,
`--to` or `--back` until the next proof.
