//! Runs the circom compiler and snarkjs, from npm.
#![allow(dead_code, reason = "each test uses some of it")]

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Compiles a circuit in `tests/circuits` into `dir`, and returns the path of its `.r1cs`.
pub fn compile(name: &str, prime: &str, optimisation: &str, dir: &Path) -> PathBuf {
    compile_file(&format!("crates/circom/tests/circuits/{name}.circom"), prime, optimisation, dir);
    dir.join(format!("{name}.r1cs"))
}

/// [`compile`], for a circuit with each of these changes made to its source.
pub fn compile_changed(name: &str, changes: &[(&str, &str)], dir: &Path) -> PathBuf {
    let source = std::fs::read_to_string(format!("{REPOSITORY}/crates/circom/tests/circuits/{name}.circom")).unwrap();
    let changed = dir.join(format!("{name}.circom"));
    std::fs::write(&changed, changes.iter().fold(source, |source, (from, to)| source.replace(from, to))).unwrap();
    compile_file(changed.to_str().unwrap(), "bn128", "--O1", dir);
    changed.with_extension("r1cs")
}

pub fn compile_file(source: &str, prime: &str, optimisation: &str, dir: &Path) {
    let options = ["--r1cs", "--wasm", "--sym", optimisation, "--prime", prime, "-l", "tests/js/node_modules"];
    node(&[&["tests/js/node_modules/circom2/cli.js", source, "-o", dir.to_str().unwrap()], &options[..]].concat());
}

/// Has snarkjs compute a witness from some JSON inputs, into the file `name` beside the `.r1cs`.
pub fn witness(r1cs: &Path, inputs: &str, name: &str) -> PathBuf {
    let stem = r1cs.file_stem().unwrap().to_str().unwrap();
    let files = [&format!("{stem}_js/{stem}.wasm"), &format!("{name}.json"), name].map(|f| r1cs.with_file_name(f));
    std::fs::write(&files[1], inputs).unwrap();
    let [wasm, json, wtns] = files.each_ref().map(|file| file.to_str().unwrap());
    node(&["tests/js/node_modules/snarkjs/build/cli.cjs", "wtns", "calculate", wasm, json, wtns]);
    wtns.into()
}

/// A circuit of tests/js/real-circuits.js, which says what files are beside its `.r1cs`. They are made only once.
pub fn published(name: &str) -> PathBuf {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("circuits");
    std::fs::create_dir_all(&dir).unwrap();
    let lock = File::create(dir.join(format!("{name}.lock"))).unwrap();
    lock.lock().unwrap();
    node(&["tests/js/real-circuits.js", name, dir.to_str().unwrap()]);
    dir.join(format!("{name}.r1cs"))
}

/// Runs node in the repository's root, and returns what it printed.
pub fn node(arguments: &[&str]) -> Vec<u8> {
    let output = Command::new("node").current_dir(REPOSITORY).args(arguments).output();
    let output = output.expect("node is missing; run `cargo xtask tools`");
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{errors}\nif a package is missing, run `cargo xtask tools`");
    output.stdout
}
