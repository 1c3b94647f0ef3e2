//! A chained batch that names no id is saved only where it fits: at the end that its chain will have if the waiting batches are
//! proven. So it cannot take the place of a batch that is still on its way, wherever that is held up.
//!
//! Times decide only how any other batch is refused. It is first held for a moment, since the batch before it is often close
//! behind. It then gets 429 while the chain may yet come to its start, and 409 after that.
//!
//! The cluster knows no genesis, so until a chain has a proof, or a batch that can be proven, every batch fits. It gives way only
//! to an upload that may come before it. The child of a failed first batch is saved and fails, so that its own child fails too.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use parking_lot::Mutex;
use tokio::time::sleep;
use tutti_records::{Digest, QueueName, State, StateTransition, Tip};
use tutti_scheduler::EARLIER_IDS_WAIT_MAX;

use super::Leader;
use crate::problem::Problem;
use crate::upload::{Seal, Upload};

/// It is ample for a standby to notice its leader and begin to pass an upload on.
const HOLD_TIME: Duration = Duration::from_secs(2);
/// For so long, a silent coordinator, a pipe or a later upload may have the batch before. A body that has not been sent for so long is
/// forgotten.
const DOUBT_TIME: Duration = Duration::from_secs(30);
/// Ten heartbeats.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(20);
const MISFITS_MAX: usize = 4096;

/// A sealed batch that names no id.
pub(super) struct Unnamed<'a> {
    pub upload: &'a Upload,
    pub seal: &'a Seal,
    pub chain: Digest,
    pub link: StateTransition,
}

/// The bodies that are being held or refused, by their queues and digests.
#[derive(Default)]
pub(super) struct Misfits(Mutex<HashMap<(QueueName, Digest), Misfit>>);

struct Misfit {
    /// Its first seal. A repeat counts from then.
    first_seen: Instant,
    last_seen: Instant,
    link: StateTransition,
    /// That of its last upload.
    name_of_copies: String,
    /// It has fitted at last, and counts only until that upload is saved.
    has_fitted: bool,
}

impl Leader {
    /// Succeeds once the batch may take the next id.
    pub(super) async fn wait_for_predecessor(&self, batch: Unnamed<'_>) -> Result<(), Problem> {
        let verdict = loop {
            // In this order, an upload that is saved between the two looks shows in at least one.
            let (own_began, others, has_pipe) = self.uploads_beside(batch.upload);
            let view = self.term.view();
            let tip = batch.expected_tip(view.state());
            let may_be_first = !batch.link.rewinds && matches!(tip, Tip::Free | Tip::Failure { .. });
            let earlier = others.iter().filter(|(_, began)| *began < own_began).map(|(name, _)| &**name);
            let fits =
                if may_be_first { !self.misfits.may_come_before(&batch, earlier) } else { tip.admits(batch.link) };
            if fits {
                break Ok(());
            }
            let first_seen = self.misfits.note(&batch);
            let age = first_seen.elapsed();
            // A copy of a saved batch gets that batch's id in place of this refusal, so it must not wait.
            let mut waiting = view.state().batches(&batch.upload.queue).map(|(_, waiting)| waiting);
            if age < HOLD_TIME && !waiting.any(|it| it.digest == batch.seal.digest) {
                sleep(POLL_PERIOD).await;
                continue;
            }
            let waiting = view.state().batches(&batch.upload.queue).filter_map(|(_, waiting)| waiting.link);
            let rivals = HashSet::<Digest>::from_iter(waiting.map(|link| link.start));
            let may_fit = |link: StateTransition| tip.admits(link) || rivals.contains(&link.start);
            let may_come = may_be_first
                || age < EARLIER_IDS_WAIT_MAX
                || leads_back(batch.link, self.misfits.on_their_way(&batch, &others), may_fit)
                || others.iter().any(|&(_, began)| began < first_seen + DOUBT_TIME)
                || (age < DOUBT_TIME && (has_pipe || self.is_a_coordinator_silent(view.state())));
            if may_come {
                let detail = format!("{}. The batch before it may be on its way, so send it again", misfit(tip));
                return Err(Problem::transient(StatusCode::TOO_MANY_REQUESTS, detail));
            }
            let advice =
                "Send the batch before it first, or pack it again, or submit it with rewind if the chain has gone back";
            break Err(Problem::conflict(format!("{}. {advice}", misfit(tip))));
        };
        self.misfits.settle(&batch, verdict.is_ok());
        verdict
    }

    /// When this upload's first copy began, and the queue's other unsaved uploads, each by the name of its copies and with that
    /// time. An upload of no stated length may be filling for minutes, so the flag says only whether there is such a pipe.
    fn uploads_beside(&self, upload: &Upload) -> (Instant, Vec<(String, Instant)>, bool) {
        let (state, own_name) = (self.lock(), upload.terms.name_of_copies());
        let (mut own_began, mut others, mut has_pipe) = (upload.began, Vec::new(), false);
        for (job, name, began) in state.scheduler.unsaved_uploads(&upload.queue) {
            if name == own_name {
                own_began = own_began.min(self.clock.moment_of(began));
            } else if state.jobs.get(&job).is_some_and(|it| it.has_length) {
                others.push((name.to_owned(), self.clock.moment_of(began)));
            } else {
                has_pipe = true;
            }
        }
        (own_began, others, has_pipe)
    }

    fn is_a_coordinator_silent(&self, state: &State) -> bool {
        let others = self.context.ledger.health().others;
        others.values().filter(|other| other.silence < SILENCE_MAX).count() + 1 < state.mirrors().into()
    }
}

impl Misfits {
    /// When the batch was first seen.
    fn note(&self, batch: &Unnamed) -> Instant {
        let (mut misfits, name) = (self.0.lock(), batch.name());
        misfits.retain(|_, it| !it.has_fitted || it.last_seen.elapsed() < DOUBT_TIME);
        if misfits.len() >= MISFITS_MAX && !misfits.contains_key(&name) {
            misfits.clear();
        }
        let earlier = misfits.get(&name).filter(|it| !it.has_fitted && batch.upload.began < it.last_seen + DOUBT_TIME);
        let first_seen = earlier.map_or(batch.seal.at, |it| it.first_seen);
        let name_of_copies = batch.upload.terms.name_of_copies();
        misfits.insert(
            name,
            Misfit { first_seen, last_seen: Instant::now(), link: batch.link, name_of_copies, has_fitted: false },
        );
        first_seen
    }

    /// The batch has fitted, or is refused for good.
    fn settle(&self, batch: &Unnamed, has_fitted: bool) {
        let mut misfits = self.0.lock();
        if let Some(misfit) = misfits.remove(&batch.name()).filter(|_| has_fitted) {
            let name_of_copies = batch.upload.terms.name_of_copies();
            misfits.insert(batch.name(), Misfit { last_seen: Instant::now(), name_of_copies, has_fitted, ..misfit });
        }
    }

    /// The queue's batches that have been told to come again, or have come and are among these unsaved uploads.
    fn on_their_way(&self, batch: &Unnamed, unsaved: &[(String, Instant)]) -> Vec<StateTransition> {
        let is_on_its_way = |it: &Misfit| {
            let is_awaited = !it.has_fitted && it.last_seen.elapsed() < DOUBT_TIME;
            is_awaited || (it.has_fitted && unsaved.iter().any(|(name, _)| *name == it.name_of_copies))
        };
        let misfits = self.0.lock();
        let found = misfits.iter().filter(|((queue, _), it)| *queue == batch.upload.queue && is_on_its_way(it));
        found.map(|(_, it)| it.link).collect()
    }

    /// Whether a batch that is being held ends where this one starts, or one of these uploads has yet to show where it ends.
    fn may_come_before<'a>(&self, batch: &Unnamed, mut uploads: impl Iterator<Item = &'a str>) -> bool {
        let misfits = self.0.lock();
        let is_held = |((queue, _), it): &(&(QueueName, Digest), &Misfit)| {
            *queue == batch.upload.queue && !it.has_fitted && it.last_seen.elapsed() < DOUBT_TIME
        };
        let held = Vec::from_iter(misfits.iter().filter(is_held).map(|(_, it)| it));
        held.iter().any(|it| it.link.end == batch.link.start && it.link.start != it.link.end)
            || uploads.any(|name| held.iter().all(|it| it.name_of_copies != name))
    }
}

impl Unnamed<'_> {
    fn name(&self) -> (QueueName, Digest) {
        (self.upload.queue.clone(), self.seal.digest)
    }

    /// The end of the chain, once every waiting batch that can be proven has been.
    fn expected_tip(&self, state: &State) -> Tip {
        let tip =
            state.standing(&self.upload.queue).and_then(|it| it.tips.get(&self.chain)).copied().unwrap_or_default();
        let is_of_chain =
            |key_set| state.queue(&self.upload.queue).is_some_and(|it| it.sets[key_set].chain == self.chain);
        let waiting = state.batches(&self.upload.queue).filter(|(_, batch)| is_of_chain(batch.key_set));
        waiting.fold(tip, |tip, (id, batch)| {
            tip.after(id, batch.link, !batch.is_cancelled() && batch.link.is_none_or(|link| tip.admits(link)))
        })
    }
}

/// Whether `last` may fit, or some of `links` lead to it from one that may. Each link is followed once, so a cycle leads nowhere.
fn leads_back(
    last: StateTransition,
    mut links: Vec<StateTransition>,
    may_fit: impl Fn(StateTransition) -> bool,
) -> bool {
    let mut found = vec![last];
    while let Some(link) = found.pop() {
        if may_fit(link) {
            return true;
        }
        found.extend(links.extract_if(.., |before| before.end == link.start));
    }
    false
}

fn misfit(tip: Tip) -> String {
    let why = match tip {
        Tip::Proof { id, .. } => format!("it does not start where batch {id} ends, which is the end of the chain"),
        Tip::Free | Tip::Failure { .. } => "it may not be the chain's first batch, beside an earlier upload".into(),
        Tip::Unknown { last_lost } => format!("a restore lost batch {last_lost}, so the chain's end is not known"),
    };
    format!("batch not saved: {why}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_run_of_batches_leads_back_to_the_chains_end() {
        let link = |(start, end): (u8, u8)| StateTransition { start: [start; 32], end: [end; 32], rewinds: false };
        let leads = |links: &[(u8, u8)]| {
            leads_back(link((3, 4)), links.iter().copied().map(link).collect(), |it| it.start == [1; 32])
        };
        assert!(leads(&[(3, 4), (1, 2), (9, 3), (2, 3)]));
        assert!(!leads(&[(3, 4), (1, 2)]) && !leads(&[(3, 4), (2, 3)]));
        assert!(!leads(&[(3, 4), (4, 3), (3, 3), (1, 2)]));
    }
}
