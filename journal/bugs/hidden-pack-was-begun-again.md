# One bad bit lost all of a queue's idempotency keys, from the archive too

## Who found it
An independent test of the core.

## How it showed
Under a running lone coordinator, the count of the page with a queue's only pack went from 1 to 0. Repeats of old batches got second ids. The next pruning wrote an empty pack under the same name, which replaced the archive's.

## Cause
Twice a lost entry was taken for one that never was. The embedded table checked only the keys that a search saw, so any page could hide its entries. And a queue with no pack counted as never packed, on either kind of ledger.

## Fix
The embedded table remembers which keys are neighbours, and a search that skips one fails. The file is then checked, as at a start.
A second independent test flipped a bit in a pointer, which led to an earlier version of the pack. So the table also remembers a hash of each value.
A leader that has seen a queue's pack treats its absence as damage, so the audit can put it back. [A new leader first asks the archive](lost-key-got-a-second-id.md).

## Cost
About 32 bytes of memory for each record of an embedded ledger, a walk over its records at each start, a hash of each value that is read, and two more lookups for each key that is written.

## Test
`a_page_whose_count_has_lost_its_bit_hides_no_entry`, `an_earlier_version_of_a_page_does_not_pass_for_the_latest` and `a_queues_only_pack_that_every_member_has_lost_is_not_begun_again`.
