# Setup put a plain circuit's wasm in the public key store

**Who found it.** An independent test of what proofs say.

**How it showed.** Setup was given only an `.r1cs`. The key store then had the wasm, with a private constant that was in no constraint.

**Cause.** Setup kept any wasm that it found, to spare `pack` a flag. No node needs it.

**Fix.** `setup` keeps it only with `--publish-wasm`, and `prove` never does. `up` still keeps it with the test keys that it makes in a trial's own folder. The keys of steps need their wasm, and setup now says that they hold it.

**Cost.** With new keys, `circom pack` needs `--wasm` for an `input.json`. Keys that hold a wasm already keep it.

**Test.** `setup_publishes_no_wasm_that_it_was_not_given`.
