pragma circom 2.1.0;

// Its step_in is not public.
template Step() {
    signal input step_in[1];
    signal output step_out[1];
    step_out[0] <== step_in[0] * step_in[0];
}

component main = Step();
