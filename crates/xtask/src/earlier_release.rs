//! Builds the release that a running cluster must be able to upgrade from, unchanged, out of git's history.

use std::path::PathBuf;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::variant::{Source, Variant};

const COMMIT: &str = "55409c0c12d77d97686ee754347ec597be80426b";
const VARIANT: Variant = Variant { name: "earlier-release", command_line_level: 1, lock_flag: "--locked" };

/// Builds the program, and returns its path.
pub fn build(sh: &Shell) -> Result<PathBuf> {
    let scratch = sh.create_temp_dir()?;
    let (checkout, archive) = (scratch.path(), scratch.path().join("source.tar"));
    cmd!(sh, "git archive --output {archive} {COMMIT}")
        .run()
        .context("the earlier release is built from git's history: in a shallow clone, run `git fetch --unshallow`")?;
    cmd!(sh, "tar --extract --no-same-owner --file {archive} --directory {checkout}").run()?;
    VARIANT.build(sh, &Source::of_checkout(checkout)?)
}
