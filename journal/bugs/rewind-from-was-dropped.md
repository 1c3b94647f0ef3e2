# `submit` dropped `--rewind-from` beside an idempotency key

**Found by** a check of clients' records against the promises.

**How it showed.** The batch went with no rewind and no guard. So a valid one failed, and one with the wrong state was saved.

**Cause.** The flag required `--id`. Clap waives a requirement if a flag that conflicts with the required one is given, and the paths with no id read only `--rewind`.

**Fix.** Every path takes one `Rewind`, and the flag needs no id. `setup` and `bench` had the same hole, and now refuse those pairs of flags.

**Test.** `a_rewind_is_saved_only_if_the_chain_ends_where_its_client_says`, end to end. `no_flag_is_taken_without_the_flags_that_it_requires` tries every pair of every command's flags.

**Cost.** A script that gave such a pair now gets an error.
