//! Whether a standby reaches the leader. One that does not can pass no upload on, and so is not ready.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tutti_net::Connector;
use tutti_records::LeaderRecord;

const DIAL_PERIOD: Duration = Duration::from_secs(1);
const DIAL_TIME_MAX: Duration = Duration::from_secs(3);
/// A leader that has died is replaced in less time than this many dials take.
const FAILURES_MIN: u32 = 4;

/// The leader that this coordinator stands by for, and how many dials to it have failed in a row.
#[derive(Default)]
pub(crate) struct LeaderContact(Mutex<Option<(LeaderRecord, u32)>>);

impl LeaderContact {
    pub fn stand_by_for(&self, leader: Option<&LeaderRecord>) {
        let mut known = self.0.lock();
        if known.as_ref().map(|(known, _)| known) != leader {
            *known = leader.map(|leader| (leader.clone(), 0));
        }
    }

    /// Whether there is a leader, and the last dial has not failed.
    pub fn is_flawless(&self) -> bool {
        matches!(*self.0.lock(), Some((_, 0)))
    }

    pub fn why_broken(&self) -> Option<String> {
        let (LeaderRecord { name, address, .. }, _) = self.0.lock().clone().filter(|known| known.1 >= FAILURES_MIN)?;
        Some(format!(
            "it cannot reach the leader, {name}, at {address}; check the network, and the leader's --advertise"
        ))
    }

    pub async fn keep_dialling(&self, connector: &Connector) {
        loop {
            sleep(DIAL_PERIOD).await;
            let Some((leader, _)) = self.0.lock().clone() else { continue };
            let has_answered = matches!(timeout(DIAL_TIME_MAX, connector.connect(&leader.address)).await, Ok(Ok(_)));
            if let Some((_, failures)) = self.0.lock().as_mut().filter(|(known, _)| *known == leader) {
                *failures = if has_answered { 0 } else { failures.saturating_add(1) };
            }
        }
    }
}
