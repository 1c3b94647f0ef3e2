# A worker with several circuits passed its `--memory`

**How it showed.** With the portable kernels, the case of `crates/prover/tests/memory.rs` that has three circuits in one budget was
about 1% over it.

**Cause.** Not the kernels. `Prover::runs_max` counted the runs that fit in the whole budget, though the templates and layouts of
other circuits stay loaded, at about 66 bytes a row. The portable kernels need less scratch, so one more run seemed to fit, and nothing was
left to hide the error. With six idle circuits every backend was far over.

**Fix.** Each prover tells the budget what it keeps while it is idle, and `runs_max` counts what the others leave. A worker counts
again as sets are opened and closed, and tells the leader. It refuses a set that would leave any without room for one run, and names the
`--memory` that it needs. Where each slice has a template of its own, those of waiting slices are dropped once the budget is exceeded,
as warm keys are.

Unloading the shared templates would not have done: a circuit holds a part of each itself. Giving the heap's free pages back saved only 0.4 MiB.

**Test.** `runs_beside_idle_circuits_keep_to_the_budget` and `an_idle_circuit_gives_up_the_templates_that_are_its_slices_own`.

**Cost.** A worker holds about one run fewer for every two other circuits of the same size. One with little memory may refuse a set
that it took before.
