//! The steps that only read the source.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::pool::Job;
use crate::schedule::Kind::Computing;
use crate::steps::run_quietly;
use crate::tools::{self, SLITHER_PYTHON, Tool};
use crate::{dist, known_issues, ledger_mutants, links, mutants, pages, python, settler, test_lists, tidy, wallet};

pub fn jobs() -> Vec<Job<'static>> {
    vec![
        Job::new("tidy", Computing, (1, 5), |turn| tidy(&turn.sh)),
        Job::new("rustfmt", Computing, (1, 5), |turn| run_quietly(&turn.sh, cmd!(turn.sh, "cargo fmt --all --check"))),
        Job::new("clippy", Computing, (6, 180), |turn| clippy(&turn.sh, &["--workspace", "--all-targets"], "warnings")),
        Job::new("clippy, on errors that are taken for absence", Computing, (3, 70), |turn| {
            let programs = ["--workspace", "--exclude=xtask", "--exclude=tutti-testing"];
            clippy(&turn.sh, &programs, "clippy::disallowed_methods")
        }),
        Job::new("clippy, without the optional features", Computing, (3, 70), |turn| {
            clippy(&turn.sh, &["--package=tutti", "--no-default-features"], "warnings")
        }),
        Job::new("rustfmt and clippy, on the settler", Computing, (3, 60), |turn| settler::lint(&apart(&turn.sh))),
        Job::new("tsc and Biome, on the wallet", Computing, (1, 20), |turn| wallet::lint(&turn.sh)),
        Job::new("ruff and mypy", Computing, (1, 40), |turn| python::check(&turn.sh)),
        Job::new("Slither, on the contracts", Computing, (1, 60), |turn| slither(&turn.sh)),
    ]
}

pub fn tidy(sh: &Shell) -> Result<()> {
    tidy::check(&sh.current_dir().join("crates"))?;
    known_issues::check(sh)?;
    test_lists::check(sh)?;
    mutants::changed_source(&sh.current_dir())?;
    ledger_mutants::changed_source(&sh.current_dir())?;
    links::check(&sh.current_dir())?;
    pages::check(&sh.current_dir())
}

fn slither(sh: &Shell) -> Result<()> {
    tools::install(sh, &[Tool::Slither, Tool::JavaScript])?;
    run_quietly(sh, cmd!(sh, "{SLITHER_PYTHON} tests/analyse_contracts.py"))
}

fn clippy(sh: &Shell, args: &[&str], denied: &str) -> Result<()> {
    let sh = &apart(sh);
    run_quietly(sh, cmd!(sh, "cargo clippy --quiet --release --locked --keep-going {args...} -- --deny {denied}"))
}

/// Cargo locks the folder that it builds in, so the lints have one of their own.
fn apart(sh: &Shell) -> Shell {
    let apart = sh.clone();
    apart.set_var("CARGO_TARGET_DIR", dist::target_dir(sh).join("lint"));
    apart
}
