//! Keeps a chained batch that names no id from being saved ahead of the batch that it follows, which would make it fail.
//!
//! A batch that starts at no state which the queue knows may follow one that is still on its way. So it is held briefly:
//!
//! | During the hold | The batch is |
//! |---|---|
//! | a batch that it follows is saved | saved at once |
//! | none is, but one may be held up: a coordinator was silent, or an earlier whole batch is still arriving | refused with 503 |
//! | none is, and none can be held up | saved, and fails in its turn |

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tutti_ledger::{Error, Peer, View};
use tutti_protocol::JobId;
use tutti_records::{Digest, Edit, StateTransition, Subject, Tip};

use super::Leader;
use crate::problem::Problem;
use crate::roster::CoordinatorRecord;

/// Counts from the seal. It is ample for a standby to notice its leader and begin to pass an upload on, and short of the
/// time after which clients send again.
const HOLD_TIME: Duration = Duration::from_secs(2);
/// Ten heartbeats. A coordinator that stops as the hold begins counts as silent well before it ends.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// A sealed batch that names no id.
pub(super) struct Unnamed<'a> {
    pub queue: &'a str,
    pub job: JobId,
    pub chain: Digest,
    pub link: StateTransition,
    pub sealed_at: Instant,
}

impl Leader {
    /// Succeeds once the batch may take the next id.
    pub(super) async fn wait_for_predecessor(&self, batch: Unnamed<'_>) -> Result<(), Problem> {
        let mut was_any_silent = false;
        loop {
            // In this order, an upload that is saved between the two looks shows in at least one.
            let is_behind_upload = self.has_earlier_whole_upload(batch.job);
            let view = self.term.view();
            if batch.starts_at_known_state(&view).await? {
                return Ok(());
            }
            let mirrors = usize::from(view.state().mirrors());
            let others = self.context.ledger.health().others;
            was_any_silent |= others.values().filter(|other| hides_no_upload(other)).count() + 1 < mirrors;
            let is_over = batch.sealed_at.elapsed() >= HOLD_TIME;
            match (is_behind_upload, was_any_silent) {
                (true, _) if is_over => return Err(refusal("an earlier upload that is still open may be that batch")),
                (_, true) if is_over => return Err(refusal("a coordinator that is silent may hold that batch")),
                (false, _) if is_over || mirrors == 1 => return Ok(()),
                _ => sleep(POLL_PERIOD).await,
            }
        }
    }

    /// An upload of no stated length may be filling for minutes, so it does not count.
    fn has_earlier_whole_upload(&self, job: JobId) -> bool {
        let state = self.lock();
        state.scheduler.earlier_uploads(job).any(|earlier| state.jobs.get(&earlier).is_some_and(|it| it.has_length))
    }
}

fn hides_no_upload(other: &Peer) -> bool {
    other.silence < SILENCE_MAX || CoordinatorRecord::of(other).is_some_and(|record| record.has_stopped)
}

impl Unnamed<'_> {
    /// Whether it goes on from the last proof, or from either end of a batch that waits or was saved last. It may fail all
    /// the same, but not for want of a batch that is on its way.
    async fn starts_at_known_state(&self, view: &View) -> Result<bool, Error> {
        let (state, start) = (view.state(), self.link.start);
        let touches = |link: &StateTransition| start == link.start || start == link.end;
        let is_of_chain = |key_set| state.queue(self.queue).is_some_and(|it| it.sets[key_set].chain == self.chain);
        let waiting = state.batches(self.queue).filter(|(_, batch)| is_of_chain(batch.key_set));
        let waiting = Vec::from_iter(waiting.filter_map(|(_, batch)| batch.link));
        let follows_tip = match state.standing(self.queue).and_then(|it| it.tips.get(&self.chain)) {
            Some(Tip::Proof { end, .. }) => start == *end,
            Some(Tip::Unknown { .. }) => false,
            // The cluster knows no genesis, so any batch may be the first.
            Some(Tip::Free | Tip::Failure { .. }) | None => waiting.is_empty(),
        };
        if self.link.rewinds || follows_tip || waiting.iter().any(touches) {
            return Ok(true);
        }
        let last = Subject::Accepted { queue: self.queue.into(), id: state.progress(self.queue).last_accepted };
        let mut edits = view.earlier(vec![last]).await?.0.into_values();
        Ok(matches!(edits.next(), Some(Edit::Accept { batch, .. }) if batch.link.as_ref().is_some_and(touches)))
    }
}

fn refusal(why: &str) -> Problem {
    Problem::unavailable(format!(
        "batch not saved: it does not start where the last saved batch ends, so the batch before it is missing, and {why}; \
         send that batch and then this one again, or name each batch's id"
    ))
    .public()
}
