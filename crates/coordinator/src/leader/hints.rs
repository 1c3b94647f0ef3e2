//! What a leader leaves for the next one outside the log. The ledger passes these hints on in its heartbeats. Any may be old
//! or missing, which costs only time.

use std::convert::Infallible;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tutti_ledger::{Ledger, Term};

use super::Leader;

/// The scheduler's record of the load.
pub(super) const LOAD: &str = "load";
const LOAD_POLL_PERIOD: Duration = Duration::from_secs(1);

pub(super) fn get<T: DeserializeOwned>(ledger: &Ledger, name: &str) -> Option<T> {
    serde_json::from_slice(&ledger.hint(name)?).ok()
}

pub(super) fn set(term: &Term, name: &str, value: &impl Serialize) {
    term.set_hint(name, serde_json::to_vec(value).expect("a hint is plain data").into());
}

impl Leader {
    pub(super) async fn keep_recording_load(&self) -> Infallible {
        let mut recorded = None;
        loop {
            tokio::time::sleep(LOAD_POLL_PERIOD).await;
            let changed =
                self.view(|scheduler, _| scheduler.load().filter(|&it| Some(it) != recorded.as_ref()).cloned());
            if let Some(load) = changed {
                set(&self.term, LOAD, &load);
                tracing::info!(workers_wanted = load.workers_wanted, "recorded the load");
                recorded = Some(load);
            }
        }
    }
}
