//! Builds, lints and tests the settler, which is a workspace of its own. Only a release of it is optimised.

use std::path::{Path, PathBuf};

use anyhow::Result;
use xshell::{Cmd, Shell, cmd};

use crate::dist;
use crate::steps::run_quietly;

pub const MANIFEST: &str = "--manifest-path=settler/Cargo.toml";

pub fn lint(sh: &Shell) -> Result<()> {
    run_quietly(sh, cmd!(sh, "cargo fmt {MANIFEST} --check"))?;
    run_quietly(sh, cargo(sh, "clippy").args(["--quiet", "--all-targets", "--", "--deny", "warnings"]))
}

pub fn build(sh: &Shell) -> Result<()> {
    Ok(cargo(sh, "build").run()?)
}

/// Builds the program that ships, and returns its path.
pub fn release(sh: &Shell) -> Result<PathBuf> {
    cargo(sh, "build").arg("--release").run()?;
    Ok(folder(sh, "release").join("tutti-settler"))
}

/// Where a profile's program is.
pub fn folder(sh: &Shell, profile: &str) -> PathBuf {
    target_dir(sh).join(profile)
}

pub fn build_tests(sh: &Shell) -> Result<()> {
    run_quietly(sh, cargo(sh, "test").args(["--quiet", "--no-run"]))
}

/// Runs the tests, with clusters of the program `tutti`.
pub fn tests<'a>(sh: &'a Shell, tutti: &Path) -> Cmd<'a> {
    cargo(sh, "test").arg("--no-fail-fast").env("SHIPPED_PROGRAM", tutti)
}

fn cargo<'a>(sh: &'a Shell, command: &str) -> Cmd<'a> {
    let target = target_dir(sh);
    cmd!(sh, "cargo {command} {MANIFEST} --locked --target-dir {target}")
}

fn target_dir(sh: &Shell) -> PathBuf {
    dist::target_dir(sh).join("settler")
}
