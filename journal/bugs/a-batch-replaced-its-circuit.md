# A batch was written over its circuit

**How it showed.** `tutti circom pack --out multiply.r1cs` succeeded, and the circuit was gone. `tutti generate --out accounts.json`
did the same to a genesis.

**Cause.** [The check of outputs](pack-destroyed-its-state.md) knew a command's own inputs, and a list of kinds of file. `circom pack`
reads its circuit from the keys, and the list had none of circom's files. Only `payments pack` refused to replace JSON.

**Fix.** The list has circuits, witness calculators, witnesses, powers of tau and snarkjs's keys by their first bytes, `.circom` and `.sym`
by their endings, and the objects of a key store. `circom pack`, and `generate` for payments, put no batch in place of JSON.
`generate` for another circuit still may, since that circuit's batches may be JSON.

**Test.** `no_output_replaces_a_circuit_and_no_batch_replaces_json`, end to end.

**Cost.** To reuse such a name, delete the file first.
