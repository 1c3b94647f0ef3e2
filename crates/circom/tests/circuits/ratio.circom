pragma circom 2.1.0;
include "circomlib/circuits/comparators.circom";

// Adds a ratio to a total, and 1 more if `a` is zero. The constraints leave 0/0 open, and the wasm makes it 7.
// At 1/0 the wasm traps.
template Step() {
    signal input step_in[1];
    signal input a, b;
    signal output step_out[1];

    signal ratio <-- b != 0 ? a / b : 7 \ (1 - a);
    ratio * b === a;
    signal isZero <== IsZero()(a);
    step_out[0] <== step_in[0] + ratio + isZero;
}

component main {public [step_in]} = Step();
