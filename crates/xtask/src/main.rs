//! The project's chores. They need only a Rust toolchain on Debian, and install the rest.
//!
//! This crate knows nothing of Tutti's code: it runs other programs, and reads the imports.

mod choice;
mod debian;
mod deploy_test;
mod dist;
mod image;
mod known_issues;
mod ledger_mutants;
mod links;
mod lints;
mod mutants;
mod needs;
mod pages;
mod pool;
mod processes;
mod programs;
mod python;
mod release;
mod schedule;
mod settler;
mod steps;
mod suite;
mod test_lists;
mod tidy;
mod tools;
mod variant;
mod wallet;
mod watchdog;

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, bail};
use xshell::{Shell, cmd};

use crate::choice::Choice;
use crate::pool::Job;
use crate::programs::Programs;
use crate::steps::Steps;
use crate::tools::Tool;

const USAGE: &str = "\
usage: cargo xtask ci [--list] [--unfinished] [STEP...] [--skip STEP]...
                                 the lints and all the tests, or only the steps whose names contain a STEP, with what they need;
                                 --unfinished leaves out the steps that have passed since the last whole run began
       cargo xtask test [ARGS]   install what the tests need, then run them all; ARGS, such as -p CRATE, go to `cargo test`
       cargo xtask faults [ARGS] the fault harness's long run; ARGS go to harness/run.py
       cargo xtask known-issues [ARGS]
                                 show the open bugs on the real program; ARGS go to tests/known_issues/run.py
       cargo xtask mutants [ARGS]
                                 show that the fault harness notices missing defences; ARGS go to harness/mutants.py
       cargo xtask ledger-seeds FIRST..END
                                 simulate the ledger under faults, once for each seed; THREADS=N, and TRACE=1 shows each call
       cargo xtask ledger-mutants
                                 show that the ledger's simulation notices each missing rule
       cargo xtask settler-test  the settler's tests, between a cluster and a local Ethereum node
       cargo xtask wallet-test   the wallet's tests, on whole rollups
       cargo xtask rollup FOLDER run a chain, the contracts, a cluster, the sequencer and the settler in a new folder, until Ctrl-C
       cargo xtask emulated      the kernels' tests under qemu, on aarch64 and on an x86-64 with only AVX2
       cargo xtask soundness     install Coq, check the proof of soundness, and try it on verifiers that are not sound
       cargo xtask tools         only install what the tests need
       cargo xtask lint          `tidy`, rustfmt, clippy with and without the optional features, ruff, mypy, tsc and Biome
       cargo xtask tidy          check that modules do not import each other in a circle, that pages' commands are in sh blocks,
                                 that every file of tests runs, that the known issues name each expected failure,
                                 that the pages keep to their budgets and have no broken link, and that the mutants still fit the source
       cargo xtask deny [CHECKS] cargo-deny's checks: advisories, bans, licenses and sources [default: all]
       cargo xtask dist          build the release archive, the Debian packages and the wallet's package, in target/dist
       cargo xtask image         build the container image, in target/dist
       cargo xtask deploy-test [playbook | chart [--tutti PROGRAM] [--earlier-tutti PROGRAM] [STORY...]]
                                 run the Helm chart on a real Kubernetes, and the Ansible playbooks on test hosts";

fn main() -> Result<()> {
    shed_package_variables()?;
    let sh = Shell::new()?;
    sh.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?);
    let args: Vec<String> = std::env::args().skip(1).collect();
    match args.split_first().map(|(chore, rest)| (chore.as_str(), rest)) {
        Some(("ci", rest)) => run_steps(&sh, lints::jobs(), true, &Choice::parse(rest)?),
        Some(("test", [])) => run_steps(&sh, Vec::new(), true, &Choice::default()),
        Some(("test", rest)) => some_tests(&sh, rest),
        Some(("faults", rest)) => faults(&sh, rest),
        Some(("known-issues", rest)) => show_known_issues(&sh, rest),
        Some(("mutants", rest)) => hunt_mutants(&sh, rest),
        Some(("ledger-mutants", [])) => ledger_mutants::hunt(&sh),
        Some(("ledger-seeds", [seeds])) => ledger_seeds(&sh, seeds),
        Some(("settler-test", [])) => settler_test(&sh),
        Some(("wallet-test", [])) => wallet::build_and_test(&sh),
        Some(("rollup", [folder])) if !folder.starts_with('-') => wallet::run_rollup(&sh, folder),
        Some(("emulated", [])) => emulated(&sh),
        Some(("soundness", [])) => soundness(&sh),
        Some(("tools", [])) => tools::install(&sh, &needs::EVERYTHING),
        Some(("lint", [])) => run_steps(&sh, lints::jobs(), false, &Choice::default()),
        Some(("tidy", [])) => lints::tidy(&sh),
        Some(("deny", checks)) => deny(&sh, checks),
        Some(("dist", [])) => release::build(&sh),
        Some(("image", [])) => image::build(&sh).map(drop),
        Some(("deploy-test", [])) => deploy_test::chart(&sh, &[]).and_then(|()| deploy_test::playbook(&sh)),
        Some(("deploy-test", [part, rest @ ..])) if part == "chart" => deploy_test::chart(&sh, rest),
        Some(("deploy-test", [part])) if part == "playbook" => deploy_test::playbook(&sh),
        _ => bail!("{USAGE}"),
    }
}

/// `cargo run` describes this package in the environment. ring's build script watches those variables, so a cargo that
/// inherited them would rebuild half the workspace after every plain `cargo build`. This starts again without them.
fn shed_package_variables() -> Result<()> {
    if std::env::var_os("CARGO_MANIFEST_DIR").is_none() {
        return Ok(());
    }
    let mut again = Command::new(std::env::current_exe()?);
    for (name, _) in std::env::vars_os() {
        if ["CARGO_MANIFEST_", "CARGO_PKG_"].iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
            again.env_remove(name);
        }
    }
    Err(again.args(std::env::args_os().skip(1)).exec().into())
}

fn run_steps(sh: &Shell, lints: Vec<Job<'static>>, with_tests: bool, choice: &Choice) -> Result<()> {
    tools::put_on_path(sh)?;
    let programs = Programs::of_workspace(sh)?;
    let checked_kernels = programs.checked_kernels();
    let mut jobs = if with_tests { suite::jobs(sh, &programs, &checked_kernels) } else { Vec::new() };
    jobs.extend(lints);
    let jobs = choice.select(sh, jobs)?;
    if choice.only_lists {
        jobs.iter()
            .for_each(|Job { step, .. }| println!("{:9} {:2}  {}", format!("{:?}", step.kind), step.cores, step.name));
        return Ok(());
    }
    [&programs, &checked_kernels].iter().for_each(|programs| programs.build_only_for(&jobs));
    let steps = Steps::begin();
    pool::run(sh, jobs, &steps)?;
    choice.remember(sh, steps.passed())?;
    steps.finish()
}

fn some_tests(sh: &Shell, args: &[String]) -> Result<()> {
    tools::install(sh, &needs::of_tests(args))?;
    Ok(cmd!(sh, "cargo test --release --locked --no-fail-fast {args...}").run()?)
}

fn show_known_issues(sh: &Shell, args: &[String]) -> Result<()> {
    tools::install(sh, &[Tool::Python, Tool::JavaScript, Tool::Utilities, Tool::Network, Tool::Nginx, Tool::FakeTime])?;
    Ok(known_issues::cases(sh, &dist::program(sh)?).args(args).run()?)
}

fn hunt_mutants(sh: &Shell, args: &[String]) -> Result<()> {
    tools::install(sh, &[Tool::Python, Tool::Network])?;
    mutants::build(sh, &dist::target_dir(sh))?;
    Ok(mutants::hunt(sh).args(args).run()?)
}

fn ledger_seeds(sh: &Shell, seeds: &str) -> Result<()> {
    let test = cmd!(
        sh,
        "cargo test --release --locked -p tutti-ledger --test simulation -- chosen_seeds --ignored --nocapture"
    );
    Ok(test.env("SEEDS", seeds).run()?)
}

fn settler_test(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::JavaScript])?;
    Ok(settler::tests(sh, &dist::program(sh)?).run()?)
}

/// Emulated FMA is slow, so the largest cases are left out, and it still takes a quarter of an hour.
fn emulated(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::Emulator])?;
    let arm = [
        "--target=aarch64-unknown-linux-gnu",
        "--config=target.aarch64-unknown-linux-gnu.linker='aarch64-linux-gnu-gcc'",
        "--config=target.aarch64-unknown-linux-gnu.runner='qemu-aarch64 -L /usr/aarch64-linux-gnu'",
    ];
    let haswell = ["--config=target.x86_64-unknown-linux-gnu.runner='qemu-x86_64 -cpu Haswell'"];
    let tests = ["--lib", "--test=msm", "--test=polynomials", "--", "--skip=full_size", "--skip=wide_windows"];
    for processor in [&arm[..], &haswell] {
        cmd!(sh, "cargo test --release --locked --package tutti-kernels {processor...} {tests...}").run()?;
    }
    Ok(())
}

/// It is no part of `test`, since Coq takes 1.5 GB.
fn soundness(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::Python, Tool::Coq])?;
    Ok(cmd!(sh, ".venv/bin/python3 -B docs/protocol/soundness/check.py").run()?)
}

fn faults(sh: &Shell, args: &[String]) -> Result<()> {
    tools::install(sh, &[Tool::Python, Tool::Network])?;
    cmd!(sh, "cargo build --release --locked --package tutti").run()?;
    Ok(cmd!(sh, ".venv/bin/python3 harness/run.py {args...}").run()?)
}

/// Of the checks, only `advisories` needs more than the crates themselves: it fetches the RustSec database.
fn deny(sh: &Shell, checks: &[String]) -> Result<()> {
    tools::install(sh, &[Tool::CargoDeny])?;
    for manifest in ["--manifest-path=Cargo.toml", settler::MANIFEST] {
        cmd!(sh, "cargo-deny --locked {manifest} check {checks...}").run()?;
    }
    Ok(())
}
