//! Builds one program in which each of several defences can be turned off, for harness/mutants.py.
//!
//! The switches exist only in a copy of the source. Its nodes read the names of the defences to leave out from the
//! variable `MUTATIONS`, so one build serves every mutant.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xshell::{Cmd, Shell, cmd};

use crate::dist;
use crate::steps::run_quietly;
use crate::variant::{self, Source};

pub struct Mutation {
    pub name: &'static str,
    /// The file, under `crates/`.
    pub file: &'static str,
    /// Some code that occurs once in that file.
    pub code: &'static str,
    /// What takes its place. `$code` stands for that code, and `$on` for whether the mutation is on.
    pub mutated: &'static str,
}

const MUTATIONS: &[Mutation] = &[
    // A cancel is answered and saved, but changes nothing.
    Mutation {
        name: "cancel",
        file: "records/src/apply.rs",
        code: "Edit::Cancel { queue, id, reason } => {",
        mutated: "Edit::Cancel { .. } if $on => {} $code",
    },
    // Every batch may start anywhere.
    Mutation { name: "chain", file: "records/src/tip.rs", code: "_ if link.rewinds", mutated: "$code || $on" },
    // A folder syncs the names of its files, but not their bytes.
    Mutation {
        name: "sync",
        file: "store/src/folder/files.rs",
        code: "file.sync_data()",
        mutated: "if $on { Ok(()) } else { $code }",
    },
    // A coordinator answers from what it knows, and asks no copy whether there is more.
    Mutation {
        name: "fresh-check",
        file: "ledger/src/fresh.rs",
        code: "pub async fn view(&self) -> Result<View> {",
        mutated: "$code if $on && let Some(chain) = self.node.log.chain() { return Ok(self.node.log.view_of(chain)); }",
    },
    // A leader goes on though another has filled its slot in the archive.
    Mutation {
        name: "slot-check",
        file: "ledger/src/append.rs",
        code: "Ok(held.entry.mark == slot.entry.mark)",
        mutated: "if $on { Ok(true) } else { $code }",
    },
    Mutation { name: "slot-check", file: "ledger/src/append.rs", code: "(!is_held)", mutated: "(!is_held && !$on)" },
    // An entry counts as confirmed before any mirror has it.
    Mutation {
        name: "mirror-check",
        file: "ledger/src/append.rs",
        code: "self.spread.find(verdict).await",
        mutated: "if $on { Ok(()) } else { $code }",
    },
    // A member trusts whatever its disk holds, as Raft does when left alone.
    Mutation {
        name: "start-check",
        file: "members/src/member.rs",
        code: "start_check(&self.storage, &self.files, &self.shelf).await.is_none()",
        mutated: "!($on && self.storage.journal.log.lock().term() > 0) && $code",
    },
    // The combiner does not verify its proof.
    Mutation {
        name: "combiner-check",
        file: "prover/src/combine/draft.rs",
        code: "verify(&self.key.verifying,",
        mutated: "$on || $code",
    },
    // The coordinator does not verify a receipt before it publishes that receipt.
    Mutation {
        name: "receipt-check",
        file: "coordinator/src/leader/publish.rs",
        code: "verify_bytes(key,",
        mutated: "!$on && $code",
    },
    // A worker answers a batch that is sent again from its earlier work, without comparing the inputs.
    Mutation {
        name: "stale-work",
        file: "scheduler/src/agenda/run.rs",
        code: "assignment.input.as_ref() == Some(&self.input)",
        mutated: "($on || $code)",
    },
];

/// Builds the program with the switches. `seed` is cargo's folder for the shipped program.
pub fn build(sh: &Shell, seed: &Path) -> Result<()> {
    let (source, sh) = (changed_source(&sh.current_dir())?, &sh.clone());
    run_quietly(sh, variant::build(sh, &source, &folder(sh), seed)?.args(["--workspace", "--bin=tutti"]))
}

fn folder(sh: &Shell) -> PathBuf {
    dist::target_dir(sh).join("mutants")
}

/// The command that runs the fault harness on the mutants.
pub fn hunt(sh: &Shell) -> Cmd<'_> {
    let program = folder(sh).join("release/tutti");
    cmd!(sh, ".venv/bin/python3 -B harness/mutants.py --tutti {program}")
}

pub fn changed_source(root: &Path) -> Result<Source> {
    plant(root, MUTATIONS)
}

/// The checkout's source, with a switch for each mutation.
pub fn plant(root: &Path, mutations: &[Mutation]) -> Result<Source> {
    let mut source = Source::of_checkout(root)?;
    for Mutation { name, file, code, mutated } in mutations {
        let path = format!("crates/{file}");
        let count = source.text(&path)?.matches(code).count();
        ensure!(
            count == 1,
            "{path} has `{code}` {count} times; make the mutant `{name}` in crates/xtask/src follow that change"
        );
        let is_on = format!("std::env::var(\"MUTATIONS\").is_ok_and(|all| all.split(',').any(|it| it == {name:?}))");
        source.replace(&path, code, &mutated.replace("$on", &is_on).replace("$code", code))?;
    }
    Ok(source)
}
