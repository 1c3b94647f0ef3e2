# Anyone on the machine could read a batch that was redirected to a file

**How it showed.** `circom pack --out - > FILE` left the batch with mode 644, while `--out FILE` and `--out /dev/fd/4 4>FILE` gave 600. A batch holds private inputs in the clear.

**Cause.** The shell makes that file. Other streams are made private when they are opened, but the standard output is only duplicated. `generate --out -` had the same gap.

**Fix.** If the standard output is an ordinary file, it is made private before a batch is written to it.

**Test.** `a_batch_is_private_in_the_file_that_the_standard_output_goes_to`, in `end_to_end/files.rs`.

**Cost.** Another user who is meant to read such a file needs a `chmod`, also after `payments pack --out - > FILE`. If the file is another user's, its mode cannot be changed,
and the command only warns. A pipe's reader, such as `tee`, must protect its own files.
