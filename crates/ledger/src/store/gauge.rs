//! Measures this process's [delay](crate::delay), on a thread and connections of its own. A leader that is only busy must
//! not seem slow, since its successor would be as busy.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::timeout;

use super::members::{Members, STATUS_TIME_MAX};
use crate::delay::DelaySamples;
use crate::etcd::Client;
use crate::etcd::messages::Status;

/// Three probes this long make a leader slow, so waiting for longer would only put that off.
const PROBE_TIME_MAX: Duration = Duration::from_millis(500);

/// Measures until `members` is dropped. If no thread can be made, the delay stays unknown.
pub fn start(members: &Arc<Members>) -> watch::Receiver<Option<Duration>> {
    let ((delay, receiver), members) = (watch::channel(None), Arc::downgrade(members));
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map(|runtime| runtime.block_on(measure(members, delay)))
    };
    if let Err(error) = std::thread::Builder::new().name("delay".into()).spawn(run) {
        tracing::warn!(%error, "cannot measure the delay to the ledger's members");
    }
    receiver
}

async fn measure(members: Weak<Members>, delay: watch::Sender<Option<Duration>>) {
    let (mut samples, mut addresses, mut clients) = (DelaySamples::default(), Vec::new(), Vec::new());
    while let Some(members) = members.upgrade() {
        if addresses != members.addresses() {
            addresses = members.addresses();
            clients = addresses.iter().filter_map(|address| Client::new(address, &members.identity).ok()).collect();
        }
        delay.send_replace(samples.take(hear_from(&clients, members.count() / 2 + 1)).await);
    }
}

/// Waits for `wanted` answers. A silence counts as a very late answer. Returns `false` if too many members refuse.
async fn hear_from(clients: &[Client], wanted: usize) -> bool {
    let answers = FuturesUnordered::from_iter(
        clients.iter().map(|client| client.call_to_its_end(Status {}, 2 * STATUS_TIME_MAX)),
    );
    let count = answers.filter(|answer| std::future::ready(answer.is_ok())).take(wanted).count();
    timeout(PROBE_TIME_MAX, count).await.unwrap_or(wanted) == wanted
}
