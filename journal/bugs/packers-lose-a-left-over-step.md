# `circom pack --left-over` could lose a left-over step

**How it showed.** In two ways. Each time a step from a pipe ended in no batch and no file, and every packer exited with 0.

1. A second packer started with the same file while the first still had its pipe open. The first sealed, and saved its left-over step. The second
   sealed, and emptied the file.
2. Batch 2 left a step over. Batch 1, which had a step of its own with the same inputs, was packed again, and emptied the file.

**Cause.** Both were in `crates/circom/src/steps/left_over.rs`. A packer read the file once, at its start, and took no lock. And it knew a
step only by its inputs, so any equal step counted as [the left-over one that has come again](left-over-replaces-a-file.md).

**Fix.** A packer locks `FILE.lock` from the read to the rename. A second one is refused. It does not wait, since its input was made from the file as it was.

`FILE.origin` has digests of the batch that left the steps over: of its input, and of its last state. They count as having come again only in that same
input, or first in a batch that starts from that state. Otherwise the batch is not sealed, and nothing changes. The origin is written before the seal, and put
back if that fails. After a kill it suits whichever file the operator keeps.

A mark on each line would tell equal steps apart too, but the lines go through the user's own programs, which take them for a step's inputs. So a step of the
producer's own still passes for the left-over one if it has the same inputs, the same place and the same state. That batch is the one that would have had it.
A file with no origin, as from an older release, is held only to the order.

**Test.** `packers_that_overlap_lose_no_left_over_step`, `an_earlier_batch_that_is_packed_again_loses_no_left_over_step` and
`left_over_steps_come_again_only_in_their_own_input_or_first_in_the_next`, in `crates/circom/tests/circom/steps.rs`.

**Cost.** Two more files beside it, and two more syncs before a seal that changes the file. **Breaking:** the left-over steps must really be first. After a
reorg, or to pack their batch again with other steps, an operator must delete the origin or empty the file.
