//! Runs every crate's tests, as `cargo test` would, but keeps a large machine busy.
//!
//! `cargo test` runs one test program at a time, and most of ours soon wait for one long test on one core. So the crates
//! whose tests only compute run side by side. The others start daemons that have real timeouts, and get the machine to
//! themselves.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

use crate::{dist, next_release};

/// The folders of the crates whose tests only compute, the slowest first.
const ONLY_COMPUTE: [&str; 10] = [
    "simulator",
    "kernels",
    "prover",
    "solidity",
    "payments",
    "ceremony",
    "circom",
    "scheduler",
    "circuit",
    "verifier",
];
/// One more crate runs beside the others for each this many cores.
const CORES_PER_CRATE: usize = 4;

const KERNEL_ASSERTIONS: &str = "profile.release.package.tutti-kernels.debug-assertions=true";

/// One crate's test programs.
struct Crate {
    folder: PathBuf,
    programs: Vec<PathBuf>,
}

/// Runs all the tests, even after one has failed. It builds the made-up next release meanwhile, and returns its path.
pub fn run(sh: &Shell) -> Result<PathBuf> {
    let lanes = (thread::available_parallelism()?.get() / CORES_PER_CRATE).max(1);
    let (crates, checked_kernels) = both(sh, lanes, |sh| build(sh, &[]), build_checked_kernels);
    let place = |it: &Crate| ONLY_COMPUTE.iter().position(|name| it.folder.ends_with(name));
    let (mut computing, with_daemons): (Vec<_>, Vec<_>) = crates?.into_iter().partition(|it| place(it).is_some());
    computing.extend(checked_kernels?);
    computing.sort_by_key(place);

    let (mut failed, next_release) = both(sh, lanes, |sh| side_by_side(sh, &computing, lanes), next_release::build);
    failed.extend(side_by_side(sh, &with_daemons, 1));
    cmd!(sh, "cargo test --release --locked --no-fail-fast --doc").run()?;
    ensure!(failed.is_empty(), "these test programs failed, as their output above shows: {failed:#?}");
    next_release
}

/// The kernels' tests run twice: as they ship, and with the debug assertions that check each lazy reduction against its
/// bounds. That build has a folder of its own, since cargo locks the one that it builds in.
fn build_checked_kernels(sh: &Shell) -> Result<Vec<Crate>> {
    let target = format!("--target-dir={}", dist::target_dir(sh).join("checked-kernels").display());
    build(sh, &["--package=tutti-kernels", "--config", KERNEL_ASSERTIONS, &target])
}

fn build(sh: &Shell, args: &[&str]) -> Result<Vec<Crate>> {
    let mut programs: BTreeMap<PathBuf, Vec<PathBuf>> = BTreeMap::new();
    let cargo = cmd!(sh, "cargo test --release --locked --no-run --message-format=json-render-diagnostics {args...}");
    for line in cargo.read()?.lines() {
        let message: Value = serde_json::from_str(line)?;
        if message["profile"]["test"] == true
            && let Some(program) = message["executable"].as_str()
        {
            let manifest = Path::new(message["manifest_path"].as_str().context("a program has a manifest")?);
            programs.entry(manifest.with_file_name("")).or_default().push(program.into());
        }
    }
    ensure!(!programs.is_empty(), "cargo named no test program");
    Ok(programs.into_iter().map(|(folder, programs)| Crate { folder, programs }).collect())
}

/// Does two things at once, unless there is only one lane.
fn both<A, B: Send>(
    sh: &Shell,
    lanes: usize,
    first: impl FnOnce(&Shell) -> A,
    second: impl FnOnce(&Shell) -> B + Send,
) -> (A, B) {
    if lanes == 1 {
        return (first(sh), second(sh));
    }
    let other_shell = sh.clone();
    thread::scope(|scope| {
        let second = scope.spawn(move || second(&other_shell));
        (first(sh), second.join().expect("a chore returns its errors"))
    })
}

/// Tests up to `lanes` crates at once, and returns the programs that failed.
fn side_by_side(sh: &Shell, crates: &[Crate], lanes: usize) -> Vec<PathBuf> {
    let (waiting, failed) = (Mutex::new(crates.iter()), Mutex::new(Vec::new()));
    let take_next = || waiting.lock().expect("no lane panics").next();
    thread::scope(|scope| {
        for _ in 0..lanes {
            let (sh, failed) = (sh.clone(), &failed);
            scope.spawn(move || {
                while let Some(Crate { folder, programs }) = take_next() {
                    sh.change_dir(folder);
                    for program in programs.iter().filter(|program| !passes(&sh, program, lanes > 1)) {
                        failed.lock().expect("no lane panics").push(program.clone());
                    }
                }
            });
        }
    });
    failed.into_inner().expect("no lane panics")
}

/// Runs a test program. If others run beside it, its output is printed only once it has ended.
fn passes(sh: &Shell, program: &Path, is_beside_others: bool) -> bool {
    let began = Instant::now();
    let command = cmd!(sh, "{program}");
    if !is_beside_others {
        return command.run().is_ok();
    }
    let Ok(output) = command.ignore_status().output() else { return false };
    let heading = format!("$ {}  # {:.0?}, {}\n", program.display(), began.elapsed(), output.status);
    let _ = std::io::stdout().write_all(&[heading.as_bytes(), &output.stdout, &output.stderr].concat());
    output.status.success()
}
