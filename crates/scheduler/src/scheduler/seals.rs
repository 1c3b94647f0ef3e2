//! What happens when an upload ends: its batch is saved, is refused, or is held until the scheduler can tell which.
//!
//! ```text
//!  Sealed ─▶ EarlierIds ─▶ RollCall ─▶ Connecting ─▶ Save
//!                │            │            │
//!                └────────────┴────────────┴───────▶ Refuse
//! ```
//!
//! Most seals pass all three waits at once, and each wait has a deadline. A held batch still counts as open: it has no place
//! in the backlog, and so keeps nothing from the batches that it waits for.

use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::JobId;
use tutti_records::BatchId;

use super::Scheduler;
use crate::{Action, Refusal, Shortage};

/// How long an upload that names its id waits for the batches before it. A change of leader takes less.
pub const EARLIER_IDS_WAIT_MAX: Duration = Duration::from_secs(5);
/// How long a seal waits to learn whether quiet workers are there. A dead one is given up within about 3 s.
const ROLL_CALL_WAIT_MAX: Duration = Duration::from_secs(4);
/// How long a seal waits for a new leader's workers. They dial about twice a second.
const CONNECTING_WAIT_MAX: Duration = Duration::from_secs(3);

/// An [`Event::Sealed`](crate::Event::Sealed) that has no answer yet.
#[derive(Debug)]
pub(super) struct HeldSeal {
    job: JobId,
    named_id: Option<BatchId>,
    inputs: Vec<Bytes>,
    wait: Wait,
    waits_until: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    /// For the ledger to give out the ids before the named one.
    EarlierIds,
    /// For quiet workers to answer their probes.
    RollCall,
    /// For workers that are on their way, or their keys.
    Connecting,
}

enum Decision {
    Save,
    Refuse(Refusal),
    Hold(Wait),
}

impl Wait {
    fn time_max(self) -> Duration {
        match self {
            Wait::EarlierIds => EARLIER_IDS_WAIT_MAX,
            Wait::RollCall => ROLL_CALL_WAIT_MAX,
            Wait::Connecting => CONNECTING_WAIT_MAX,
        }
    }
}

impl Scheduler {
    /// A queue's uploads that have yet to be saved or refused, each with its idempotency key, and when its first copy began.
    pub fn unsaved_uploads(&self, queue: &str) -> impl Iterator<Item = (JobId, &str, std::time::Duration)> {
        self.queues.named(queue).into_iter().flat_map(|queue| queue.unsaved_uploads())
    }

    pub(super) fn on_sealed(&mut self, job: JobId, named_id: Option<BatchId>, inputs: Vec<Bytes>) {
        let wait = Wait::EarlierIds;
        self.held_seals.push(HeldSeal { job, named_id, inputs, wait, waits_until: self.now + wait.time_max() });
        self.answer_seals();
    }

    /// A later copy of an upload replaces only one that may have broken off. A held seal keeps its deadline.
    pub(super) fn withdraw_unless_sealed(&mut self, job: JobId) {
        if !self.held_seals.iter().any(|seal| seal.job == job) {
            self.on_withdrawn(job);
        }
    }

    /// A report may be what a seal waits for. Counting the workers is left to a tick, which deals with many reports at once.
    pub(super) fn wake_seals(&mut self) {
        if self.held_seals.iter().any(|seal| seal.wait != Wait::EarlierIds) {
            self.tick_soon();
        }
    }

    /// Answers each seal that need wait no longer, the oldest first.
    pub(super) fn answer_seals(&mut self) {
        let now = self.now;
        for seal @ HeldSeal { job, named_id, .. } in std::mem::take(&mut self.held_seals) {
            match self.decide(&seal) {
                Decision::Save => {
                    self.out.push(Action::Save { job });
                    self.with_queue(job, |queue, out| queue.on_sealed(job, named_id, seal.inputs, now, out));
                }
                Decision::Refuse(why) => {
                    if let Refusal::Shortage(_) = why {
                        self.count_refusal(job, seal.inputs.len() as u32);
                    }
                    self.out.push(Action::Refuse { job, why });
                    self.on_withdrawn(job);
                }
                Decision::Hold(wait) => {
                    if wait == Wait::RollCall {
                        self.workers.call_roll(now, &self.config.tuning, &mut self.out);
                    }
                    let waits_until = if wait == seal.wait { seal.waits_until } else { now + wait.time_max() };
                    self.held_seals.push(HeldSeal { wait, waits_until, ..seal });
                }
            }
        }
    }

    fn count_refusal(&mut self, job: JobId, slices: u32) {
        if let Some(queue) = self.queues.of_mut(job)
            && let Some(set) = queue.keys_to_save_under(job)
        {
            queue.history.sizes.push_refused(set, slices, queue.settings.cadence, self.now);
        }
    }

    fn decide(&self, &HeldSeal { job, named_id, ref inputs, wait, waits_until }: &HeldSeal) -> Decision {
        let upload = self.queues.of(job).and_then(|queue| Some((queue, queue.keys_to_save_under(job)?)));
        let Some((queue, set)) = upload else { return Decision::Refuse(Refusal::Outdated) };
        let may_wait_for = |what| wait != what || self.now < waits_until;
        if let Some(id) = named_id.filter(|&id| id != queue.next_id()) {
            let may_come = id > queue.next_id() && may_wait_for(Wait::EarlierIds);
            return if may_come { Decision::Hold(Wait::EarlierIds) } else { Decision::Refuse(Refusal::OutOfTurn) };
        }
        let (size, survey) = (inputs.len() as u32, self.survey());
        if wait != Wait::Connecting && may_wait_for(Wait::RollCall) && survey.needs_roll_call(queue.name(), set, size) {
            return Decision::Hold(Wait::RollCall);
        }
        let Err(refused) = survey.admission_at(queue.name(), set, size) else { return Decision::Save };
        let are_workers_coming = match refused.why {
            // A key that has lost its last holder is fetched at once.
            Shortage::Connecting { .. } | Shortage::Keys { .. } => true,
            // Only a moment after it joins does a worker answer its first probe, and say which keys it holds.
            Shortage::Workers { .. } | Shortage::Unable { .. } | Shortage::Room { .. } => wait == Wait::Connecting,
            Shortage::Backlog { .. } => false,
        };
        if are_workers_coming && may_wait_for(Wait::Connecting) {
            return Decision::Hold(Wait::Connecting);
        }
        Decision::Refuse(Refusal::Shortage(refused))
    }
}
