# Clients went on in silence when ids fell

## How it showed
A lone coordinator came back with an empty disk. The example sequencer kept receipts with the ids 1, 2, 3, 1, 2, of which the last two can
never settle. `tutti outcomes --follow` waited for id 4, and skipped the new outcomes.

## Cause
Neither compared what the cluster said with what it had said before.

## Fix
The sequencer keeps its last receipt's id, and stops at a new id that is not higher. `outcomes` uses the client's `Follower`, which
after each page checks that the outcome it goes on from is still there and the same.

## Test
`a_follower_stops_if_its_last_outcome_is_gone_or_changed_but_not_if_it_is_pruned` in `crates/client/tests/retries.rs`, and the step
`a_cluster_that_has_lost_its_ledger_stops_it` in `examples/sequencer/tests/cluster.rs`.

## Cost
One more request for each page. `tutti outcomes --after ID` fails if that id was never given out.
