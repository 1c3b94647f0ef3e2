//! Which link gets a worker's name, when a second comes while the first is open.
//!
//! The second link is a *rival*, until its inventory says which process it belongs to. Usually the worker has dialled
//! again or restarted, and the first link is dead, so the rival takes the name. But a process that has lost the name to
//! another, and comes back, is a *twin*: two processes run with one certificate. If a twin took the name too, neither would
//! keep it for long enough to work. So a twin's link stays open and unused, and the status names it.
//!
//! The process that has the name may be the dead one, if its inventory was held up until after its successor's. So it
//! keeps the name from a twin only while it answers.

use std::collections::{BTreeMap, VecDeque};

use tutti_protocol::{Hello, Inventory, Order, Report};

use super::Scheduler;
use crate::workers::{Worker, WorkerId};
use crate::{Action, LinkId};

/// How many of the processes that have lost one name are remembered.
const DISPLACED_MAX: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Rivals {
    /// The daemon bounds how many links one name has.
    by_link: BTreeMap<LinkId, Rival>,
    /// By worker: the boot numbers of the processes that lost its name while they were connected, the latest first.
    displaced: BTreeMap<WorkerId, VecDeque<u32>>,
}

#[derive(Debug)]
struct Rival {
    hello: Hello,
    is_twin: bool,
}

impl Rivals {
    pub fn add(&mut self, link: LinkId, hello: Hello) {
        self.by_link.insert(link, Rival { hello, is_twin: false });
    }

    pub fn remove(&mut self, link: LinkId) {
        self.by_link.remove(&link);
    }

    /// A new name has this place in the list of workers.
    pub fn forget(&mut self, id: WorkerId) {
        self.displaced.remove(&id);
    }
}

impl Scheduler {
    /// Takes a report, if its link is a rival's. An inventory may give that link its worker's name.
    pub(super) fn hear_rival(&mut self, link: LinkId, report: &Report) {
        let Some(rival) = self.rivals.by_link.get_mut(&link) else { return };
        if let Report::Inventory(inventory) = report {
            let holder = self.workers.named(&rival.hello.name).filter(|&id| self.workers[id].link.is_some());
            if let Some(id) = holder
                && let Some(holders_boot) = self.workers[id].boot.filter(|&boot| boot != inventory.boot)
            {
                let displaced = self.rivals.displaced.entry(id).or_default();
                rival.is_twin = displaced.contains(&inventory.boot);
                if !rival.is_twin {
                    displaced.push_front(holders_boot);
                    displaced.truncate(DISPLACED_MAX);
                }
            }
            if !rival.is_twin {
                let hello = rival.hello.clone();
                self.rivals.remove(link);
                return self.connect(link, &hello);
            }
            // A twin is not told when batches end, so it must let go of them now.
            self.out.push(Action::Send(link, Order::Batches(Vec::new())));
        }
        // A twin has no work to hand over.
        if rival.is_twin && matches!(report, Report::Draining | Report::Inventory(Inventory { is_draining: true, .. }))
        {
            self.out.push(Action::Send(link, Order::Dismiss));
        }
    }

    /// Frees each name whose worker does not answer, if a twin is waiting for it.
    pub(super) fn make_way_for_twins(&mut self) {
        let twins = self.rivals.by_link.values().filter(|rival| rival.is_twin);
        for id in Vec::from_iter(twins.filter_map(|twin| self.workers.named(&twin.hello.name))) {
            if self.workers.has_stopped_answering(id, self.now, &self.config.tuning) {
                self.hang_up(id);
            }
        }
    }

    /// Closes the links of a worker's twins, once its name is free. They dial again, and one gets the name.
    pub(super) fn release_twins(&mut self, id: WorkerId) {
        let name = &*self.workers[id].name;
        for (link, _) in self.rivals.by_link.extract_if(.., |_, rival| rival.is_twin && rival.hello.name == name) {
            self.out.push(Action::Disconnect(link));
        }
    }

    /// For each twin: the problem in words, and the worker whose name it has.
    pub(super) fn twin_problems(&self) -> impl Iterator<Item = (String, &Worker)> {
        self.rivals.by_link.values().filter(|rival| rival.is_twin).filter_map(|Rival { hello, .. }| {
            let worker = &self.workers[self.workers.named(&hello.name)?];
            let problem = format!(
                "two processes have this name, on {} and on {}, and the second gets no work; \
                 stop one, or give each a certificate of its own",
                worker.host, hello.host
            );
            Some((problem, worker))
        })
    }
}
