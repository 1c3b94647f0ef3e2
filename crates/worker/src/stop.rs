//! Stopping: at the leader's word after a drain, or at a signal.

use std::time::Duration;

use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};
use tutti_scheduler::Agenda;

use crate::shared::SharedAgenda;

/// The end of `--drain-timeout` is kept for the process to exit in, since freeing its memory takes time.
const EXIT_TIME_MAX: Duration = Duration::from_secs(1);

/// Returns when the worker should exit. Its link then closes, and the leader gives others whatever tasks it still had.
pub(crate) async fn until_asked(shared: &SharedAgenda, drain_timeout_s: u32) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let notice = Duration::from_secs(drain_timeout_s.into());
    let drain = async {
        terminate.recv().await;
        if shared.has_leader() {
            info!("draining");
            shared.update(Agenda::drain);
            if tokio::time::timeout(notice - EXIT_TIME_MAX.min(notice / 4), terminate.recv()).await.is_err() {
                warn!("stopping before the drain has ended, since --drain-timeout is up");
            }
        }
    };
    tokio::select! {
        () = shared.until(|agenda| agenda.is_dismissed().then_some(())) => info!("dismissed"),
        () = drain => {}
        _ = interrupt.recv() => {}
    }
    Ok(())
}
