pragma circom 2.1.0;

// Its step_in is private, and another input of the same length is public.
template Step() {
    signal input step_in[1];
    signal input fee[1];
    signal output step_out[1];
    fee[0] * (fee[0] - 1) === 0;
    step_out[0] <== step_in[0] - fee[0];
}

component main {public [fee]} = Step();
