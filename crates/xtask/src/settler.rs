//! Builds, lints and tests the settler, which is a workspace of its own. Its build is not optimised, to be cheap.

use std::path::Path;

use anyhow::Result;
use xshell::{Cmd, Shell, cmd};

use crate::dist;
use crate::steps::run_quietly;

pub const MANIFEST: &str = "--manifest-path=settler/Cargo.toml";

pub fn lint(sh: &Shell) -> Result<()> {
    run_quietly(sh, cmd!(sh, "cargo fmt {MANIFEST} --check"))?;
    run_quietly(sh, cargo(sh, "clippy").args(["--quiet", "--all-targets", "--", "--deny", "warnings"]))
}

pub fn build_tests(sh: &Shell) -> Result<()> {
    run_quietly(sh, cargo(sh, "test").args(["--quiet", "--no-run"]))
}

/// Runs the tests, with clusters of the program `tutti`.
pub fn tests<'a>(sh: &'a Shell, tutti: &Path) -> Cmd<'a> {
    cargo(sh, "test").arg("--no-fail-fast").env("SHIPPED_PROGRAM", tutti)
}

fn cargo<'a>(sh: &'a Shell, command: &str) -> Cmd<'a> {
    let target = dist::target_dir(sh).join("settler");
    cmd!(sh, "cargo {command} {MANIFEST} --locked --target-dir {target}")
}
