# One bad bit in the leader's circuit refused every valid batch of a queue

## How it showed

A bit flipped in the leader's copy of a circuit's chain id. Every valid batch of that queue got 422, "the batch is for
another circuit", which clients take as final. The status showed no problem, and the leader stayed.

## Cause

Outcomes were confirmed in a new process, but refusals were not.

## Fix

Before the circuit's refusal is sent, a new process splits the upload again. If that takes it, the batch is saved. If it gives no answer, the
client gets 503. A new process would share a bad bit in the leader's recipe for the circuit, so the leader checks that first, and restarts if it has changed.

## Test

`a_bad_bit_in_the_leaders_circuit_is_not_blamed_on_a_batch` and `a_bad_bit_in_an_idle_executors_circuit_is_not_blamed_on_a_batch`, end to end.

## Cost

Each refused upload starts a process, which opens the circuit. Only a few run at once for each queue, and the others
wait, holding their room. Uploads that are taken cost nothing more.
