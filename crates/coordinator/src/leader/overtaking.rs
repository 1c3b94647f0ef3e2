//! A chained batch that names no id is saved only where it fits: at the end that its chain will have if the waiting batches are
//! proven. So it cannot take the place of a batch that is still on its way, wherever that is held up.
//!
//! Times decide only how any other batch is refused. It is first held for a moment, since the batch before it is often close
//! behind. It then gets 429 while the chain may yet come to its start, and 409 after that.
//!
//! The cluster knows no genesis, so a chain's first batch fits anywhere. It gives way only to an earlier upload.

use std::collections::HashMap;
use std::time::Duration;

use axum::http::StatusCode;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tutti_protocol::JobId;
use tutti_records::{Digest, State, StateTransition, Tip};
use tutti_scheduler::EARLIER_IDS_WAIT_MAX;

use super::Leader;
use crate::problem::Problem;

/// It is ample for a standby to notice its leader and begin to pass an upload on.
const HOLD_TIME: Duration = Duration::from_secs(2);
const POLL_PERIOD: Duration = Duration::from_millis(20);
const MISFITS_MAX: usize = 4096;

/// A sealed batch that names no id.
pub(super) struct Unnamed<'a> {
    pub queue: &'a str,
    pub job: JobId,
    pub chain: Digest,
    pub link: StateTransition,
    pub digest: Digest,
}

/// When each body that is being refused was first found not to fit. A repeat counts from then.
#[derive(Default)]
pub(super) struct Misfits(Mutex<HashMap<Digest, Instant>>);

impl Leader {
    /// Succeeds once the batch may take the next id.
    pub(super) async fn wait_for_predecessor(&self, batch: Unnamed<'_>) -> Result<(), Problem> {
        let name = tutti_records::checksum(&(batch.queue, batch.digest));
        let verdict = loop {
            // In this order, an upload that is saved between the two looks shows in at least one.
            let (has_other_upload, has_earlier_upload) = self.whole_uploads_beside(batch.job);
            let view = self.term.view();
            let tip = batch.expected_tip(view.state());
            let may_be_first = !batch.link.rewinds && !matches!(tip, Tip::Proof { .. });
            if tip.admits(batch.link) && !(may_be_first && has_earlier_upload) {
                break Ok(());
            }
            let waiting = Vec::from_iter(view.state().batches(batch.queue).map(|(_, waiting)| waiting.digest));
            let age = self.misfits.first_seen(name).elapsed();
            // A copy of a saved batch gets that batch's id in place of this refusal, so it must not wait.
            if age < HOLD_TIME && !waiting.contains(&batch.digest) {
                sleep(POLL_PERIOD).await;
            } else if age < EARLIER_IDS_WAIT_MAX || has_other_upload || !waiting.is_empty() {
                let detail = format!("{}. The batch before it may be on its way, so send it again", misfit(tip));
                return Err(Problem::transient(StatusCode::TOO_MANY_REQUESTS, detail));
            } else {
                let advice = "Send the batch before it first, or pack it again, or submit it with rewind if the chain has gone back";
                break Err(Problem::conflict(format!("{}. {advice}", misfit(tip))));
            }
        };
        self.misfits.0.lock().remove(&name);
        verdict
    }

    /// Whether the queue has another unsaved upload, and one that began earlier. An upload of no stated length may be filling for
    /// minutes, so it does not count.
    fn whole_uploads_beside(&self, job: JobId) -> (bool, bool) {
        let state = self.lock();
        let others = state.scheduler.other_uploads(job);
        let whole = Vec::from_iter(others.filter(|(other, _)| state.jobs.get(other).is_some_and(|it| it.has_length)));
        (!whole.is_empty(), whole.iter().any(|&(_, is_earlier)| is_earlier))
    }
}

impl Misfits {
    fn first_seen(&self, name: Digest) -> Instant {
        let mut misfits = self.0.lock();
        if misfits.len() >= MISFITS_MAX && !misfits.contains_key(&name) {
            misfits.clear();
        }
        *misfits.entry(name).or_insert_with(Instant::now)
    }
}

impl Unnamed<'_> {
    /// The end of the chain, once every waiting batch that can be proven has been.
    fn expected_tip(&self, state: &State) -> Tip {
        let tip = state.standing(self.queue).and_then(|it| it.tips.get(&self.chain)).copied().unwrap_or_default();
        let is_of_chain = |key_set| state.queue(self.queue).is_some_and(|it| it.sets[key_set].chain == self.chain);
        let waiting = state.batches(self.queue).filter(|(_, batch)| is_of_chain(batch.key_set));
        waiting.fold(tip, |tip, (id, batch)| {
            tip.after(id, batch.link, !batch.is_cancelled() && batch.link.is_none_or(|link| tip.admits(link)))
        })
    }
}

fn misfit(tip: Tip) -> String {
    let why = match tip {
        Tip::Proof { id, .. } => format!("it does not start where batch {id} ends, which is the end of the chain"),
        Tip::Failure { id, .. } => format!("it may not be the chain's first batch, since batch {id} has no proof"),
        Tip::Free => "it may not be the chain's first batch, since an earlier upload is open".into(),
        Tip::Unknown { last_lost } => format!("a restore lost batch {last_lost}, so the chain's end is not known"),
    };
    format!("batch not saved: {why}")
}
