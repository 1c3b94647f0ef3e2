# A mistyped bucket deleted a finished contribution

## Who found it
An independent test of the operator's tools.

## How it showed
The table passed its check, the bucket of `--out` answered 404, and an hour's work was deleted.

## Cause
Any missing file counted against the work, whichever store lacked it.

## Fix
Only a file that is missing from the work's own folder does.

## Cost
None.

## Test
`a_mistyped_bucket_deletes_no_finished_contribution`.
