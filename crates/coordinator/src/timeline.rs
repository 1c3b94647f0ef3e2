//! What happened during the last few proofs. It lives in the leader's memory, and is only for people to look at.

use std::collections::VecDeque;
use std::time::Duration;

use tutti_api::{Moment, Note, Timeline};
use tutti_ledger::BatchId;
use tutti_protocol::JobId;

/// Finished timelines that are kept.
const TIMELINES_MAX: usize = 64;
/// The most notes kept for each slice. A proof without faults has five.
const NOTES_PER_SLICE_MAX: usize = 16;
const NOTES_EXTRA_MAX: usize = 1024;

/// One batch's notes, timed from when this leader first heard of it.
struct Recording {
    job: JobId,
    batch_id: Option<BatchId>,
    began: Duration,
    /// Present once the batch has its outcome.
    ended_ms: Option<f64>,
    events: Vec<Moment>,
}

pub(crate) struct Timelines {
    slices: u32,
    open: Vec<Recording>,
    closed: VecDeque<Recording>,
}

impl Timelines {
    pub fn new(slices: u32) -> Self {
        Timelines { slices, open: Vec::new(), closed: VecDeque::new() }
    }

    pub fn get(&self, id: BatchId) -> Option<Timeline> {
        let found = self.open.iter().chain(&self.closed).find(|timeline| timeline.batch_id == Some(id))?;
        Some(Timeline { batch_id: id, slices: self.slices, ended_ms: found.ended_ms, events: found.events.clone() })
    }

    pub fn id(&self, job: JobId) -> Option<BatchId> {
        self.open.iter().find(|timeline| timeline.job == job)?.batch_id
    }

    pub fn set_id(&mut self, job: JobId, id: BatchId, now: Duration) {
        self.open(job, now).batch_id = Some(id);
    }

    /// Adds a note to its batch's timeline, or if it concerns a worker, to every open one.
    pub fn add(&mut self, note: Note, now: Duration) {
        if let Some(job) = note.job() {
            self.open(job, now);
        }
        let notes_max = NOTES_EXTRA_MAX + NOTES_PER_SLICE_MAX * self.slices as usize;
        for timeline in &mut self.open {
            if note.job().is_none_or(|job| job == timeline.job) && timeline.events.len() < notes_max {
                timeline.events.push(Moment { at_ms: timeline.age_ms(now), note: note.clone() });
            }
        }
    }

    pub fn close(&mut self, job: JobId, now: Duration) {
        for timeline in self.open.extract_if(.., |timeline| timeline.job == job) {
            self.closed.truncate(TIMELINES_MAX - 1);
            self.closed.push_front(Recording { ended_ms: Some(timeline.age_ms(now)), ..timeline });
        }
    }

    pub fn discard(&mut self, job: JobId) {
        self.open.retain(|timeline| timeline.job != job);
    }

    fn open(&mut self, job: JobId, began: Duration) -> &mut Recording {
        let index = self.open.iter().position(|timeline| timeline.job == job).unwrap_or_else(|| {
            self.open.push(Recording { job, batch_id: None, began, ended_ms: None, events: Vec::new() });
            self.open.len() - 1
        });
        &mut self.open[index]
    }
}

impl Recording {
    fn age_ms(&self, now: Duration) -> f64 {
        now.saturating_sub(self.began).as_micros() as f64 / 1e3
    }
}
