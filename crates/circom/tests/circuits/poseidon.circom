pragma circom 2.1.0;
include "circomlib/circuits/poseidon.circom";

// A hash chain that counts its links.
template Step() {
    signal input step_in[2];
    signal input value;
    signal output step_out[2];
    step_out[0] <== Poseidon(2)([step_in[0], value]);
    step_out[1] <== step_in[1] + 1;
}

component main {public [step_in]} = Step();
