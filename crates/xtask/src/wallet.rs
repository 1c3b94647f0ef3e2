//! Builds, lints and tests the wallet, and runs a whole rollup for it to use.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use xshell::{Cmd, Shell, cmd};

use crate::steps::run_quietly;
use crate::tools::{self, Tool};
use crate::{dist, settler};

pub fn lint(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::JavaScript])?;
    run_quietly(sh, cmd!(sh, "npm --prefix wallet run lint"))
}

/// Builds the package, and installs it where the tests and the local rollup use it.
pub fn install(sh: &Shell) -> Result<()> {
    run_quietly(sh, cmd!(sh, "npm --prefix wallet run install-here"))
}

/// Writes the package into `out`, and returns its name.
pub fn package(sh: &Shell, out: &Path) -> Result<String> {
    tools::install(sh, &[Tool::JavaScript])?;
    let _inside = sh.push_dir("wallet");
    cmd!(sh, "npm pack --silent --pack-destination {out}").run()?;
    Ok(format!("tutti-wallet-{}.tgz", dist::VERSION))
}

/// Runs the tests. `sequencer` must be beside the program `tutti`.
pub fn tests<'a>(sh: &'a Shell, tutti: &Path) -> Result<Cmd<'a>> {
    with_programs(sh, tutti, cmd!(sh, "npm --prefix wallet test"))
}

pub fn build_and_test(sh: &Shell) -> Result<()> {
    Ok(tests(sh, &build_everything(sh)?)?.run()?)
}

/// Becomes the program that runs a rollup in a new folder, so that signals go straight to that.
pub fn run_rollup(sh: &Shell, folder: &str) -> Result<()> {
    let folder = std::path::absolute(folder)?;
    let up = with_programs(sh, &build_everything(sh)?, cmd!(sh, "node wallet/dist/devnet/up.js {folder}"))?;
    Err(Command::from(up).exec().into())
}

/// Returns the path of `tutti`.
fn build_everything(sh: &Shell) -> Result<PathBuf> {
    tools::install(sh, &[Tool::JavaScript])?;
    cmd!(sh, "cargo build --release --locked --package tutti --package sequencer --bin tutti --bin sequencer").run()?;
    settler::build(sh)?;
    install(sh)?;
    Ok(dist::target_dir(sh).join("release/tutti"))
}

fn with_programs<'a>(sh: &Shell, tutti: &Path, command: Cmd<'a>) -> Result<Cmd<'a>> {
    let (own, path) = ([tutti.with_file_name(""), settler::folder(sh, "debug")], sh.var_os("PATH").unwrap_or_default());
    Ok(command.env("PATH", std::env::join_paths(own.into_iter().chain(std::env::split_paths(&path)))?))
}
