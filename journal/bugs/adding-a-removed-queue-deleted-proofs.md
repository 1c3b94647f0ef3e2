# Adding a removed queue again deleted its proofs

## Who found it
An independent test of the operator's tools.

## How it showed
With no archive, a queue with eight proofs was removed. The coordinators later got `--keep-outcomes 2`. Adding the queue again deleted six of the proofs.

## Cause
An add kept the queue's own `keep_outcomes`, if that was above the coordinators' flag. A queue with no setting of its own, or a lower one than it had outcomes, fell under the flag.

## Fix
With no archive, a queue that is added again keeps at least as many outcomes as it has.

## Cost
Such a queue has a setting of its own from then on, which `tutti queue set` lowers.

## Test
`a_queue_that_is_added_again_loses_no_outcome_to_a_flag_that_came_while_it_was_removed`.
