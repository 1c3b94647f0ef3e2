pragma circom 2.2.0;
include "circomlib/circuits/bitify.circom";

bus Spend() {
    signal amount;
    signal fee;
}

// Spends from a balance of 32 bits. Its witness calculator first spins for as long as it is told to.
template Step() {
    signal input step_in[1];
    input Spend() spends[2];
    signal input spin;
    signal output step_out[1];

    var turns = 0;
    while (turns < spin) turns++;
    signal spun <-- turns;
    spun === spin;

    step_out[0] <== step_in[0] - spends[0].amount - spends[0].fee - spends[1].amount - spends[1].fee;
    _ <== Num2Bits(32)(step_out[0]);
}

component main {public [step_in]} = Step();
