# One state machine says whose fault a crash is

*2027-01-08.*

**Each slice has one state, its `Finding`, which one function works out from the evidence. Only `Invalid` and `Poisoned` fail a batch.**
The enum and its diagram are in `crates/scheduler/src/rounds/findings.rs`, and `inquiry.rs` acts on them. The rules are still [those of the leader's check](checks.md).

## The problem

[Over twenty bugs](causes/whose-crash.md) came of this question, and the states had no names. Five functions each matched a crashed check
against conditions of their own. The evidence lay in three fields of the batch, and among the timers of the long tries.
The main loop applied three of the rules in turn, and the planner put together the list of barred workers.

## The options

Only the last was built.

| Option | Trouble |
|---|---|
| Store the state, and change it at each event | Evidence comes in any order: two workers may confirm a crash before the check ends. A builder can be outvoted, and a lone worker replaced. So the evidence must be kept anyway, and a stored state could disagree with it. |
| Move the check's two runs and its control into the scheduler too | The scheduler would have to know of executors, proven bodies and examples, and would still act on only three answers: passed, failed and crashed. |
| Take in the crashes of an upload's split too | No worker has a part in those, and the client gets a refusal, which a retry can undo. They stay in the coordinator's `splitters.rs`. |
| **Keep the evidence in one `Inquiry`, and work the state out** | Chosen. The change saves no lines. A unit test can now try every mix of three workers' words. |

`tries.rs` keeps the timers, and the coordinator's `check.rs` runs the checks. Neither decides that a batch fails.

To show that no rule changed, we ran `tutti-simulator replay SEED --mayhem --crashing-checks` for seeds 0 to 999, before and after.
All 1,000 traces were the same, and 494 of them have a crash. Leave out a trace's first line when you compare, since it holds an address in memory.

## Two waits that must stay

A failure cannot be taken back, and no fault of a machine may fail a batch. In each of these [limits](../docs/known-issues.md#limits-that-no-system-can-avoid),
a poisoned batch and a valid one give the leader the same evidence. So any rule that ended the wait would fail the valid batch too.

**Only one worker of several is alive.** The slice stays in `AwaitsSecond`. Two tests share their first 1,000 s, event for event.
In `a_worker_that_comes_back_soon_confirms_a_crash` a second worker then crashes too, and the batch fails. In
`one_workers_crash_does_not_confirm_a_check_in_a_cluster_of_more` the second worker proves the batch.
An expected failure once demanded a failure before the second worker came. No scheduler can pass that and the second test, so the demand was deleted.

A standby's check cannot stand in for the second worker. A standby has the leader's `--check-time` and `--check-memory`, so a valid witness that is only slow or large crashes in both checks.
One faulty worker would then fail a valid batch. A standby that tried with a worker's limits would be a second worker, and an operator can start one on that machine.

**Every slice crashes, and `Circuit::example` fails.** The slice stays in `Checking`, since no control passes. An example that returns an error
might seem to show that the machine is sound. But that error comes before any of the witness's code has run, so a release that crashes on every input
returns the same error. More workers add nothing, since all run that release.
`a_valid_batch_waits_while_every_node_crashes_and_no_example_can_be_made` is that case: its batch is proven once the nodes are mended.
Its twin with a poisoned batch is `a_batch_that_aborts_on_every_slice_waits_for_its_cancel_if_no_example_can_be_made`.

In both cases the batch is saved, and the status names the ways out.
