//! A client's request for one batch, as a standby that never dies would hold it. The coordinator's own [`Fate`] decides when it is
//! answered, and no refusal may be false: a request that was refused has saved nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use tutti_protocol::JobId;
use tutti_records::Subject;
use tutti_scheduler::fate::{Ending, Fate, Step};

use super::World;
use crate::model;

#[derive(Default)]
pub(super) struct Requests {
    /// By batch. A request that has ended is followed by a new one.
    open: Vec<Option<Request>>,
    refused: BTreeSet<JobId>,
    saved: BTreeSet<JobId>,
}

#[derive(Default)]
struct Request {
    fate: Fate,
    began: Duration,
    jobs: Vec<JobId>,
    /// The coordinator and the epoch of a try that has not ended.
    tried: Option<(usize, u64)>,
}

impl World<'_> {
    /// A leader has been given the batch, as this job.
    pub(super) fn begin_try(&mut self, batch: usize, index: usize, job: JobId) {
        let epoch = self.leading(index).term.epoch();
        let request = self.request(batch);
        request.fate.try_in(Some(epoch));
        request.jobs.push(job);
        request.tried = Some((index, epoch));
    }

    /// Ends the request's try. One that reached no leader ends only as `Undelivered`.
    pub(super) fn end_try(&mut self, batch: usize, ending: Ending) {
        let filling_time = self.scenario.batches[batch].filling.map_or(Duration::ZERO, |filling| filling.time);
        let (now, full_at) = (self.now, self.referee.record.batches[batch].submitted_at + filling_time);
        let request = self.request(batch);
        let (tried, sealed_at) = (request.tried.take(), (full_at <= now).then(|| full_at.max(request.began)));
        match (tried, ending) {
            (Some(_), _) => {}
            (None, Ending::Undelivered) => request.fate.try_in(None),
            (None, _) => return,
        }
        let mut step = request.fate.after(ending, now, sealed_at);
        if step == Step::LookUp {
            let is_absent = tried.and_then(|tried| self.is_absent(batch, tried)) == Some(true);
            step = self.request(batch).fate.after(Ending::LookedUp { is_absent }, now, sealed_at);
        }
        match step {
            Step::Try | Step::Wait | Step::Confirm | Step::LookUp => {}
            Step::HangUp => self.end_request(batch),
            Step::Answer | Step::NoLeader => {
                for job in std::mem::take(&mut self.request(batch).jobs) {
                    self.client.requests.refused.insert(job);
                    self.check_refusal(job);
                }
                self.end_request(batch);
            }
        }
    }

    /// The request has its id, or its client has hung up.
    pub(super) fn end_request(&mut self, batch: usize) {
        self.client.requests.open.get_mut(batch).and_then(Option::take);
    }

    pub(super) fn note_saved(&mut self, job: JobId) {
        self.client.requests.saved.insert(job);
        self.check_refusal(job);
    }

    fn check_refusal(&mut self, job: JobId) {
        let Requests { refused, saved, .. } = &self.client.requests;
        let is_false = refused.contains(&job) && saved.contains(&job);
        self.referee.require(!is_false, "refusal", || format!("a request that was refused has saved {job:?}"));
    }

    /// Whether the term that was tried lacks the batch, if it still leads and can tell at once.
    fn is_absent(&self, batch: usize, (index, epoch): (usize, u64)) -> Option<bool> {
        let view = self.coordinators[index].leading.as_ref().filter(|it| it.term.epoch() == epoch)?.term.view();
        let queue = model::queue_name(self.scenario.batches[batch].queue);
        let (id, key) = (self.named_id(batch), self.idempotency_key(batch));
        let of_id = id.into_iter().flat_map(|id| Subject::of_id(&queue, id));
        let subjects = of_id.chain(key.iter().map(|key| Subject::of_key(&queue, key))).collect();
        let (state, earlier) = (view.state(), view.earlier(subjects).now_or_never()?.ok()?);
        let has_id = id.is_some_and(|id| state.given_id(&earlier, &queue, id).is_some());
        Some(!has_id && key.is_none_or(|key| state.key(&earlier, &queue, &key).is_none()))
    }

    fn request(&mut self, batch: usize) -> &mut Request {
        let (open, began) = (&mut self.client.requests.open, self.now);
        open.resize_with(open.len().max(batch + 1), || None);
        open[batch].get_or_insert_with(|| Request { began, ..Request::default() })
    }
}
