# `--out -` wrote a file named `-`

**How it showed.** `prove`, `generate` and `export-verifier` succeeded with `--out -`, and printed no result. It was in a file named `-`. So were the payments of `--left-over -`.

**Cause.** Only the packers' batch knew that name. The check of outputs took it for the standard output in every command, so that file had no protection either.

**Fix.** `-` is a stream wherever a result is written. `--left-over -` is refused, since the next packer must read that file.

**Test.** `a_dash_names_the_standard_output_and_never_a_file`, in `end_to_end/files.rs`.

**Cost.** A file of that name must be given as `./-`.
