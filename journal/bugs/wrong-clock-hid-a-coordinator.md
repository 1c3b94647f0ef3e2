# A clock that was a day behind hid its coordinator from the status

## Who found it
An independent test of the core.

## How it showed
A standby that was 25 hours behind served uploads, and could not write its mark. The status listed neither it nor its fault.

## Cause
The roster subtracted one machine's clock from another's, and forgot records that seemed a day old. A batch's times have the same mistake across a change of leader.

## Fix
A record that is seen to change is as old as that sighting. The writer's clock counts only for the first record that a process sees.

We also tried to count a forgotten coordinator as a lost roster, so that a new worker would not wait for it. An independent test then got id 1 given out twice by a stray ledger, so that is undone.

## Cost
None.

## Test
`the_status_lists_a_standby_whose_clock_is_a_day_behind` and `a_coordinator_whose_clock_is_days_behind_is_known_while_it_checks_in`.
