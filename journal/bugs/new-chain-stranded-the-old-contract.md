# A change of curve stranded the old contract's last proofs

## Who found it
An independent test of the clients.

## How it showed
After the first proof on the new curve, the old contract's settler withdrew its sound batches, and never settled them, even with `--hold-after`.

## Cause
The route was traced back from the queue's last proof, whatever chain that was on. A change of the chain id has the same effect.

## Fix
The trace passes over proofs of another length, which are on another curve. A new chain on the same curve looks like a rewind behind the contract. So there the settler asks for `--hold-after`, and traces from that batch.

## Cost
None.

## Test
`old_contract_after_a_new_chain` in `settler/tests/chain/stalls.rs`.
