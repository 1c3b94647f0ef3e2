//! A worker opens sets of keys, fetches their slices' keys, and reads those into memory.

use std::time::Duration;

use tutti_protocol::{KeyId, SrsId};
use tutti_scheduler::{KeyAction, Workload};

use super::World;
use super::news::WorkerStep;
use super::worker::MSM_POINTS;
use crate::{Downloads, Keys, model};

/// The share of a core that a fetcher gets while the worker is proving, which is Linux's for its priority.
const FETCH_SHARE_WHEN_BUSY: f64 = 0.1;
/// A fetch goes in steps of this many MSMs' time.
const FETCH_STEP_MSMS: f64 = 1.0;
/// A download goes in steps of between these times, each at one rate.
const DOWNLOAD_STEP_MIN: Duration = Duration::from_millis(10);
const DOWNLOAD_STEP_MAX: Duration = Duration::from_millis(100);

impl World<'_> {
    /// What a leader learns by opening a set of keys.
    pub(super) fn workload(&self, keys: usize) -> Workload {
        let Keys { workload, slice_size, .. } = &self.scenario.keys[keys];
        let key_bytes = (workload.key_bytes as f64 * slice_size) as u64;
        Workload { key_bytes, msm_points: (MSM_POINTS * slice_size) as f32, ..workload.clone() }
    }

    /// Begins to open the sets that the leader has named, and deletes the keys that none of them uses.
    pub(super) fn follow_key_sets(&mut self, index: u32) {
        let named = self.process(index).agenda.key_sets().unwrap_or_default().to_vec();
        let is_used = |key: &KeyId| named.iter().any(|keys| keys.srs == key.srs);
        self.workers[index as usize].disk.retain(|key, _| is_used(key));
        self.process(index).keys.retain(is_used);
        for keys in &named {
            if !self.process(index).agenda.is_open(keys.id()) {
                self.open_later(index, model::keys_of(&keys.manifest), Duration::ZERO);
            }
        }
    }

    pub(super) fn open_keys(&mut self, index: u32, keys: usize) {
        self.process(index).opening.remove(&keys);
        if self.now < self.hidden_until[keys] {
            return self.close_keys(index, keys);
        }
        let able_at = self.able_at(index, keys);
        if self.now < able_at {
            return self.open_later(index, keys, able_at - self.now);
        }
        let (tasks, runs_max) = (self.scenario.keys[keys].workload.tasks.clone(), self.runs_max(index, keys));
        self.with_agenda(index, |agenda, reports| agenda.on_opened(model::set_id(keys), tasks, runs_max, reports));
    }

    /// The worker says that it cannot prove with a set, and opens it again once it can.
    pub(super) fn close_keys(&mut self, index: u32, keys: usize) {
        let process = self.workers[index as usize].process.as_mut().expect("only a running worker acts");
        process.forget(|run| self.referee.statement(run.job).keys == keys);
        self.with_agenda(index, |agenda, reports| agenda.on_unable(model::set_id(keys), "a fault".into(), reports));
        self.open_later(index, keys, self.able_at(index, keys) - self.now);
        self.wake(index);
    }

    /// Gives the key thread and the fetchers their next chores.
    pub(super) fn tend_keys(&mut self, index: u32) {
        while let Some(chore) = self.process(index).agenda.next_key_action() {
            match chore {
                KeyAction::Delete(key) => _ = self.workers[index as usize].disk.remove(&key),
                KeyAction::Precompute(..) => unreachable!("a simulated worker offers no keys to precompute"),
                KeyAction::Prepare(sets) => {
                    for (set, slices) in sets {
                        let keys = (0..self.scenario.keys.len()).find(|&keys| model::set_id(keys) == set);
                        let srs = self.scenario.keys[keys.expect("only a named set is prepared for")].srs_id();
                        for key in slices.into_iter().map(|slice| KeyId { srs, slice }) {
                            if self.load_key(index, key).is_none() {
                                self.with_agenda(index, |agenda, reports| agenda.on_key_lost(key, reports));
                            }
                        }
                    }
                }
            }
        }
        for (keys, set) in self.scenario.keys.iter().enumerate() {
            let (srs, is_hidden) = (set.srs_id(), self.now < self.hidden_until[keys]);
            let is_downloaded = self.scenario.network.downloads.is_some();
            while let process = self.process(index)
                && (is_downloaded || process.fetching.iter().all(|key| key.srs != srs))
                && process.agenda.is_open(model::set_id(keys))
                && let Some(key) = process.agenda.next_fetch(srs, set.workload.slices())
            {
                process.fetching.insert(key);
                let pause = if is_hidden { self.hidden_until[keys] - self.now } else { Duration::ZERO };
                let whole = match self.scenario.network.downloads {
                    Some(_) => self.workload(keys).key_bytes as f64,
                    None => self.scenario.machines.fetch_msms * set.slice_size,
                };
                self.after_for_worker(pause, index, WorkerStep::Fetching(key, whole));
            }
        }
    }

    pub(super) fn go_on_fetching(&mut self, index: u32, key: KeyId, left: f64) {
        let is_full = self.now < self.workers[index as usize].disk_full_until;
        let left = if is_full { self.scenario.machines.fetch_msms } else { left };
        if left > 0.0 {
            let share = if self.process(index).tasks.is_empty() { 1.0 } else { FETCH_SHARE_WHEN_BUSY };
            let (time, done) = match self.scenario.network.downloads {
                Some(limits) => self.download_step(index, limits, left),
                None => (self.time_for(index, FETCH_STEP_MSMS), FETCH_STEP_MSMS * share),
            };
            return self.after_for_worker(time, index, WorkerStep::Fetching(key, left - done));
        }
        self.process(index).fetching.remove(&key);
        if self.process(index).agenda.key_sets().unwrap_or_default().iter().any(|keys| keys.srs == key.srs) {
            self.workers[index as usize].disk.insert(key, true);
            self.record_key(index, key);
        }
        self.with_agenda(index, |agenda, reports| agenda.on_key_fetched(key, reports));
    }

    /// How long a download's next step takes, and how many of the bytes that are `left` it brings.
    fn download_step(&mut self, index: u32, limits: Downloads, left: f64) -> (Duration, f64) {
        if self.now >= self.downloads.1 + DOWNLOAD_STEP_MIN {
            let processes = self.workers.iter().flat_map(|worker| &worker.process);
            self.downloads = (processes.map(|process| process.fetching.len()).sum(), self.now);
        }
        let own = self.process(index).fetching.len() as f64;
        let rate = limits.connection.min(limits.worker / own).min(limits.store / self.downloads.0 as f64);
        let bytes = left.min(rate * DOWNLOAD_STEP_MAX.as_secs_f64());
        (Duration::from_secs_f64(bytes / rate).max(DOWNLOAD_STEP_MIN), bytes)
    }

    fn record_key(&mut self, index: u32, key: KeyId) {
        let record = &mut self.referee.record;
        record.keys_fetched += 1;
        record.workers.entry(index).or_default().keys_fetched_at.push(self.now);
        if key.srs == self.scenario.keys[0].srs_id() && self.unserved.remove(&key.slice) {
            record.keys_fetched_until_served = record.keys_fetched;
        }
    }

    pub(super) fn record_homes(&mut self, index: u32, srs: SrsId, count: usize) {
        let homes = &mut self.referee.record.workers.entry(index).or_default().homes;
        if srs == self.scenario.keys[0].srs_id() && homes.last().is_none_or(|&(_, last)| last != count) {
            homes.push((self.now, count));
        }
    }

    /// Reads a key into memory if it is not there, and returns whether it had to. `None` if the key is damaged.
    pub(super) fn load_key(&mut self, index: u32, key: KeyId) -> Option<bool> {
        let worker = &mut self.workers[index as usize];
        let keys_max = self.scenario.machines.runs_max * worker.threads as usize;
        let keys = &mut worker.process.as_mut().expect("only a running worker acts").keys;
        let was_loaded = keys.iter().position(|&other| other == key).and_then(|place| keys.remove(place)).is_some();
        if !was_loaded && worker.disk.get(&key) != Some(&true) {
            worker.disk.remove(&key);
            return None;
        }
        keys.push_back(key);
        keys.drain(..keys.len().saturating_sub(keys_max));
        self.referee.record.keys_loaded += u32::from(!was_loaded && self.client.has_begun);
        Some(!was_loaded)
    }

    fn open_later(&mut self, index: u32, keys: usize, delay: Duration) {
        if self.process(index).opening.insert(keys) {
            self.after_for_worker(delay, index, WorkerStep::Open(keys));
        }
    }

    /// When a worker can next open a set of keys.
    fn able_at(&self, index: u32, keys: usize) -> Duration {
        let unable_until = self.workers[index as usize].unable_until.get(&keys).copied().unwrap_or_default();
        self.now.max(unable_until).max(self.hidden_until[keys])
    }
}
