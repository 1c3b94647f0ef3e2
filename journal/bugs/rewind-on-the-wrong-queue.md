# `payments rewind` took a state to its genesis if it asked the wrong queue

## Who found it
An independent test of the clients.

## How it showed
With `--queue` left out, a state with three proven batches went back to its genesis, with no warning.

## Cause
A proof's end must be in the state's undo log, which catches a wrong queue. A queue with no proof got no check at all. `prune` deletes nothing in that case.

## Fix
The queue's keys must be for payments on the state's curve and chain id, or the command fails. It also says when it goes to the genesis.

That left a queue with the same chain id, which by itself looks like one whose first batch was refused. So the command also reads the last proof of each other queue that its token is for, and fails if one ends in the state's undo log.
A token for one queue is refused at any other. What is left takes another queue's token or another cluster, and a second rewind undoes it.

## Cost
The state is read twice in that case, and each queue gets a few requests.

## Test
`a_rewind_that_asks_the_wrong_queue_undoes_no_proven_batch` and `a_rewind_that_asks_a_twin_queue_undoes_no_proven_batch`.
