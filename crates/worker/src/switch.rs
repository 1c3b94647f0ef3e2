//! Switching to another set of keys.
//!
//! A process proves with one set, on one curve. When a leader wants another, the worker executes its own program
//! again, with the same arguments and process id. That frees all of the old set's memory before any of the new is taken.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use tracing::info;
use tutti_keys::FIRST_KEYS;
use tutti_net::Connector;
use tutti_protocol::{Down, Hello, KeyPlan};

/// The file in `--data-dir` that names the keys to start with. If the leader turns out to prove with others, the worker
/// switches again.
const FILE: &str = "keys-in-use";
/// This very program, even if its file has since been replaced or deleted.
const THIS_PROGRAM: &str = "/proc/self/exe";
const ASK_TIME_MAX: Duration = Duration::from_secs(5);
const PLAN_BYTES_MAX: usize = 1 << 10;

/// The name of the keys that this worker last went over to.
pub(crate) fn remembered(data_dir: &Path) -> String {
    std::fs::read_to_string(data_dir.join(FILE)).unwrap_or_else(|_| FIRST_KEYS.into())
}

/// The name of the keys that a leader with this plan proves with.
pub(crate) fn name_in(plan: Option<&KeyPlan>) -> String {
    plan.map_or(FIRST_KEYS, |plan| &plan.proving.name).into()
}

/// Asks which keys the leader proves with. This is for a worker that cannot start with the keys that it guessed, as
/// when its disk is empty and the first keys are gone.
pub(crate) async fn ask_leader(connector: &Connector, coordinators: &[String], hello: &Hello) -> Option<String> {
    for address in coordinators {
        let ask = async { tutti_net::dial(connector, address, hello, PLAN_BYTES_MAX).await?.receiver.receive().await };
        match tokio::time::timeout(ASK_TIME_MAX, ask).await {
            Ok(Ok(Down::Leads(Some(_)))) => return Some(name_in(None)),
            Ok(Ok(Down::LeadsWith(_, plan))) => return Some(name_in(Some(&plan))),
            _ => {}
        }
    }
    None
}

/// Starts this worker again with the keys of this name. It returns only if that fails.
pub(crate) fn restart_with(name: &str, data_dir: &Path) -> anyhow::Result<()> {
    info!(keys = name, "going over to other keys");
    let file = data_dir.join(FILE);
    let written = std::fs::create_dir_all(data_dir).and_then(|()| std::fs::write(&file, name));
    written.with_context(|| format!("cannot write {}; check --data-dir and its free space", file.display()))?;
    let mut args = std::env::args_os();
    let error = Command::new(THIS_PROGRAM).arg0(args.next().unwrap_or_default()).args(args).exec();
    Err(error).context("cannot execute this program again; start the worker again")
}

/// Linux names a process after the path that it executed, so after [`restart_with`], `ps` would show "exe".
pub(crate) fn restore_process_name() {
    let program = std::env::args_os().next().unwrap_or_default();
    let _ = std::fs::write("/proc/self/comm", Path::new(&program).file_name().unwrap_or_default().as_encoded_bytes());
}
