# `pack` wrote over its own state, and two packs at once lost one

**How it showed.** `payments pack --unchecked --out STATE` destroyed the state, and a checked one exited with 0 and left no batch. A
state that was a symbolic link was replaced by a file, so the real one stayed old. Two packs that overlapped both started from
the same state and both succeeded, and the state kept only one's payments.

**Cause.** No command compared its outputs with its inputs, the state's name was replaced and not what it led to, and nothing locked it.

**Fix.** `outputs.rs` refuses, before anything is changed, an output that is an input, another output, a state, an embedded ledger, a backup,
a private key, a certificate, the file `token`, the list of tokens, or a set of keys' manifest or verifying key. `pack`, `generate`, `circom pack`, `prove` and `export-verifier` use it, and
all replace their outputs in one step. `pack` also puts no batch in place of JSON, and left-over payments only in place of payments.
A link is followed, a state keeps its mode, and a device is written to and not replaced.
`StateFile` locks `STATE.lock`: `pack`, `generate` and `rebuild` wait for it, and `rewind` refuses, since the batch that it waited for would
change what it undoes.

**Test.** `no_output_replaces_an_input_a_state_or_a_key`, `no_output_replaces_a_ledger_or_its_backup`,
`a_link_to_a_state_stays_a_link_and_a_socket_is_not_replaced` and
`packs_of_one_state_take_turns_and_no_rewind_comes_between`, end to end.

**Cost.** An empty file beside each state, and two syncs for each output. An output's folder must be writable.
