# A batch's notes got it a 413 from keys with no cut

## Who found it
An independent test of the proofs and their files.

## How it showed
One payment that was packed for keys with a cut was too large for keys with room for one payment and no cut.

## Cause
The limit counted notes only if the keys could use them.

## Fix
It always counts them.

## Cost
The limit is higher by the notes' size.

## Test
`its_notes_make_no_batch_too_large`.
