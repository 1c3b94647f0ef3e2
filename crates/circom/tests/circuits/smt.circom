pragma circom 2.1.0;
include "circomlib/circuits/smt/smtprocessor.circom";

// Inserts, updates or deletes one key of a sparse Merkle tree. The state is the root.
template Step(levels) {
    signal input step_in[1];
    signal input siblings[levels], oldKey, oldValue, isOld0, newKey, newValue, fnc[2];
    signal output step_out[1];
    step_out[0] <== SMTProcessor(levels)(step_in[0], siblings, oldKey, oldValue, isOld0, newKey, newValue, fnc);
}

component main {public [step_in]} = Step(10);
