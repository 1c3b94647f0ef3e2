pragma circom 2.1.0;
pragma custom_templates;

// The R1CS says nothing of what this gate computes.
template custom Square() {
    signal input x;
    signal output y;
    y <-- x * x;
}

template Main() {
    signal input x;
    signal output y <== Square()(x);
}

component main = Main();
