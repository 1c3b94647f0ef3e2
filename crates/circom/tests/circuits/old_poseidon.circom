pragma circom 2.1.0;
include "circomlib/circuits/poseidon_old.circom";

// The same hash with no sparse matrices, as older releases of circomlib have it.
component main = Poseidon(2);
