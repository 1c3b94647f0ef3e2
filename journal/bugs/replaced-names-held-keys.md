# Names that had been replaced counted as holders of keys

**How it showed.** A fleet of 16 had met 100 short-lived names. Each key then had two live copies of eight, and the status was ready.

**Cause.** Every worker that had been heard from in the last two minutes was expected back, with its keys.

**Fix.** Only as many are expected back as the fleet lacks of `--workers`, the last heard first. By that rule alone, each restart in a fleet that is
larger than `--workers` would copy keys. So one absent worker is always allowed for every eight that are staying, which leaves seven live copies of eight on average.

**Test.** `names_that_have_been_replaced_do_not_count_as_holders` and `no_key_is_copied_for_workers_that_may_only_be_restarting`, in `crates/scheduler/tests/churn.rs`.
