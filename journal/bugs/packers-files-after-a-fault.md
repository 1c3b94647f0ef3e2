# After a fault, `rewind` listed too few files, and old openings stayed beside new blobs

**Who found it.** An independent test of what proofs say, and of the user's own files.

**How it showed.** A `rewind` undid three piped batches, and was killed before it printed. Run again, it listed one of the three files.
And a `pack` that found no room for its state left the new `batch.blobs` beside the old `batch.blobs.json`.

**Cause.** The list of abandoned files had only the batches that start on the way back, and not those that follow on from them.
`Blobs::save` replaced the blobs, and left the openings for after the seal. `generate` and the example sequencer use that function too.

**Fix.** The list follows each branch to its end, in order. `Blobs::save` first deletes the openings beside its file, and the error names `payments open`.

**Cost.** One more sync before the seal, if the batch goes to a file whose name was used before. New openings take the mode of their blobs.

**Test.** End to end, `a_rewind_that_is_run_again_lists_the_same_files_in_the_same_order` and `a_pack_that_fails_leaves_no_openings_beside_another_batchs_blobs`.

## The list stopped at a batch from a file, and openings lost their mode

**Who found it.** An independent test of this fix.

**How it showed.** A repeated `rewind` listed no piped batch that came after a batch from a file. And openings of mode 600 had 644 after the next `pack`.

**Cause.** The list followed only the names of kept payments, and a batch from a file keeps none. The mode was deleted with the old openings.

**Fix.** The list follows the undo records too. `Blobs::save` remembers the mode for the new openings. After a `pack` that failed in between, they still take that of their blobs.

**Cost.** A `rewind` reads the head of every undo record, and stops at one that it cannot read.

**Test.** End to end, `a_rewind_that_is_run_again_looks_past_a_batch_from_a_file` and `openings_keep_the_mode_of_those_that_they_replace`.
