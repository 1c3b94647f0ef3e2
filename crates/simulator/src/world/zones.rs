//! Zones that are lost, or slow.

use std::time::Duration;

use super::World;
use super::faults::raise;
use super::links::Link;
use crate::{Fault, SlowPath, Target};

const PACKET_BYTES: f64 = 1460.0;

pub(super) struct SlowZone {
    path: SlowPath,
    until: Duration,
    /// When the path will have carried the inputs that it has been given.
    sent_by: Duration,
}

impl World<'_> {
    pub(super) fn zone_of(&self, worker: u32) -> &'static str {
        let zones = self.scenario.machines.zones;
        zones[worker as usize % zones.len()]
    }

    pub(super) fn lose_zone(&mut self, zone: &str, length: Duration, is_cut: bool, has_leader: bool) {
        for worker in Vec::from_iter((0..self.workers.len() as u32).filter(|&worker| self.zone_of(worker) == zone)) {
            let target = Target::Worker(worker);
            let kill = Fault::Kill { target, down: length, loses_disk: false, is_quiet: true };
            self.strike(if is_cut { Fault::Cut { target, length } } else { kill });
        }
        let leader = self.leader().filter(|_| has_leader);
        for index in leader.into_iter().chain(self.coordinator_in.get(zone).copied().filter(|&it| Some(it) != leader)) {
            if is_cut {
                self.cut_coordinator(index, length, true);
            } else {
                self.last(length);
                self.stop_coordinator(index, length);
            }
        }
    }

    pub(super) fn slow_zone(&mut self, zone: &'static str, length: Duration, path: SlowPath, has_leader: bool) {
        let until = self.last(length);
        self.slow_zones.insert(zone, SlowZone { path, until, sent_by: self.now });
        if let Some(leader) = self.leader().filter(|_| has_leader) {
            self.coordinator_in.insert(zone, leader);
        }
        if let Some(&index) = self.coordinator_in.get(zone) {
            self.storage.paths.lock().ends[index].slow_path = Some((path, self.began + until));
            raise(&mut self.storage.troubled_until, until);
        }
    }

    /// When a message that is `sent` on a link has crossed from one zone to the other. Its connection is busy until
    /// `free_at`, and it has an input of `input_bytes`.
    pub(super) fn cross_zones(
        &mut self,
        link: usize,
        sent: Duration,
        free_at: Duration,
        input_bytes: usize,
    ) -> Duration {
        let (Link { worker, coordinator, .. }, now) = (&self.links[link], self.now);
        let own = self.zone_of(*worker);
        let is_crossed = |name: &str| (name == own) != (self.coordinator_in.get(name) == Some(coordinator));
        let crossed = self.slow_zones.iter_mut().find(|(name, zone)| now < zone.until && is_crossed(name));
        let Some((_, zone)) = crossed else { return sent };
        let SlowPath { delay, loss, bytes_per_second } = zone.path;
        let mut arrival = sent + delay;
        if input_bytes > 0 {
            zone.sent_by = zone.sent_by.max(sent) + Duration::from_secs_f64(input_bytes as f64 / bytes_per_second);
            // By Mathis's formula, TCP sends the square root of 1.5 / loss packets in each round trip.
            let round_trips = input_bytes as f64 / PACKET_BYTES * (loss / 1.5).sqrt();
            arrival = (zone.sent_by + delay).max(arrival.max(free_at) + (delay * 2).mul_f64(round_trips));
        }
        (arrival + zone.path.retransmissions(&mut self.rng)).min(zone.until.max(sent))
    }
}
