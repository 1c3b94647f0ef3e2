# A circom function that recursed 7,000 deep failed

**Who found it.** An independent test of the proofs.

**How it showed.** `circom pack` said "call stack exhausted" for an input whose witness circom's own calculator gives.

**Cause.** wasmtime allows 512 KiB of stack by default, and Node about 1 MiB.

**Fix.** The wasm gets 1.5 MiB. A call moves to a stack of its own if its thread has less than that left, so that an endless recursion still ends in a trap.

**Cost.** Up to 1 MiB more for each thread, if the circuit uses it. Workers of an earlier release still fail such a step.

**Test.** `a_circuit_that_recurses_deeply_is_packed`.
