# A refused upload lost the payments that had come down a pipe

**How it showed.** In `mempool | tutti payments pack - --out - | tutti submit -`, the cluster refused the batch after its seal. `pack` had
succeeded and moved the state on. `rewind` took that back, but the payments were in no file, and nor was the batch, though `submit` might advise sending it again.

**Cause.** Both commands held the only copy in memory, and the documents left it to `tee`.

**Fix.** Before the seal, `pack` saves payments from a pipe beside their undo record. So they also outlast a killed `submit`, and a batch that
fails later. `rewind` lists the files of the batches that it undoes, and `prune` deletes each with its record. For any packer, `submit -`
writes a sealed batch that gets no id to a private file, unless the cluster called it malformed.
A file of payments is named by both ends of its batch. Named by its end alone, it was listed for another batch with that end, and held the wrong payments.

**Test.** `piped_payments_outlast_an_upload_that_is_refused_after_its_seal` and `a_piped_batch_that_gets_no_id_is_kept_in_a_file`, end to end,
and `a_rewind_lists_no_piped_payments_that_were_since_packed_in_other_batches`.

**Cost.** About 330 bytes for each payment until it is pruned: 13 MB for 40,000, which are written and synced before the seal.
An undone batch's file stays [until none of its payments can be packed](prune-left-undone-payments.md).

**Before the seal** nothing has been confirmed: `pack` has printed no summary, and the cluster has given no id. No packer could promise more, since what waits in a
pipe dies with its reader. So until then the payments are the producer's to keep, and so are circom's steps until they are proven. Earlier left-over payments had
been confirmed, and [could be lost](killed-pack-lost-left-over.md).
