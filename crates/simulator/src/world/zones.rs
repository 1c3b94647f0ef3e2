//! Zones that are lost, or slow.

use std::time::Duration;

use rand::Rng;

use super::World;
use crate::{Fault, SlowPath, Target};

const PACKET_BYTES: f64 = 1460.0;
/// Linux sends a lost packet again after a round trip and this. Each further loss doubles the wait.
const RETRANSMISSION_MIN: Duration = Duration::from_millis(200);
const RETRANSMISSIONS_MAX: u32 = 6;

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
        if has_leader {
            self.strike(if is_cut { Fault::PauseLeader { length } } else { Fault::KillLeader { down: length } });
        }
    }

    pub(super) fn slow_zone(&mut self, zone: &'static str, length: Duration, path: SlowPath) {
        let until = self.last(length);
        self.slow_zones.insert(zone, SlowZone { path, until, sent_by: self.now });
    }

    /// When a message that is `sent` to or from a worker has crossed the path to its zone. Its connection is busy until
    /// `free_at`, and it has an input of `input_bytes`.
    pub(super) fn cross_zones(
        &mut self,
        worker: u32,
        sent: Duration,
        free_at: Duration,
        input_bytes: usize,
    ) -> Duration {
        let (name, now) = (self.zone_of(worker), self.now);
        let Some(zone) = self.slow_zones.get_mut(name).filter(|zone| now < zone.until) else { return sent };
        let SlowPath { delay, loss, bytes_per_second } = zone.path;
        let mut arrival = sent + delay;
        if input_bytes > 0 {
            zone.sent_by = zone.sent_by.max(sent) + Duration::from_secs_f64(input_bytes as f64 / bytes_per_second);
            // By Mathis's formula, TCP sends the square root of 1.5 / loss packets in each round trip.
            let round_trips = input_bytes as f64 / PACKET_BYTES * (loss / 1.5).sqrt();
            arrival = (zone.sent_by + delay).max(arrival.max(free_at) + (delay * 2).mul_f64(round_trips));
        }
        let losses = (0..RETRANSMISSIONS_MAX).take_while(|_| self.rng.random_bool(loss)).count();
        (arrival + (RETRANSMISSION_MIN + delay * 2) * ((1 << losses) - 1)).min(zone.until.max(sent))
    }
}
