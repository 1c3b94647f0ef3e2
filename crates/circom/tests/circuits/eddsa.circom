pragma circom 2.1.0;
include "circomlib/circuits/eddsaposeidon.circom";

// Adds up signed amounts. The state is the signer's key and the total.
template Step() {
    signal input step_in[3];
    signal input enabled;
    signal input amount;
    signal input R8[2];
    signal input S;
    signal output step_out[3];
    EdDSAPoseidonVerifier()(enabled, step_in[0], step_in[1], S, R8[0], R8[1], amount);
    step_out <== [step_in[0], step_in[1], step_in[2] + enabled * amount];
}

component main {public [step_in]} = Step();
