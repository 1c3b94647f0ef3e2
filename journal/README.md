# The journal

One file for each decision: the problem, the options with their numbers, the choice, and what we got wrong.
[The glossary](../docs/glossary.md) has the project's words. A few more recur here:

- *The real batch* is the job that Tutti was designed for: 40,000 payments, in a circuit of 2^30 rows, to be proven within 60 s.
- An *aim* or *target* is a figure that we set ourselves before the work. Each page says whether it was met.
- `a6db99d` is the commit that many figures are compared with. It gave each machine one large slice, under an earlier scheduler.
- A *guest* is a virtual machine, and a host's *load* is its load average. A *crawling* worker has been slowed on purpose.
- A note marked **History** says that a page's design has since been replaced. Such a page keeps the words of its time.

| | |
|---|---|
| **Figures** | [the latest](headline.md), and what is still missed · [those of the first version](results.md) · [fleets of 64 to 512 machines](fleets.md) · [80 to 128, on quiet hosts](quiet-fleets.md) · [the first real batch](real-batch.md) · [the baseline](baseline.md) |
| **The proof system** | [the verifier](verifier.md) · [the gate](gate.md) · [the curves](curves.md) · [Solidity](solidity.md) |
| **Keys** | [the ceremony](ceremony.md) · [its kernels](ceremony-kernels.md) · [a trial for 2^27 rows on 64 machines](ceremony-trial.md) · [mirrors](mirrors.md) · [changing them](changing-keys.md) |
| **Circuits** | [payments](payment-circuit.md) · [what a batch holds](batch-format.md) · [witnesses and packing](witness.md) · [taking a state back](undo.md) · [lowering circom](circom-lowering.md) · [splitting any circom circuit](splitting.md) |
| **Kernels** | [why our own](kernels.md) · [the MSM](msm.md) · [what a backend is](backend-trait.md) · [the portable one](fallback.md) · [lanes without IFMA](lanes.md) · [BLS12-381 in IFMA](wide-additions.md) · [the NTT](ntt.md) · [pointwise arithmetic](pointwise.md) |
| **A slice** | [the quotient](quotient.md) · [memory](slice-memory.md) · [speed](slice-speed.md) · [fewer operations](fewer-operations.md) |
| **Scheduling** | [balancing](balancing.md) · [the ends of rounds](round-ends.md) · [one large slice to a machine](large-slices.md) · [stragglers](stragglers.md) · [what each number earns](tuning.md) · [placing keys](placement.md) · [the byte budget](byte-budget.md) · [choosing the shape](shape.md) · [wrong replies](wrong-replies.md) · [who may fail a batch](checks.md) · [poisoned batches](poison.md) · [hung workers](hangs.md) · [1,000 workers on one host](thousand-workers.md) · [beyond one coordinator](beyond-one-coordinator.md) |
| **The ledger** | [where it lives](ledger.md) · [the guard](guard.md) · [five members](five-members.md) · [pruning](pruning.md) · [a ledger that goes back](rollback.md) · [a damaged copy](damaged-copies.md) · [failover](failover.md) · [what an acknowledgement means](acknowledgements.md) · [the chain, and cancelling](chain.md) |
| **Around it** | [how the program is built](release-build.md) · [links](links.md) · [credentials that can change](credentials.md) · [the client](client.md) · [the API's types, and a sequencer](api-types.md) · [the local cluster](local-cluster.md) · [what an operator sees](watching.md) · [a dashboard for a fleet](dashboard.md) · [deploying a fleet](deployment.md) · [two releases in one cluster](releases.md) |
| **Evidence** | [the simulator](simulator.md) · [the fault harness](fault-harness.md) · [an independent reading](review.md) · [a second one](second-reading.md) · [a new maintainer's](new-maintainer.md) |
