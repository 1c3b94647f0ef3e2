# `pack` appended its summary to the batch

**How it showed.** With `--out /dev/fd/1`, `tutti payments pack` moved its state on, and wrote a batch that the cluster refused with 400:
"it goes on after its end". `circom pack` shares that code.

**Cause.** The summary went to the standard error only if `--out` was spelt `-` or `/dev/stdout`.

**Fix.** A stream is the standard output if it has the same device and inode. Once the batch has taken the standard output, all that is
printed goes to the standard error. Two outputs cannot both go there: with `--out -`, `--left-over /dev/fd/1` led to `/dev/null`.

**Test.** `the_standard_output_gets_only_the_batch_by_any_of_its_names`, end to end.

**Cost.** None.
