//! Whether a standby reaches the leader. One that does not can pass no upload on, and so is not ready.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tutti_net::Connector;
use tutti_records::LeaderRecord;

const DIAL_PERIOD: Duration = Duration::from_secs(1);
/// A dial's 3 s are counted in polls, so that a pause of this process counts as one, and is not blamed on the leader.
const DIAL_POLLS_MAX: u32 = 30;
const POLL_PERIOD: Duration = Duration::from_millis(100);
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
            let has_answered = succeeds_in_time(connector.connect(&leader.address)).await;
            if let Some((_, failures)) = self.0.lock().as_mut().filter(|(known, _)| *known == leader) {
                *failures = if has_answered { 0 } else { failures.saturating_add(1) };
            }
        }
    }
}

async fn succeeds_in_time<T, E>(dial: impl Future<Output = Result<T, E>>) -> bool {
    let until_overdue = async {
        for _ in 0..DIAL_POLLS_MAX {
            sleep(POLL_PERIOD).await;
        }
    };
    tokio::select! {
        result = dial => result.is_ok(),
        () = until_overdue => false,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_dial_fails_if_the_leader_is_slow_and_not_if_this_process_is_paused() {
        let dial = async |pause, delay| {
            sleep(POLL_PERIOD / 2).await;
            advance(Duration::from_secs(pause)).await;
            sleep(Duration::from_millis(delay)).await;
            Ok::<_, ()>(())
        };
        assert!(succeeds_in_time(dial(0, 2800)).await);
        assert!(!succeeds_in_time(dial(0, 3100)).await);
        assert!(succeeds_in_time(dial(10, 10)).await);
    }
}
