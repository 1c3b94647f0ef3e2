//! Measures this process's [delay](crate::delay), on a thread and connections of its own. A leader that is only busy must
//! not seem slow, since its successor would be as busy.

use std::cell::RefCell;
use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::members::{Members, STATUS_TIME_MAX};
use crate::delay::DelaySamples;
use crate::etcd::Client;
use crate::etcd::messages::Status;

/// Three probes this long make a leader slow, so waiting for longer would only put that off.
const PROBE_TIME_MAX: Duration = Duration::from_millis(500);
/// How often to look whether a member has moved, or the store is dropped.
const MOVES_PERIOD: Duration = Duration::from_millis(200);

/// A delay as a leader's, and as a successor's.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub delay: Option<Duration>,
    pub recent: Option<Duration>,
}

/// Measures until `members` is dropped. If no thread can be made, the delay stays unknown.
pub fn start(members: &Arc<Members>) -> watch::Receiver<Reading> {
    let ((delay, receiver), members) = (watch::channel(Reading::default()), Arc::downgrade(members));
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map(|runtime| runtime.block_on(measure(members, delay)))
    };
    if let Err(error) = std::thread::Builder::new().name("delay".into()).spawn(run) {
        tracing::warn!(%error, "cannot measure the delay to the ledger's members");
    }
    receiver
}

/// Each member is timed by itself. Whichever members answer a probe first have seldom lost a packet.
async fn measure(members: Weak<Members>, to_most: watch::Sender<Reading>) {
    while let Some((addresses, identity)) = members.upgrade().map(|it| (it.addresses(), it.identity.clone())) {
        let to_each = RefCell::new(vec![Reading::default(); addresses.len()]);
        let keep_timing = async |(member, address)| {
            let Ok(client) = Client::new(address, &identity) else { return pending::<()>().await };
            let mut samples = DelaySamples::default();
            loop {
                let delay = samples.take(hear_from(&client)).await;
                let mut to_each = to_each.borrow_mut();
                to_each[member] = Reading { delay, recent: samples.recent() };
                to_most.send_replace(Reading {
                    delay: of_most(to_each.iter().map(|reading| reading.delay)),
                    recent: of_most(to_each.iter().map(|reading| reading.recent)),
                });
            }
        };
        let has_changed = async {
            while members.upgrade().is_some_and(|members| members.addresses() == addresses) {
                sleep(MOVES_PERIOD).await;
            }
        };
        tokio::select! {
            _ = join_all(addresses.iter().enumerate().map(keep_timing)) => {}
            () = has_changed => {}
        }
    }
}

/// The least delay within which most members answer.
fn of_most(delays: impl ExactSizeIterator<Item = Option<Duration>>) -> Option<Duration> {
    let (members, mut known) = (delays.len(), Vec::from_iter(delays.flatten()));
    known.sort();
    known.get(members / 2).copied()
}

/// A silence counts as a very late answer. Returns `false` if the member refuses.
async fn hear_from(member: &Client) -> bool {
    !matches!(timeout(PROBE_TIME_MAX, member.call_to_its_end(Status {}, 2 * STATUS_TIME_MAX)).await, Ok(Err(_)))
}
