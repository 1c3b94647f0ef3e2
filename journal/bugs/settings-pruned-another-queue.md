# `tutti queue set` pruned a queue's proofs by the coordinators' setting

**How it showed.** The settings had `keep-outcomes = 2` at their top, and a queue had its own 1,000. `queue set NAME --cadence 120` left it with two.

**Cause.** A setting reaches every command that has its flag. To a coordinator this one is a default, and to `queue set` and `queue add` it replaces the queue's own.
So it was with `cadence`, `deadline` and `backlog-max`.

**Fix.** Those two commands take these four flags only from the command line, or from `[queue]` and its tables.

At first such a variable, though ignored, still overrode `[queue]`. With `TUTTI_KEEP_OUTCOMES=2`, and 1,000 in that table, a new queue got neither, and was pruned by
the coordinators' 2. Now the variable does not count as a source.

**Test.** `the_coordinators_defaults_do_not_replace_a_queues_own_settings`, in `crates/tutti/src/commands/mod.rs`, and
`the_coordinators_variable_does_not_hide_a_setting_for_queues`, in `end_to_end/settings.rs`.

**Cost.** A script that gave them to `tutti queue` as `TUTTI_` variables must use flags.
