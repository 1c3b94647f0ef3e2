# `circom pack --left-over` can lose a left-over step

**This is still open.**

**How it showed.** In two ways. Each time a step from a pipe ended in no batch and no file, and every packer exited with 0.

1. A second packer started with the same file while the first still had its pipe open. The first sealed, and saved its left-over step. The second
   sealed, and emptied the file.
2. Batch 2 left a step over. Batch 1, which had a step of its own with the same inputs, was packed again, and emptied the file.

**Cause.** Both are in `crates/circom/src/steps/left_over.rs`. A packer reads the file once, at its start, and takes no lock. And it knows a
step only by its inputs, so any equal step counts as [the left-over one that has come again](bug-left-over-replaces-a-file.md).

**Fix.** None yet, and none was tried. A lock that is held from the read to the rename would close the first way. For the second, the file
must say which state its steps follow.

Until then, run one packer at a time, and give a batch that is packed again a file of its own. Keep each batch's input until all its steps are proven.

**Test.** `packers_that_overlap_lose_no_left_over_step` and `an_earlier_batch_that_is_packed_again_loses_no_left_over_step`, in
`crates/circom/tests/circom/steps.rs`. Both are expected to fail.

**Found by** a tester of the clients.
