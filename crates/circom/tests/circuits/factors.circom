pragma circom 2.1.0;
include "circomlib/circuits/bitify.circom";
include "circomlib/circuits/comparators.circom";

// Shows two factors of a number, and says whether they are equal.
template Factors() {
    signal input product;
    signal input factors[2];
    signal output isSquare;
    factors[0] * factors[1] === product;
    for (var i = 0; i < 2; i++) _ <== Num2Bits(100)(factors[i] - 2);
    isSquare <== IsEqual()(factors);
}

component main {public [product]} = Factors();
