pragma circom 2.1.0;
include "circomlib/circuits/bitify.circom";
include "circomlib/circuits/eddsaposeidon.circom";
include "circomlib/circuits/poseidon.circom";
include "circomlib/circuits/smt/smtprocessor.circom";

// An account, as the tree holds it.
template Leaf() {
    signal input key[2], balance, nonce;
    signal output out <== Poseidon(4)([key[0], key[1], balance, nonce]);
}

// The root after one leaf has changed.
template Update(levels) {
    signal input root, siblings[levels], index, before, after;
    signal output out <== SMTProcessor(levels)(root, siblings, index, before, 0, index, after, [0, 1]);
}

// One signed transfer. The state is the root of the accounts' tree, and a hash of all transfers so far.
template Transfer(levels) {
    signal input step_in[2];
    signal input from, to, amount, R8[2], S;
    signal input fromKey[2], fromBalance, fromNonce, fromSiblings[levels];
    signal input toKey[2], toBalance, toNonce, toSiblings[levels];
    signal output step_out[2];

    signal message <== Poseidon(4)([from, to, amount, fromNonce]);
    EdDSAPoseidonVerifier()(1, fromKey[0], fromKey[1], S, R8[0], R8[1], message);

    _ <== Num2Bits(64)(amount);
    _ <== Num2Bits(64)(fromBalance - amount);
    _ <== Num2Bits(64)(toBalance + amount);

    signal sender <== Leaf()(fromKey, fromBalance, fromNonce);
    signal debited <== Leaf()(fromKey, fromBalance - amount, fromNonce + 1);
    signal rootBetween <== Update(levels)(step_in[0], fromSiblings, from, sender, debited);

    signal receiver <== Leaf()(toKey, toBalance, toNonce);
    signal credited <== Leaf()(toKey, toBalance + amount, toNonce);
    step_out[0] <== Update(levels)(rootBetween, toSiblings, to, receiver, credited);
    step_out[1] <== Poseidon(2)([step_in[1], message]);
}

component main {public [step_in]} = Transfer(24);
