//! What `tutti size` and `tutti setup` make of a step's size, and of the machine that they run on.

use std::process::Command;

use crate::circom::compiler;
use crate::support::*;

#[test]
fn a_few_steps_on_many_workers_get_slices_in_which_the_workers_run_them() {
    const BY_WORKERS: &str = "the workers compute the witness";
    let dir = Folder::new();
    compiler::compile("smt", "bn128", "--O1", dir.path());
    let size = |flags: &str| {
        succeeds(&mut tutti(
            dir.path(),
            &format!("size --circuit smt.r1cs --steps 2 --workers 64 --row-time 5 {flags}"),
        ))
    };
    let picked = size("");
    assert!(picked.contains(BY_WORKERS), "{picked}");

    let thin = size("--rows-log2 10");
    let (_, advice) = thin.split_once("too large for these slices; with ").expect(&thin);
    assert!(size(advice.split_once(" one fits").unwrap().0).contains(BY_WORKERS), "{thin}");
}

/// That memory is too little to time all of a worker's threads.
#[test]
fn size_times_no_more_threads_than_this_machine_has_cores() {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap().trim();
    let mut size = Command::new("taskset");
    size.args(["-c", allowed.rsplit([',', '-']).next().unwrap(), env!("CARGO_BIN_EXE_tutti"), "size"]);
    let flags = "--circuit random-plain --rows 100000 --curve bn254 --workers 1 --threads 64 --worker-memory 1600";
    let said = succeeds(size.args(flags.split(' ')));
    assert!(said.contains("has only 1 core") && said.contains("This machine has --row-time"), "{said}");
}
