# The sequencer's `rewind` was silent about an old block's proof

## Who found it
An independent test of the clients.

## How it showed
The sequencer had exited at a proof under a key that it was not given. `rewind` then gave no warning, nobody held the settler back, and the old block was settled.

## Cause
The batch left the list of sealed batches when its outcome was read, before its receipt was kept.

## Fix
It leaves the list after that.

## Cost
None.

## Test
`a_rewind_warns_of_a_proof_whose_receipt_was_not_kept`.
