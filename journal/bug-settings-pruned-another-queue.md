# `tutti queue set` pruned a queue's proofs by the coordinators' setting

**How it showed.** The settings had `keep-outcomes = 2` at their top, and a queue had its own 1,000. `queue set NAME --cadence 120` left it with two.

**Cause.** A setting reaches every command that has its flag. To a coordinator this one is a default, and to `queue set` and `queue add` it replaces the queue's own.
So it was with `cadence`, `deadline` and `backlog-max`.

**Fix.** Those two commands take these four flags only from the command line, or from `[queue]` and its tables.

**Test.** `the_coordinators_defaults_do_not_replace_a_queues_own_settings`, in `crates/tutti/src/commands/mod.rs`.

**Cost.** A script that gave them to `tutti queue` as `TUTTI_` variables must use flags.

**Found by** a tester of the operator's tools.
