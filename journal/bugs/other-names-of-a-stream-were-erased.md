# A redirected stream was still erased, under its other names

**How it showed.** Each of these succeeded.

- `payments pack --out /dev/fd/3 3>>FILE` erased what `FILE` had. So did `--out /proc/self/fd/3` or a link to it, for every command,
  and `--out /proc/self/fd/1` for all but the packers.
- With `--out /dev/stderr 2>FILE`, the command's own message wrote over the start of a contract or a receipt.
- `export-verifier --out /dev/stdout >>STATE` spoilt the state. With any other file, it made that private.
- `payments pack --out /dev/fd/3 --left-over /dev/fd/3 3>FILE` moved the state on, and `FILE` had no batch.

**Cause.** [The last fix](redirected-output-was-erased.md) knew a stream by three names, and missed the payments' packer, which writes its own files.
It kept only the standard output from writing over a result. And no stream was compared with the files that must be kept.

**Fix.** A stream is any name that leads to a descriptor in `/proc`. The packers write to every stream as to a pipe. If the standard output or error goes to
the same file, the result is written through that. The file behind a stream gets the checks of any other output.

**Test.** `a_redirected_stream_keeps_what_it_had_by_any_of_its_names` and `a_redirected_stream_spoils_no_state_and_no_other_output`, in `end_to_end/files.rs`.

**Cost.** A packer that fails leaves an unsealed batch in such a stream, and does not sync a file behind it. That is as with the standard output.

**Found by** testing the fix for a redirected standard output.
