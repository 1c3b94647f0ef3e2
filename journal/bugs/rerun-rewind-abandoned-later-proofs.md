# A killed `submit --rewind` that was run again abandoned later proofs

**Found by** an independent test of earlier leads.

**How it showed.** Another rewind had replaced the killed run's batch. The repeat sent the file anew, and so undid two newer proofs.

**Cause.** A void batch was always sent anew. That is harmless only for a batch that must follow the chain.

**Fix.** A run that rewinds never sends its file a second time. It says what became of the first batch, and fails.

**Test.** `a_killed_rewind_that_is_run_again_abandons_no_later_proof`, end to end.

**Cost.** To send it again takes `--id` or a new key.
