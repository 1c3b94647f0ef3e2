pragma circom 2.0.0;

include "circomlib/circuits/babyjub.circom";
include "circomlib/circuits/mimc.circom";
include "circomlib/circuits/poseidon.circom";

// One of each kind of gadget whose constants are for BN254's field.
template Gadgets() {
    signal input x;
    signal input y;
    signal output hashes[2];

    component onCurve = BabyCheck();
    onCurve.x <== x;
    onCurve.y <== y;

    component mimc = MiMC7(3);
    mimc.x_in <== x;
    mimc.k <== y;
    hashes[0] <== mimc.out;

    component poseidon = Poseidon(1);
    poseidon.inputs[0] <== x;
    hashes[1] <== poseidon.out;
}

component main = Gadgets();
