# A failed read of an old block stopped withdrawals

## How it showed
Found by an independent test of earlier leads, after a review of the design. A node that had no old states let an abandoned batch be settled. An empty answer was also read as the id 0.

## Cause
The read of what is confirmed came first in a turn, and its error ended the turn.

## Fix
Withdrawals are tended whatever could not be read. Without that answer the confirmed id stays, and steps go on.

## Test
`a_node_with_no_old_states` in `settler/tests/chain/readings.rs`.

## Cost
None.
