//! Builds one program in which each of several defences can be turned off, for harness/mutants.py.
//!
//! The switches exist only in a copy of the source. Its nodes read the names of the defences to leave out from the
//! variable `MUTATIONS`, so one build serves every mutant.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xshell::{Cmd, Shell, cmd};

use crate::variant::{Source, Variant};

const VARIANT: Variant = Variant { name: "mutants", command_line_level: 1, lock_flag: "--locked" };

struct Mutation {
    name: &'static str,
    /// The file, under `crates/`.
    file: &'static str,
    /// Some code that occurs once in that file.
    code: &'static str,
    /// What takes its place. `$code` stands for that code, and `$on` for whether the mutation is on.
    mutated: &'static str,
}

const MUTATIONS: [Mutation; 9] = [
    // A cancel is answered and saved, but its own term takes no notice of it.
    Mutation {
        name: "cancel",
        file: "ledger/src/term/outcomes.rs",
        code: "let writes = Transaction::default().put(schema::batch(&name, id), encode(record));",
        mutated: "$code if $on { self.advance(&mut head, writes, Default::default()).await?; \
                  return Ok(Cancellation::Recorded); }",
    },
    // Every batch may start anywhere.
    Mutation { name: "chain", file: "ledger/src/tip.rs", code: "_ if link.rewinds", mutated: "$code || $on" },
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
    // Batches and outcomes are written without checking the leader's epoch.
    Mutation {
        name: "epoch-check",
        file: "ledger/src/term/writer.rs",
        code: "fn fenced(&self) -> Transaction {",
        mutated: "$code if $on { return Transaction::default(); }",
    },
    // Nor is the ledger's revision checked.
    Mutation {
        name: "revision-check",
        file: "ledger/src/term/writer.rs",
        code: "let unchanged = self.fenced().check(REVISION, head.revision.as_ref().map(encode));",
        mutated: "$code let unchanged = if $on { self.fenced() } else { unchanged };",
    },
    // A leader's heartbeat does not tell it that it is deposed.
    Mutation {
        name: "beat-check",
        file: "ledger/src/campaign.rs",
        code: "Ok(false) => return Error::Deposed,",
        mutated: "Ok(false) if $on => sleep(BEAT_PERIOD).await, $code",
    },
    // A ledger member trusts whatever its disk holds, as etcd does when left alone.
    Mutation {
        name: "guard",
        file: "guard/src/guard.rs",
        code: "let way_in = ",
        mutated: "if $on && has_log { \
                  self.report.send_modify(|report| report.state = State::Voting); \
                  let trusting = self.spawn(&Birth::join_all(&self.options), &Detour::default()).await?; \
                  return self.tend(etcd.insert(trusting)).await; } $code",
    },
    // A worker answers a batch that is sent again from its earlier work, without comparing the inputs.
    Mutation {
        name: "stale-work",
        file: "scheduler/src/agenda/run.rs",
        code: "assignment.input.as_ref() == Some(&self.input)",
        mutated: "($on || $code)",
    },
];

/// Builds the program, and returns its path.
pub fn build(sh: &Shell) -> Result<PathBuf> {
    VARIANT.build(sh, &changed_source(&sh.current_dir())?)
}

/// The command that runs the fault harness on the mutants of `program`.
pub fn hunt<'a>(sh: &'a Shell, program: &Path) -> Cmd<'a> {
    cmd!(sh, ".venv/bin/python3 -B harness/mutants.py --tutti {program}")
}

pub fn changed_source(root: &Path) -> Result<Source> {
    let mut source = Source::of_checkout(root)?;
    for Mutation { name, file, code, mutated } in MUTATIONS {
        let path = format!("crates/{file}");
        let count = source.text(&path)?.matches(code).count();
        ensure!(count == 1, "{path} has `{code}` {count} times; make `{name}` in {} follow that change", file!());
        let is_on = format!("std::env::var(\"MUTATIONS\").is_ok_and(|all| all.split(',').any(|it| it == {name:?}))");
        source.replace(&path, code, &mutated.replace("$on", &is_on).replace("$code", code))?;
    }
    Ok(source)
}
