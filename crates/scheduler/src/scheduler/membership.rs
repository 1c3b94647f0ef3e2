//! Workers that join, drain and leave.

use tutti_protocol::{Hello, Order};

use super::Scheduler;
use crate::queue::Queue;
use crate::workers::{Health, WorkerId};
use crate::{Action, LinkId, Note};

impl Scheduler {
    pub(super) fn on_joined(&mut self, link: LinkId, hello: Hello) {
        match self.workers.named(&hello.name).and_then(|id| self.workers[id].link) {
            Some(_) => self.rivals.add(link, hello),
            None => self.connect(link, &hello),
        }
    }

    /// Gives a name to a link, in place of any other.
    pub(super) fn connect(&mut self, link: LinkId, hello: &Hello) {
        let known = self.workers.named(&hello.name).or_else(|| self.workers.rename_predecessor(&hello.name));
        let id = known.unwrap_or_else(|| {
            let is_involved = |id| self.queues.busy().flat_map(Queue::proving).any(|batch| batch.involves(id));
            let id = self.workers.add(&hello.name, is_involved, self.now, &self.config.tuning);
            self.queues.proving_mut().for_each(|batch| _ = batch.account.bytes_sent.remove(&id));
            self.rivals.forget(id);
            self.workers[id].follow_key_sets(&self.key_sets.named());
            self.key_sets.placements.values_mut().for_each(|placement| placement.add_worker(id));
            id
        });
        self.hang_up(id);
        self.workers.connect(id, link, hello);
        self.out.send(&self.workers[id], Order::KeySets(self.key_sets.named()));
    }

    pub(super) fn hang_up(&mut self, id: WorkerId) {
        if let Some(link) = self.workers[id].link {
            self.on_left(id);
            self.out.push(Action::Disconnect(link));
        }
    }

    pub(super) fn on_left(&mut self, id: WorkerId) {
        if self.workers[id].link.is_some() {
            self.out.note(Note::Gone { worker: self.workers[id].name.clone() });
        }
        self.workers.disconnect(id, self.now);
        self.release_twins(id);
        self.on_abandoned(id, |_| true);
        self.tick_soon();
    }

    /// No ledger holds a drain, so the worker must know of it, to tell the next leader.
    pub(super) fn drain(&mut self, id: WorkerId, is_workers_word: bool) {
        self.workers[id].is_draining = true;
        self.workers[id].knows_of_drain |= is_workers_word;
        if !self.workers[id].knows_of_drain {
            self.out.send(&self.workers[id], Order::Drain);
        }
        self.workers.has_changed = true;
    }

    /// Dismisses each draining worker once no reply is wanted from it, and each of its keys has another holder that is
    /// staying, and can use it for the same queues. It must first have said that it knows, or its leaving could not be
    /// told from a link that broke.
    pub(super) fn dismiss_drained(&mut self) {
        for id in self.workers.ids() {
            let worker = &self.workers[id];
            let is_needed = || self.assignments.of(id).any(|run| !run.wanted.is_empty());
            if !worker.knows_of_drain || worker.health == Health::Gone || is_needed() {
                continue;
            }
            if !self.key_sets.placements.values().any(|placement| placement.depends_on(id, &self.workers)) {
                self.out.send(worker, Order::Dismiss);
                self.workers[id].health = Health::Gone;
                self.assignments.remove(id, |_| true);
            }
        }
    }

    /// Takes the keys of the workers that have gone for good out of the placement.
    pub(super) fn forget_departed(&mut self) {
        for id in self.workers.forget_departed(self.now, &self.config.tuning) {
            self.key_sets.placements.values_mut().for_each(|placement| placement.add_worker(id));
        }
    }
}
