pragma circom 2.1.0;
include "circomlib/circuits/aliascheck.circom";

// Joins two halves of 127 bits, and adds the lowest bit to the state. Some sums have two sets of bits.
template Step() {
    signal input step_in[1];
    signal input low, high;
    signal output step_out[1];

    signal bits[254];
    var sum = 0;
    for (var i = 0; i < 254; i++) {
        bits[i] <-- i < 127 ? (low >> i) & 1 : (high >> (i - 127)) & 1;
        bits[i] * (bits[i] - 1) === 0;
        sum += bits[i] * 2 ** i;
    }
    sum === low + high * 2 ** 127;
    step_out[0] <== step_in[0] + bits[0];
}

component main {public [step_in]} = Step();
