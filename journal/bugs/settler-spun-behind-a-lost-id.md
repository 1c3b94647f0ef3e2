# The settler spun after a restore, and withdrew nothing

## How it showed
Found by an independent test of earlier leads. After a restore with a high `--last-id`, a batch that was held back was settled.

## Cause
The settler read the queue again whenever an id beyond its place had an outcome. A lost id behind a waiting batch has one at once.

## Fix
It reads again only if the first such id has an outcome, and only once at each place. A lost id behind that counts as a possible rewind.

## Test
`a_lost_id_behind_a_waiting_batch` in `settler/tests/chain/readings.rs`.

## Cost
None.
