# A busy queue hid a leader that got nowhere with another

## How it showed

A bit flipped in the leader's copy of a circuit while that queue had saved batches. They were never proven for as long
as another queue was busy, though two sound standbys waited.

## Cause

The leader tried for ever to split a saved batch that it now refused. It had one measure of standstill for all queues,
which any queue's progress reset.

## Fix

A leader that refuses a saved batch splits it in a new process, and restarts if its own recipe for the circuit is damaged. The standstill is also
counted for each queue, except while its oldest batch gives way to a more urgent one. The limit goes on doubling until
every queue that was waiting has had an outcome, so a queue that no leader can serve deposes ever fewer of them.

## Test

`a_busy_queue_hides_no_standstill_of_another_and_does_not_stop_its_limit_from_doubling`, in
`crates/coordinator/src/leader/progress.rs`, and
`a_bad_bit_in_the_leaders_circuit_holds_no_saved_batch`, end to end.

## Cost

A queue that is stuck for another reason now causes changes of leader, ever more rarely, even while others are busy.
