// The example at the top of src/lib.rs. multiply.r1cs is `circom multiply.circom --prime bn128 --r1cs`, and multiply.wtns is its
// witness for {"a": 6, "b": 7}.
pragma circom 2.1.0;

template Multiply() {
    signal input a, b;
    signal output product <== a * b;
}

component main = Multiply();
