pragma circom 2.1.0;

// A step with the names that Sonobe uses.
template Step() {
    signal input ivc_input[1];
    signal input external_inputs[2];
    signal output ivc_output[1];
    ivc_output[0] <== ivc_input[0] * external_inputs[0] + external_inputs[1];
}

component main {public [ivc_input]} = Step();
