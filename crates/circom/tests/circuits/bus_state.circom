pragma circom 2.2.0;

// The fields are not in the order of their names.
bus Point() {
    signal y;
    signal x[2];
}

// A step whose state, accumulators and constants are all buses.
template Step() {
    input Point() step_in[2];
    input Point() batch_in;
    input Point() batch_constants;
    output Point() step_out[2];
    output Point() batch_out;
    signal input factor;

    for (var k = 0; k < 2; k++) {
        step_out[k].y <== step_in[k].y * factor;
        step_out[k].x <== step_in[k].x;
        batch_out.x[k] <== batch_in.x[k] + batch_constants.x[k];
    }
    batch_out.y <== batch_in.y + batch_constants.y;
}

component main {public [step_in, batch_in, batch_constants]} = Step();
