# One bad bit in the leader's circuit refused every valid batch of a queue

## How it showed

A bit flipped in the leader's copy of a circuit's chain id. Every valid batch of that queue got 422, "the batch is for
another circuit", which clients take as final. The status showed no problem, and the leader stayed.

## Cause

Outcomes were confirmed in a new process, but refusals were not.

## Fix

Before the circuit's refusal is sent, a new process gives its own splitter the same bytes, in the same pieces. If that
takes them, the client gets 503 and the leader restarts. If it gives no answer, the client gets 503.

## Test

`a_bad_bit_in_the_leaders_circuit_is_not_blamed_on_a_batch`, end to end.

## Cost

Each refused upload starts a process, which opens the circuit. Two run at once for each set of keys, and the others
wait, holding their room. Uploads that are taken cost nothing more.
