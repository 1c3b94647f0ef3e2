# The settings' file beat `--dir`

**How it showed.** With `TUTTI_CONFIG` set as the documents advise, `tutti submit --dir sandbox --rewind` rewound the real cluster's
chain, and `tutti revoke --dir sandbox` revoked its worker. `ledger restore --data-dir` went to the file's `members`, and `TUTTI_TOKEN`
beat `--token-file`. The nodes of `tutti up` dialled the real ledger, and it never became ready.

**Cause.** Each flag was ranked only against itself. Between alternatives the command had a fixed preference, and did not
know where either came from. And the nodes of `up` inherited its environment.

**Fix.** `settings.rs` finds each flag's source first: the command line, the environment, or a table of the file, the innermost
being the strongest. A flag is not taken from the settings if a stronger source gives an alternative, or a flag that it is
declared to conflict with. The nodes of `up` start without their flags' variables, and with `--config=/dev/null`, which is in the
argv that restarts them by hand too.

A first fix missed two cases. `export-verifier --queue inkwell` took the fleet's `keys`, and wrote the contract for another queue's key;
`generate`, `pack` and `audit` went the same way. And `bench --curve bls12-381`, or `--threads 1`, sent its batches to the fleet.

**Test.** `a_flag_overrides_its_alternatives_from_a_weaker_source` and
`any_flag_that_describes_a_local_cluster_keeps_the_benchmark_off_the_fleet`, on the real commands' flags, and
`a_local_cluster_and_the_commands_that_name_it_ignore_a_fleets_settings`, end to end.

**Cost.** `TUTTI_*` variables and `TUTTI_CONFIG` no longer reach the nodes of `tutti up`: use `--coordinator-flag` and `--worker-flag`.
`TUTTI_KERNELS` is no flag, and still does. `tutti bench --dir` starts its own cluster even if the settings have a `url`.
With `--queue`, a queue's keys that are not under `--dir` must be given as `--keys`, or in a source as strong,
unless [the settings have a `url` to ask](queue-flag-dropped-the-fleets-settings.md).
