pragma circom 2.2.0;

bus Before() { signal balance; signal count; }
bus After() { signal balance; signal count; }
bus FeesBefore() { signal paid; signal squares; }
bus FeesAfter() { signal paid; signal squares; }

// Each step takes a fee of 0 or 1, so the balance can never rise.
template Step() {
    input Before() step_in;
    input FeesBefore() batch_in;
    signal input fee;
    output After() step_out;
    output FeesAfter() batch_out;

    fee * (fee - 1) === 0;
    step_out.balance <== step_in.balance - fee;
    step_out.count <== step_in.count + 1;
    batch_out.paid <== batch_in.paid + fee;
    batch_out.squares <== batch_in.squares + fee * fee;
}

component main {public [step_in, batch_in]} = Step();
