//! Noticing that the coordinator which has an upload is silent or slow, while another is not.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use crate::Client;
use crate::request::Request;

/// The pause between two questions to the coordinator that has an upload, to see that it is still there.
pub(crate) const PROBE_PERIOD: Duration = Duration::from_millis(250);
/// How long it gets to answer before the others are asked. That is about as long as a change of leader takes.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// A coordinator is slow if another answers first, though asked this much later, so many times in a row.
const HEAD_START: Duration = Duration::from_millis(100);
const SLOW_ANSWERS_MAX: u32 = 6;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Lag {
    #[error("has stopped answering")]
    Silent,
    #[error("answers slowly")]
    Slow,
}

impl Client {
    /// Returns once a coordinator has stopped answering, or has become slow, and another has not.
    ///
    /// A coordinator owes an open batch no answer, so the upload itself cannot show that it is paused or cut off. It
    /// counts as silent only if another answers a question that was asked later. So a slow link, or the loss of all
    /// coordinators, does not make the client start again.
    pub(crate) async fn until_lagging(&self, coordinator: usize) -> Lag {
        let mut slow_answers = 0;
        while slow_answers < SLOW_ANSWERS_MAX {
            let mut was_overtaken = false;
            let another_is_ready = async {
                let silence = sleep(SILENCE_MAX);
                sleep(HEAD_START).await;
                self.until_another_is_ready(coordinator).await?;
                was_overtaken = true;
                silence.await;
                self.until_another_is_ready(coordinator).await
            };
            tokio::select! {
                biased;
                () = self.until_ready(coordinator) => {}
                Some(()) = another_is_ready => return Lag::Silent,
            }
            if was_overtaken {
                slow_answers += 1;
            } else {
                slow_answers = 0;
                sleep(PROBE_PERIOD).await;
            }
        }
        Lag::Slow
    }

    /// `None` if there is no other.
    pub(crate) async fn until_another_is_ready(&self, coordinator: usize) -> Option<()> {
        let others = (0..self.urls.len()).filter(|&other| other != coordinator);
        others.map(|other| self.until_ready(other)).collect::<FuturesUnordered<_>>().next().await
    }

    async fn until_ready(&self, coordinator: usize) {
        let request = Request::get("readyz");
        while self.exchange(coordinator, &request).await.is_err() {
            sleep(PROBE_PERIOD).await;
        }
    }
}
