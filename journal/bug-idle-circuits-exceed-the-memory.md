# A worker with several circuits can pass its `--memory`

**This is open.**

**How it showed.** With the portable kernels, the case of `crates/prover/tests/memory.rs` that has three circuits in one budget is
about 1% over it.

**Cause.** Not the kernels. `Prover::runs_max` counts the runs that fit in the whole budget, though the templates and layouts of
other circuits stay loaded, at about 66 bytes a row. The portable kernels need less scratch, so one more run seems to fit, and nothing is
left to hide the error. With six idle circuits every backend is far over.

**Tried.** Giving the heap's free pages back when a run of another size begins saved 0.4 MiB, which is not the cause.

**Fix, still to make.** Have the budget unload the layouts of circuits that have no run, once every cache has gone, or count them in `runs_max`.

**Test.** `runs_beside_idle_circuits_keep_to_the_budget`, which is expected to fail.
