pragma circom 2.1.0;

template Step() {
    signal input step_in[2][3];
    signal output step_out[3][2];

    for (var row = 0; row < 2; row++) {
        for (var column = 0; column < 3; column++) {
            step_out[column][row] <== step_in[row][column] * step_in[row][column];
        }
    }
}

component main {public [step_in]} = Step();
