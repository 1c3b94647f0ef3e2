//! How a coordinator's process opens its ledger, bids to lead and streams its outcomes, as the real daemon does.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::sleep;
use tutti_ledger::admin::{self, Copies};
use tutti_ledger::{Ledger, Options, Term};
use tutti_records::{BatchId, LedgerId, QueueName};
use tutti_store::Endpoint;

use super::coordinator::RETRY_PAUSE;
use super::news::News;
use super::{Step, World};
use crate::disk::Disk;
use crate::paths::{Caller, ToArchive, ToMirror};
use crate::{Defect, model};

impl World<'_> {
    /// What `tutti ledger init` does.
    pub(super) async fn make_ledger(&self) {
        let (copies, id) = (Copies::new(self.storage.archive.clone()), LedgerId { made_ms: 1, random: 0 });
        admin::init(&copies, id, self.mirrors() as u8, None).await.expect("the archive is new");
    }

    pub(super) fn mirrors(&self) -> usize {
        if self.scenario.defect == Some(Defect::NoFencing) { 1 } else { self.scenario.coordinators }
    }

    /// Opens a ledger on a mirror's disk, and lets the others reach it.
    pub(super) fn open_ledger(&self, caller: Caller, archive: Arc<Disk>, disk: Arc<Disk>) -> Ledger {
        let number = caller.coordinator % self.mirrors(); // The twin is a copy of the first.
        let path_to =
            |mirror| (mirror as u8, Arc::new(ToMirror { caller: caller.clone(), mirror }) as Arc<dyn Endpoint>);
        let others = (0..self.mirrors()).filter(|&mirror| mirror != number).map(path_to).collect();
        let mut options = Options { number: number as u8, name: caller.coordinator.to_string(), ..Options::default() };
        options.periods.heartbeat *= self.scenario.heartbeat_slowness;
        options.periods.silence *= self.scenario.heartbeat_slowness;
        options.nonce = model::mix([caller.coordinator as u64, caller.life.into()]);
        options.pack_entries = self.scenario.archive.map_or(options.pack_entries, |archive| archive.pack_entries);
        let archive = ToArchive { caller: caller.clone(), archive, defect: self.scenario.defect };
        let ledger = Ledger::open(Arc::new(archive), disk, others, options);
        caller.paths.lock().ends[caller.coordinator].mirror = Some(ledger.mirror());
        ledger
    }

    pub(super) fn campaign(&mut self, index: usize) {
        let ledger = self.ledger_of(index);
        self.spawn(index, async move { News::Elected(lead(&ledger).await) });
    }

    /// Shows the referee each further outcome as soon as this coordinator would serve it, for as long as its process lives.
    pub(super) fn stream_outcomes(&mut self, index: usize) {
        let (mut confirmed, post) = (self.ledger_of(index).confirmed(), self.post.clone());
        let queues = 0..self.scenario.queues.len();
        let mut shown: BTreeMap<(usize, QueueName), BatchId> =
            queues.map(|queue| ((queue, model::queue_name(queue)), self.referee.last_published(queue))).collect();
        self.coordinators[index].streams.spawn(async move {
            loop {
                let (view, mut is_behind) = (confirmed.borrow_and_update().clone(), false);
                for ((queue, name), last) in &mut shown {
                    let Some(view) = &view else { break };
                    let last_published = view.state().progress(name).last_published;
                    if last_published > *last {
                        for outcome in view.outcomes(name, *last + 1..last_published + 1).await.unwrap_or_default() {
                            *last += 1;
                            _ = post.send(Step::Outcome(*queue, *last, outcome));
                        }
                    }
                    is_behind |= last_published > *last;
                }
                if is_behind {
                    sleep(RETRY_PAUSE).await;
                } else if confirmed.changed().await.is_err() {
                    return;
                }
            }
        });
    }
}

/// How often a standby asks whether its leader is slow. A daemon asks more often, which would slow every run.
const LEADER_POLL_PERIOD: std::time::Duration = std::time::Duration::from_millis(50);

pub(super) async fn lead(ledger: &Ledger) -> Term {
    loop {
        let is_slow = async {
            while !ledger.is_leader_slow() {
                sleep(LEADER_POLL_PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            () = ledger.vacancy() => {}
            () = is_slow => {}
        }
        if let Ok(term) = ledger.bid().await {
            return term;
        }
    }
}
