pragma circom 2.1.0;

// Shows a square root of its state, and passes the state on as it is.
template Step() {
    signal input step_in[1];
    signal input root;
    signal output step_out[1];
    root * root === step_in[0];
    signal same <== step_in[0];
    step_out[0] <== same;
}

component main {public [step_in]} = Step();
