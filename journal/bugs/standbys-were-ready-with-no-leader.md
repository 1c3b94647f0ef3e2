# Every coordinator was ready while the archive failed all writes

## Who found it
The fault harness's check of readiness.

## How it showed
A bucket answered each write with 500. No coordinator could lead, and every upload got 503, yet `/readyz` said 200 on all three.

## Cause
Only a leader went by its own writes. A standby was unready only if it could not reach a leader that it knew of.

## Fix
A coordinator whose writes to a needed archive fail is not ready, whether or not it leads.

## Cost
A standby with such a fault of its own is unready too, though it could pass uploads on.

## Test
`bucket-write-errors`, in the fault run of partial faults.
