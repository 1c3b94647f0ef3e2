pragma circom 2.1.0;
include "circomlib/circuits/bitify.circom";
include "circomlib/circuits/sha256/sha256.circom";

// Hashes the last digest, held in two halves of 128 bits, with eight more bytes.
template Step() {
    signal input step_in[2];
    signal input data[8];
    signal output step_out[2];

    component hash = Sha256(320);
    component halves[2], bytes[8], digest[2];
    for (var i = 0; i < 2; i++) {
        halves[i] = Num2Bits(128);
        halves[i].in <== step_in[i];
        for (var j = 0; j < 128; j++) hash.in[128 * i + j] <== halves[i].out[127 - j];
    }
    for (var i = 0; i < 8; i++) {
        bytes[i] = Num2Bits(8);
        bytes[i].in <== data[i];
        for (var j = 0; j < 8; j++) hash.in[256 + 8 * i + j] <== bytes[i].out[7 - j];
    }
    for (var i = 0; i < 2; i++) {
        digest[i] = Bits2Num(128);
        for (var j = 0; j < 128; j++) digest[i].in[127 - j] <== hash.out[128 * i + j];
        step_out[i] <== digest[i].out;
    }
}

component main {public [step_in]} = Step();
