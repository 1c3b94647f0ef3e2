pragma circom 2.1.0;

// Its two outputs are declared the wrong way round.
template Step() {
    signal input step_in[1];
    signal input batch_in[1];
    signal output batch_out[1];
    signal output step_out[1];
    step_out[0] <== step_in[0] * step_in[0];
    batch_out[0] <== batch_in[0] + step_in[0];
}

component main {public [step_in, batch_in]} = Step();
