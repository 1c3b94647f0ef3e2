//! Making faults happen.

use std::time::Duration;

use super::client::ANSWER_DEADLINE;
use super::news::WorkerStep;
use super::worker::Worker;
use super::{Step, World};
use crate::{Departure, Fault, Target};

impl World<'_> {
    pub(super) fn strike(&mut self, fault: Fault) {
        self.trace(|| format!("FAULT {fault:?}"));
        match fault {
            Fault::Kill { target, down, loses_disk, is_quiet } => {
                let index = self.find(target);
                if self.workers[index as usize].process.is_some() {
                    self.note_absence(index, down);
                    self.stop_worker(index, down, is_quiet);
                    self.workers[index as usize].disk.retain(|_, _| !loses_disk);
                }
            }
            Fault::Pause { target, length } => {
                let index = self.find(target);
                let until = self.note_absence(index, length);
                raise(&mut self.workers[index as usize].frozen_until, until);
            }
            Fault::Hang { target, length } => {
                let (index, until) = (self.find(target), self.last(length));
                raise(&mut self.workers[index as usize].hung_until, until);
            }
            Fault::Cancel { batch } => self.cancel(batch),
            Fault::CancelAtPublication { batch } => _ = self.to_cancel.insert(batch),
            Fault::Cut { target, length } => {
                let index = self.find(target);
                let until = self.note_absence(index, length);
                raise(&mut self.workers[index as usize].cut_until, until);
            }
            Fault::Redial { target } => {
                let index = self.find(target);
                self.hang_up(index);
                self.after_for_worker(Duration::from_millis(50), index, WorkerStep::Dial);
            }
            Fault::Slow { target, factor, length } => {
                let index = self.find(target);
                self.workers[index as usize].slow = (factor, self.now + length);
            }
            Fault::Lie { target, lie, times } => {
                let index = self.find(target);
                self.workers[index as usize].process.iter_mut().for_each(|process| process.lie = Some((lie, times)));
            }
            Fault::Rot { target } => {
                let index = self.find(target);
                self.workers[index as usize].disk.values_mut().for_each(|is_sound| *is_sound = false);
            }
            Fault::FillDisk { target, length } => {
                let (index, until) = (self.find(target), self.last(length));
                raise(&mut self.workers[index as usize].disk_full_until, until);
            }
            Fault::Drain { target } => {
                let index = self.find(target);
                if self.workers[index as usize].process.is_some() {
                    self.with_agenda(index, |agenda, reports| agenda.drain(reports));
                }
            }
            Fault::Replace { target, departure, down } => self.replace(self.find(target), departure, down),
            Fault::Join { workers } => {
                for _ in 0..workers {
                    let index = self.workers.len() as u32;
                    self.workers.push(Worker::new(index, &self.scenario.machines, &mut self.rng));
                    self.start_worker(index);
                }
            }
            Fault::LoseZone { zone, length, is_cut, has_leader } => self.lose_zone(zone, length, is_cut, has_leader),
            Fault::SlowZone { zone, length, path, has_leader } => self.slow_zone(zone, length, path, has_leader),
            Fault::KillLeader { down } => {
                self.last(down);
                self.leader().into_iter().for_each(|index| self.stop_coordinator(index, down));
            }
            Fault::PauseLeader { length } => self.cut_leader(length, true),
            Fault::SlowLeader { factor, length } => {
                let until = self.last(length);
                self.leader().into_iter().for_each(|index| self.leading(index).inbox.slow = (factor, until));
            }
            Fault::CutLeader { length } => self.cut_leader(length, false),
            Fault::FillStore { length } => {
                let until = self.last(length);
                raise(&mut self.storage.paths.lock().full_until, self.began + until);
                raise(&mut self.storage.troubled_until, until);
            }
            Fault::Unable { target, keys, length, is_quiet } => {
                let (index, until) = (self.find(target), self.last_for_some(length));
                raise(self.workers[index as usize].unable_until.entry(keys).or_default(), until);
                if !is_quiet && self.workers[index as usize].process.is_some() {
                    self.close_keys(index, keys);
                }
            }
            Fault::HideKeys { keys, length } => {
                let until = self.last_for_some(length);
                raise(&mut self.hidden_until[keys], until);
            }
            Fault::HideKeysFromStandbys { keys } => {
                for standby in self.coordinators.iter_mut().filter(|coordinator| coordinator.leading.is_none()) {
                    standby.hidden_keys.insert(keys);
                }
            }
            Fault::Operate { queue, operation } => self.operate(queue, operation),
            Fault::Revoke { worker } => self.revoke(format!("stranger-{worker}")),
            Fault::Disaster(disaster) => self.befall(disaster),
        }
    }

    fn replace(&mut self, index: u32, departure: Departure, down: Duration) {
        let worker = &mut self.workers[index as usize];
        if worker.process.is_none() {
            return;
        }
        worker.successor_after = Some(down);
        match departure {
            Departure::Notice(length) if worker.link.is_some() => {
                self.last(length);
                self.with_agenda(index, |agenda, reports| agenda.drain(reports));
                self.after_for_worker(length, index, WorkerStep::Exit);
            }
            _ => self.stop_worker(index, down, departure == Departure::Silent),
        }
    }

    /// The coordinator with the newest term.
    pub(super) fn leader(&self) -> Option<usize> {
        let epoch = |index: usize| Some((self.coordinators[index].leading.as_ref()?.term.epoch(), index));
        (0..self.coordinators.len()).filter_map(epoch).max().map(|(_, index)| index)
    }

    pub(super) fn cut_leader(&mut self, length: Duration, is_frozen: bool) {
        self.leader().into_iter().for_each(|index| self.cut_coordinator(index, length, is_frozen));
    }

    pub(super) fn cut_coordinator(&mut self, index: usize, length: Duration, is_frozen: bool) {
        let until = self.last(length);
        raise(&mut self.storage.paths.lock().ends[index].unreachable_until, Some(self.began + until));
        raise(&mut self.storage.troubled_until, until);
        if is_frozen {
            raise(&mut self.coordinators[index].frozen_until, until);
            self.coordinators[index].leading.iter_mut().for_each(|leading| raise(&mut leading.idle_since, until));
            self.calendar.push(until, Step::CallWorkers);
            if length > ANSWER_DEADLINE {
                self.restart_uploads_to(index, ANSWER_DEADLINE);
            }
        }
    }

    fn find(&self, target: Target) -> u32 {
        match target {
            Target::Worker(index) => index,
            Target::Serving(slice) => self.serving[slice as usize],
        }
    }

    /// Notes how long a fault lasts, and returns its end.
    pub(super) fn last(&mut self, length: Duration) -> Duration {
        raise(&mut self.client.disturbed_until, self.now + length);
        self.last_for_some(length)
    }

    /// The same for an open upload, or a fault of some workers or keys, which is no excuse for a stall of the rest.
    pub(super) fn last_for_some(&mut self, length: Duration) -> Duration {
        raise(&mut self.client.calm_at, self.now + length);
        self.now + length
    }

    pub(super) fn note_absence(&mut self, index: u32, length: Duration) -> Duration {
        let end = self.last_for_some(length);
        let (since, until) = &mut self.workers[index as usize].absence;
        if *until <= self.now {
            *since = self.now;
        }
        raise(until, end);
        end
    }
}

pub(super) fn raise<T: Ord + Copy>(value: &mut T, least: T) {
    *value = least.max(*value);
}
