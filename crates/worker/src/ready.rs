//! The file by which a rollout learns that this worker is of use, so that an old one may go.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tracing::info;
use tutti_scheduler::Agenda;

use crate::shared::SharedAgenda;

const POLL_PERIOD: Duration = Duration::from_millis(250);
/// A new worker lacks no key until the leader has told it which to fetch. So it must lack none at this many polls in a row.
const POLLS_WITH_KEYS: u32 = 8;

/// Deletes the empty file that an earlier run has left.
pub(crate) fn clear(file: &Path) -> Result<()> {
    let holds_data = file.metadata().is_ok_and(|file| file.len() > 0);
    ensure!(!holds_data, "{} is not empty, so it cannot be the --ready-file", file.display());
    match std::fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot delete the --ready-file {}", file.display())),
    }
}

/// Makes `file` once the worker follows a leader and has its keys. Returns only if that fails.
pub(crate) async fn announce(file: Option<&Path>, shared: &SharedAgenda) -> Result<Infallible> {
    if let Some(file) = file {
        let mut polls = 0;
        while polls < POLLS_WITH_KEYS {
            tokio::time::sleep(POLL_PERIOD).await;
            polls = if shared.has_leader() && shared.view(Agenda::has_its_keys) { polls + 1 } else { 0 };
        }
        std::fs::write(file, "").with_context(|| format!("cannot make the --ready-file {}", file.display()))?;
        info!("ready");
    }
    std::future::pending().await
}
