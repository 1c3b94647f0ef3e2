# A batch that crashed on every slice waited for ever, under a leader that had proven nothing

## How it showed

As the first batch of a new leader, it held its queue until an operator cancelled it, or a client sent a valid batch.

## Cause

A crash fails a batch only if a control passes the same check. The controls were the last proven batch and this one's other slices.

## Fix

Every circuit must make something up to compare with: `Circuit::example`. With no other control, an executor makes it, and the suspect's slice of it is checked. Payments
make a full batch between made-up accounts, so it runs the same code as a real one, and as much. The random circuits and the example in Rust have one too.

| Other control | Trouble |
|---|---|
| an empty input, which a sound circuit refuses | it runs none of the witness's code, so a release that crashes on every real input would pass, and fail valid batches |
| the last proven batch, kept on disk | a new cluster has none, and a witness would outlive its batch |

At first the example was optional, and had to be a valid batch. Circom's circuits had none, since finding a witness of any `.r1cs` is as hard as the
statement itself. But a control need not be valid. It must show that the code runs on this machine, and a circom slice's plan runs to its end on any hints.
So its example is two *dummy inputs*, whose hints are made up as the plan asks for them. One has small values, and meets zero divisors. The other has values
of full size, and is the most work. Each is solved, and every gate is evaluated, within the limits of a check. An idle slice would not do: it has no plan, and runs no code.

With no control, a bad batch and a broken release give the very same evidence. So `example` has no default, and a batch still waits if its example crashes too.
Like any control, it cannot vouch for code that only some real inputs reach.

## Limit

If `Circuit::example` fails, such a batch waits as before, until a valid one is proven or an operator cancels it. To fail it after a time would fail valid batches under a broken
release, for good, since the leader sees the same in both cases. The other controls are in the table above.
`a_batch_that_aborts_on_every_slice_waits_for_its_cancel_if_no_example_can_be_made`, in `end_to_end/poison.rs`, shows that wait.

## Test

`a_batch_that_aborts_on_every_slice_fails_with_none_behind_it`, in `end_to_end/poison.rs`, and
`a_valid_batch_waits_while_every_node_crashes_on_every_input`, in `end_to_end/checks.rs`.
For circom, `a_batch_that_aborts_on_every_slice_fails_though_its_circuit_knows_no_valid_batch` and
`a_valid_circom_batch_waits_while_every_node_crashes_on_every_input`. The tests of circomlib's circuits run every slice's dummy inputs.

## Cost

The leader makes a whole batch up at each attempt of such a check, at a low priority. For 40,000 payments that took 3 to 5 s on four
threads of a crowded machine, and under 250 MB. A circuit in Rust has one more method to write.
