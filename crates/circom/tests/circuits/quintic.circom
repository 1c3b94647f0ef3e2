pragma circom 2.1.0;

// A chain of fifth powers that counts its links. It has the signals of poseidon.circom and as many rows, but
// suits any field.
template Step() {
    signal input step_in[2];
    signal input value;
    signal output step_out[2];

    var rounds = 156;
    signal state[rounds + 1], base[rounds], square[rounds], fourth[rounds];
    state[0] <== step_in[0];
    for (var k = 0; k < rounds; k++) {
        base[k] <== state[k] + value + k;
        square[k] <== base[k] * base[k];
        fourth[k] <== square[k] * square[k];
        state[k + 1] <== fourth[k] * base[k];
    }
    step_out[0] <== state[rounds];
    step_out[1] <== step_in[1] + 1;
}

component main {public [step_in]} = Step();
