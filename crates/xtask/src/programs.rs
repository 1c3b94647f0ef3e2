//! Builds the test programs, and finds them.

use std::path::{Path, PathBuf};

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

/// Builds what `cargo test ARGS` would run, but for the examples in documentation.
pub fn build(sh: &Shell, args: &[&str]) -> Result<Vec<Program>> {
    let cargo = cmd!(sh, "cargo test --release --locked --no-run --message-format=json-render-diagnostics {args...}");
    let mut programs = Vec::new();
    for line in cargo.read()?.lines() {
        let message: Value = serde_json::from_str(line)?;
        if message["profile"]["test"] == true
            && let Some(path) = message["executable"].as_str()
        {
            let manifest = Path::new(message["manifest_path"].as_str().context("a program has a manifest")?);
            let folder = manifest.with_file_name("");
            let target = message["target"]["name"].as_str().context("a program has a name")?;
            let name = format!("{}/{target}", folder.file_name().unwrap_or_default().display());
            programs.push(Program { name, folder, path: path.into() });
        }
    }
    ensure!(!programs.is_empty(), "cargo named no test program");
    programs.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(programs)
}

impl Program {
    /// Moves the shell to the crate's folder, where cargo would run the program.
    pub fn command<'a>(&self, sh: &'a Shell) -> Cmd<'a> {
        sh.change_dir(&self.folder);
        sh.cmd(&self.path)
    }
}
