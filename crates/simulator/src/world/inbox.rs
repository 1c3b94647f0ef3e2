//! The leader's processor. Each event keeps the leader busy for a while, and what arrives meanwhile waits in its inbox.

use std::collections::VecDeque;
use std::time::Duration;

use tutti_protocol::{JobId, Order};
use tutti_scheduler::{Action, Event};

use super::World;
use super::news::News;
use crate::{Defect, LeaderCosts};

/// What a leader's frequent events wait in. Its other events go ahead, as they take the real leader's lock in turn.
#[derive(Default)]
pub(super) struct Inbox {
    unread: VecDeque<Unread>,
    pub busy_until: Duration,
    /// How many times as long as usual the leader takes, and until when.
    pub slow: (u32, Duration),
}

#[allow(clippy::large_enum_variant, reason = "nearly all are the large one")]
pub(super) enum Unread {
    /// What has come on a link, with the batch that it is about, if any.
    FromLink(usize, Event, Option<JobId>),
    /// A tick is due. It waits behind the reports that had arrived by then.
    Tick,
}

impl World<'_> {
    /// Has a leader read something now, or once it has read all that came before.
    pub(super) fn put_in_inbox(&mut self, index: usize, unread: Unread) {
        let jumps_queue = matches!(unread, Unread::Tick) && self.scenario.defect == Some(Defect::TicksFirst);
        let inbox = &mut self.leading(index).inbox;
        // Even a tick that jumps the queue takes turns with the links, as two threads do at a lock.
        inbox.unread.insert(if jumps_queue { inbox.unread.len().min(1) } else { inbox.unread.len() }, unread);
        if inbox.unread.len() == 1 {
            self.read_inbox(index);
        }
    }

    /// Reads the inbox for as long as the leader is free, and comes back for the rest.
    pub(super) fn read_inbox(&mut self, index: usize) {
        let now = self.now;
        loop {
            let inbox = &mut self.leading(index).inbox;
            if inbox.busy_until > now && !inbox.unread.is_empty() {
                let busy_for = inbox.busy_until - now;
                return self.tell_after(index, busy_for, News::Free);
            }
            match inbox.unread.pop_front() {
                Some(Unread::FromLink(link, event, job)) => self.read_link(link, event, job),
                Some(Unread::Tick) => {
                    self.leading(index).tick_at = None;
                    self.handle(index, Event::Tick);
                }
                None => return,
            }
        }
    }

    /// Keeps a leader busy for the time that an event and its actions take.
    pub(super) fn charge(&mut self, index: usize, is_tick: bool, actions: &[Action]) {
        if self.client.has_begun {
            let is_briefing =
                |it: &&Action| matches!(it, Action::Send(_, Order::Batches(_) | Order::Crowded(_) | Order::Expect(_)));
            self.referee.record.briefings += actions.iter().filter(is_briefing).count() as u64;
            self.referee.record.forecasts = self.leading(index).scheduler.forecasts_made();
        }
        let (Some(LeaderCosts { event, action, tick_per_slice, .. }), now) = (self.scenario.leader_costs, self.now)
        else {
            return;
        };
        let mut cost = event + action * actions.len() as u32;
        if is_tick {
            let jobs =
                Vec::from_iter(self.leading(index).jobs.iter().filter(|(_, it)| it.is_loaded).map(|(&job, _)| job));
            cost += tick_per_slice * jobs.into_iter().map(|job| self.referee.statement(job).slices).sum::<u32>();
        }
        let (factor, slow_until) = self.leading(index).inbox.slow;
        if now < slow_until {
            cost *= factor;
        }
        if self.client.has_begun {
            self.referee.record.leader_busy += cost;
        }
        let rests = is_tick && self.scenario.defect != Some(Defect::TicksFirst);
        let leading = self.leading(index);
        leading.inbox.busy_until = leading.inbox.busy_until.max(now) + cost;
        if rests {
            leading.scheduler.on_tick_ended(leading.inbox.busy_until);
        }
    }
}
