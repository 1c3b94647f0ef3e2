# A repeat got 202 while no copy of its body existed

## Who found it
A review of the design.

## How it showed
Every copy of a waiting batch's body was lost. Its client sent the same bytes again, and got 202. The bytes were thrown away, and the batch held its queue until somebody cancelled it.

## Cause
A repeat was answered from the batch's record alone. The wait for the members' copies also counted "no copy is to come" as success, for a new batch too.

## Fix
A repeat of a waiting batch is acknowledged only once its saved body has been read. If that is lost, the upload goes to the leader, which saves it again. A coordinator that has only hashed the upload answers 503, and keeps the bytes of the next try.

If every holder and the archive say for ten minutes that they have no copy, the leader cancels the batch, and its outcome says why. That time now [adds up over all terms](lost-bodys-ten-minutes-began-again.md).
The leader's watch for a standstill leaves such a queue out, or it would restart the leader before the ten minutes were over.

## Cost
A repeat of a waiting batch reads its body once. At most two such reads run at a time.

## Test
`crates/ledger/tests/archive/lost_bodies.rs`, and `a_repeat_brings_back_a_body_of_which_no_copy_is_left` in `crates/tutti/tests/end_to_end/archive_outages.rs`.
