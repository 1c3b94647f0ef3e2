# A batch was acknowledged though a refilled group lacked its body

**Found by** an independent test of the ledger.

**How it showed.** The archive, or most mirrors, were lost and refilled during an open upload. The batch got its id, the other group was then lost, and no copy had the first chunks.
A chunk that went under the archive's empty mount point counted too, and stayed there.

**Cause.** A chunk counted from the moment that it was written. A refill copies only the bodies that batches wait on, and so it passed over the upload.

**Fix.** The leader lists the body on the archive and on most mirrors once its entry is confirmed, fills any gap from another copy, and only then answers. From that entry on, every refill knows of the body.
A body with early chunks is listed at its seal as well. Each write to the archive reads the label beside it, and is undone if the label is absent. [The decision](../one-log/pauses.md) has the options.

**Test.** `each_group_has_the_whole_body_when_its_batch_gets_an_id`, `a_batch_whose_body_a_group_cannot_get_back_is_in_doubt` and `a_chunk_that_lands_under_the_archives_mount_point_neither_counts_nor_stays`.

**Cost.** [One more round trip for a save, or two for a body of over 1 MiB.](../one-log/pauses.md#the-cost)
