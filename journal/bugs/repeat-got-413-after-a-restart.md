# The repeat of a saved batch got 413 just after a restart

**Who found it.** A test of the project's, which failed in four runs of six on a crowded machine.

**How it showed.** A coordinator was killed just after a save, and restarted with a lower `--batch-max`. The repeat of that batch was refused as too large.

**Cause.** The coordinator took a fresh view for the limit, and then looked for the repeat in its older view, which lacked the last entry.

**Fix.** It looks in the fresh view. A repeat of no stated length is still looked up in the older one.

**Cost.** None.

**Test.** `a_saved_batch_that_is_sent_again_gets_its_id_though_the_limit_is_now_lower`.
