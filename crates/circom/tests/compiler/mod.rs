//! Runs the circom compiler, from npm, on a circuit in `tests/circuits`.

use std::path::{Path, PathBuf};
use std::process::Command;

/// Compiles `name` into `dir`, and returns the path of its `.r1cs`.
pub fn compile(name: &str, prime: &str, optimisation: &str, dir: &Path) -> PathBuf {
    let source = format!("crates/circom/tests/circuits/{name}.circom");
    let options = ["--r1cs", "--wasm", optimisation, "--prime", prime, "-l", "tests/js/node_modules"];
    node(&[&["tests/js/node_modules/circom2/cli.js", &source, "-o", dir.to_str().unwrap()], &options[..]].concat());
    dir.join(format!("{name}.r1cs"))
}

/// Runs node in the repository's root, and returns what it printed.
pub fn node(arguments: &[&str]) -> Vec<u8> {
    let output =
        Command::new("node").current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).args(arguments).output();
    let output = output.expect("node is missing; run `cargo xtask tools`");
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{errors}\nif a package is missing, run `cargo xtask tools`");
    output.stdout
}
