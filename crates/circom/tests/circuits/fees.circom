pragma circom 2.1.0;

// Adds amounts to a total. Each batch has its own rate for the fees, and its own point at which to evaluate the amounts.
template Step() {
    signal input step_in[1];
    signal input batch_in[2];
    signal input batch_constants[2];
    signal input amount;
    signal output step_out[1];
    signal output batch_out[2];

    step_out[0] <== step_in[0] + amount;
    batch_out[0] <== batch_in[0] + batch_constants[0] * amount;
    batch_out[1] <== batch_in[1] * batch_constants[1] + amount;
}

component main {public [step_in, batch_in, batch_constants]} = Step();
