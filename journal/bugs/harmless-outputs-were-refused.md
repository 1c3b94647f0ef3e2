# Harmless uses of the standard output were refused, and one lost its summary

**How it showed.** Three ways.

- `export-verifier --out /dev/stdout --settlement /dev/stdout | less` was refused. So was `--settlement /dev/stderr` with `2>&1`.
- `circom pack --out -` and `payments pack --out -` said that they would destroy JSON, if the folder had a file named `-`.
  `prove --out -` leaves one.
- With `--out /proc/self/fd/1 > batch`, or a link to `/dev/stdout`, `pack` printed its summary nowhere. With blobs it failed.

**Cause.** The rule that [only one output can go to the standard output](pack-appended-its-summary.md) applied to every command,
though only a packer's batch needs it to itself. [The check for JSON](a-batch-replaced-its-circuit.md) took `-` for a file's name.
And a link to a redirected standard output was taken for an ordinary file, which was replaced. The summary went to the old one.

**Fix.** Only the packers have that rule, and they do not look for JSON in the standard output. A link that leads there is the standard output.

**Test.** `both_contracts_can_go_to_the_standard_output`, `a_file_named_as_the_standard_output_does_not_stop_a_packer` and
`a_link_to_a_redirected_standard_output_does_not_lose_the_summary`, end to end.

**Cost.** None.

**Found by** testing the fix for a summary that was appended to its batch.
