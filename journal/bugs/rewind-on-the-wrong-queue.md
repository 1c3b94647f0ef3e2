# `payments rewind` took a state to its genesis if it asked the wrong queue

## Who found it
An independent test of the clients.

## How it showed
With `--queue` left out, a state with three proven batches went back to its genesis, with no warning.

## Cause
A proof's end must be in the state's undo log, which catches a wrong queue. A queue with no proof got no check at all. `prune` deletes nothing in that case.

## Fix
The queue's keys must be for payments on the state's curve and chain id, or the command fails. It also says when it goes to the genesis. Another queue with the same chain id cannot be told from one whose first batch was refused, and a second rewind undoes the first.

## Cost
The state is read twice in that case.

## Test
`a_rewind_that_asks_the_wrong_queue_undoes_no_proven_batch`.
