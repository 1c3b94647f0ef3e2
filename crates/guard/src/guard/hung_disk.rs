//! A round needs every guard. So one whose disk hangs takes part as if that disk were lost, until it answers.

use std::convert::Infallible;
use std::pin::pin;

use tokio::time::sleep;

use super::{Guard, POLL_PERIOD, persist};
use crate::disk::{self, Disk};
use crate::process;
use crate::report::State;

impl Guard {
    /// Waits for a reading of the disk, however long that takes. A new session may begin meanwhile.
    pub(super) async fn read_disk<T>(&self, reading: impl Future<Output = T>) -> T {
        let mut reading = pin!(reading);
        tokio::select! {
            found = &mut reading => return found,
            () = disk::hangs() => tracing::error!("this member's disk does not answer; check the disk under --data-dir"),
        }
        let found = tokio::select! {
            found = reading => found,
            never = self.stand_by() => match never {},
        };
        self.begin_session();
        found
    }

    async fn stand_by(&self) -> Infallible {
        persist("cannot tell that etcd has stopped", || process::check_stopped(&self.options)).await;
        self.wait_until_reachable().await;
        let mut orders = self.order.subscribe();
        loop {
            self.report.send_modify(|report| report.state = State::Stopped(Disk::Damaged("it does not answer".into())));
            let has_part = tokio::select! {
                part = self.wait_for_round() => part.is_ok(),
                _ = orders.changed() => false,
            };
            self.report.send_modify(|report| report.state = State::Looking);
            self.report.send_modify(|report| report.failures = report.failures.saturating_add(has_part.into()));
            sleep(POLL_PERIOD * self.backoff()).await;
            self.begin_session();
        }
    }
}
