//! Builds the test programs, and finds them.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Cmd, Shell, cmd};

/// One crate's unit tests, or one of its integration tests.
pub struct Program {
    /// Such as `ledger/formats`, by the crate's folder and cargo's name for the target.
    pub name: String,
    folder: PathBuf,
    path: PathBuf,
}

/// Builds what `cargo test ARGS` would run, but for the examples in documentation. Each program goes to `built` as soon
/// as it is linked, which may be before the programs that it starts, such as `tutti`.
pub fn build(sh: &Shell, args: &[&str], mut built: impl FnMut(Program)) -> Result<()> {
    // Without `--tests`, cargo also builds the benchmarks in the crates' `examples/`. No test runs those, and clippy checks them.
    let cargo =
        cmd!(sh, "cargo test --release --locked --tests --no-run --message-format=json-render-diagnostics {args...}");
    let mut cargo = Command::from(cargo).stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let mut count = 0;
    for line in BufReader::new(cargo.stdout.take().context("cargo's output is piped")?).lines() {
        if let Some(program) = Program::announced_in(&line?)? {
            count += 1;
            built(program);
        }
    }
    let status = cargo.wait()?;
    ensure!(status.success(), "cargo: {status}");
    ensure!(count > 0, "cargo named no test program");
    Ok(())
}

impl Program {
    fn announced_in(line: &str) -> Result<Option<Program>> {
        let message: Value = serde_json::from_str(line)?;
        let Some(path) = message["executable"].as_str().filter(|_| message["profile"]["test"] == true) else {
            return Ok(None);
        };
        let manifest = Path::new(message["manifest_path"].as_str().context("a program has a manifest")?);
        let folder = manifest.with_file_name("");
        let target = message["target"]["name"].as_str().context("a program has a name")?;
        let name = format!("{}/{target}", folder.file_name().unwrap_or_default().display());
        Ok(Some(Program { name, folder, path: path.into() }))
    }

    /// Moves the shell to the crate's folder, where cargo would run the program.
    pub fn command<'a>(&self, sh: &'a Shell) -> Cmd<'a> {
        sh.change_dir(&self.folder);
        sh.cmd(&self.path)
    }

    /// As [`Program::command`], at a lower priority than the builds.
    pub fn background_command<'a>(&self, sh: &'a Shell) -> Cmd<'a> {
        sh.change_dir(&self.folder);
        sh.cmd("nice").arg(&self.path)
    }
}
