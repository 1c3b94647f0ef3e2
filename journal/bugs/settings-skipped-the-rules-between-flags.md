# Flags from the settings' file skipped the rules between flags

**How it showed.** The file could have `part` with no `ceremony`, or `fill-time` with no `left-over`, or both `to` and `back`, and the command ran.
And `--fill-time` was refused for want of a `--left-over` that the file had.

**Cause.** The file's values reach clap as defaults, which neither require, conflict with nor satisfy another flag. [Only `audit`](audit-vouched-for-an-unasked-contract.md) checked for itself.

**Fix.** `settings.rs` first parses a command line on which the file's flags are spelt out, and that decides. The check in `audit` is gone.

**Test.** `the_files_flags_require_and_conflict_as_those_on_a_command_line_do`, in `crates/tutti/src/commands/mod.rs`.

**Cost.** **Breaking:** a file is refused where the same variables of the environment were, as for `rpc` with no `--contract`, or for `tutti size` with both `workers` and `deadline` at the top.

**Found by** reading the code.
