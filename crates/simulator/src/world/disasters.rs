//! Faults of the ledger's disks and of its archive.
//!
//! The two are each other's only backup, so some faults together lose data by design. A fault waits while it would be the
//! second of such a pair:
//!
//! | The disks do not go back | The archive |
//! |---|---|
//! | until a leader has had time to mend an archive that went back or was damaged | does not go back, and is not damaged, until the disks have caught up |
//! | with `--serve-without-archive`, while the archive fails, or is recorded as behind | of such a ledger does not fail until then |
//!
//! No rule asks whether the archive has what clients were told. That is what the referee checks.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tutti_ledger::store::Transaction;

use super::faults::raise;
use super::{Step, World};
use crate::archive::{Bucket, LATENESS_MAX, SharedBucket};
use crate::history::History;
use crate::store::{Disk, SharedDisk};
use crate::{Disaster, Fault, Scenario, Target};

/// The key by which a replicated ledger records that it acknowledges without its archive.
const ARCHIVE_BEHIND: &str = "progress/archive-behind";
/// Pruned outcomes have no other copy, so no fault takes them.
const OUTCOMES: &str = "/outcomes/";
/// After this long, every coordinator has probed the archive again.
const PROBE_TIME: Duration = Duration::from_secs(2);
/// A term audits the archive as it begins, and has mended it after this long.
const FIRST_AUDIT_TIME: Duration = Duration::from_secs(8);
/// The same for a term's later audits.
const AUDIT_TIME_MAX: Duration = Duration::from_secs(640);
const POSTPONEMENT: Duration = Duration::from_millis(700);
/// A leader looks for bodies to delete each second, and the calls then take a while. Only a body that outlasts that is a stray.
const DELETION_TIME: Duration = Duration::from_secs(2);

/// The archive, and what has befallen it and the disks.
pub(super) struct Storage {
    pub bucket: SharedBucket,
    /// A copy of the disks, on which the last coordinator runs.
    pub twin: Option<SharedDisk>,
    /// Since when the disks may lack what the archive has, until a read that began later has succeeded.
    pub stale_since: Option<Duration>,
    /// Until when any fault keeps a leader from its work on the archive.
    pub troubled_until: Duration,
    /// Until when the archive fails, or may seem to.
    failing_until: Duration,
    is_harmed: bool,
    postponed: u32,
    /// When every batch was first seen to have its outcome.
    over_since: Option<Duration>,
}

impl Storage {
    pub fn new(scenario: &Scenario) -> Storage {
        let delay_max = scenario.archive.map_or(Duration::ZERO, |archive| archive.delay_max);
        Storage {
            bucket: SharedBucket::new(scenario.seed ^ 0xa4c1, delay_max, scenario.coordinators + 1, scenario.defect),
            twin: None,
            stale_since: None,
            troubled_until: Duration::ZERO,
            failing_until: Duration::ZERO,
            is_harmed: false,
            postponed: 0,
            over_since: None,
        }
    }
}

impl World<'_> {
    pub(super) fn befall(&mut self, disaster: Disaster) {
        if !self.is_survivable(disaster) {
            self.storage.postponed += 1;
            let delay = POSTPONEMENT.mul_f64(self.rng.random_range(0.5..1.0));
            return self.after(delay, Step::Postponed(disaster));
        }
        self.trace(|| format!("DISASTER {disaster:?}"));
        self.last(Duration::ZERO);
        let tally = &mut self.referee.record.tally;
        match disaster {
            Disaster::LoseDisks { back_by, coordinators_down, replaces_workers } => {
                *if back_by.is_some() { &mut tally.rollbacks } else { &mut tally.losses } += 1;
                self.lose_disks(back_by, coordinators_down);
                if replaces_workers {
                    self.replace_workers(coordinators_down.unwrap_or_default());
                }
            }
            Disaster::Twin { age, length, leader_pause } => {
                tally.twins += 1;
                self.cut_leader(leader_pause, true);
                self.start_twin(age);
                let end = self.last(length);
                self.calendar.push(end, Step::EndTwin);
            }
            Disaster::Outage { outage, length } => {
                tally.outages += 1;
                let until = self.last(length);
                self.storage.bucket.lock().outage = (outage, self.began + until);
                raise(&mut self.storage.failing_until, until + LATENESS_MAX);
                raise(&mut self.storage.troubled_until, until + LATENESS_MAX);
            }
            Disaster::PauseLeader { length } => {
                self.cut_leader(length, true);
                raise(&mut self.storage.failing_until, self.now + length);
            }
            Disaster::RollBackArchive { back_by } => {
                // An archive that has become empty waits for the operator.
                let then = self.began + self.now.saturating_sub(back_by).max(self.referee.record.ready_after);
                self.harm_archive(|bucket| {
                    let mut objects = bucket.objects.entries_at(then);
                    objects.extend(bucket.objects.entries().into_iter().filter(|(path, _)| path.contains(OUTCOMES)));
                    bucket.objects.replace(objects);
                });
            }
            Disaster::DamageArchive => self.harm_archive(|bucket| {
                let mut objects = bucket.objects.entries();
                objects.retain(|(path, _)| !path.contains(OUTCOMES) && !path.contains("/tests/"));
                let Some((path, object)) = objects.choose(&mut bucket.rng) else { return };
                let mut damaged = object.to_vec();
                damaged[(bucket.rng.random::<f64>() * object.len() as f64) as usize] ^= 1;
                bucket.objects.apply(Transaction::default().put(path, damaged.into()));
            }),
        }
    }

    pub(super) fn retry_disaster(&mut self, disaster: Disaster) {
        self.storage.postponed -= 1;
        self.befall(disaster);
    }

    /// The twin and its disks are gone for good.
    pub(super) fn end_twin(&mut self) {
        self.trace(|| "the twin ends".into());
        (self.storage.twin, self.storage.stale_since) = (None, Some(self.now));
        self.stop_coordinator(self.scenario.coordinators, Duration::ZERO);
        self.call_workers();
    }

    /// Whether every disaster is over, and the archive should be whole, and holds no body. Unless the scenario waits for
    /// the leader's next audit, the operator brings that forward with a restart.
    pub(super) fn tend_archive(&mut self, is_over: bool) -> bool {
        let Some(archive) = self.scenario.archive else { return true };
        let Some(leader) = self.leader().filter(|_| self.storage.twin.is_none()) else { return false };
        let (began_at, troubled_until) = (self.leading(leader).began_at, self.storage.troubled_until);
        let is_audited = (began_at > troubled_until && self.now >= began_at + FIRST_AUDIT_TIME)
            || self.now >= began_at.max(troubled_until) + AUDIT_TIME_MAX;
        self.storage.is_harmed &= !is_audited;

        let has_bodies = self.storage.bucket.lock().has_bodies();
        let is_over = is_over && self.now >= *self.storage.over_since.get_or_insert(self.now) + DELETION_TIME;
        let has_strays = has_bodies && is_over && self.now >= self.client.calm_at + LATENESS_MAX;
        let is_due = self.now >= (began_at + FIRST_AUDIT_TIME).max(troubled_until + PROBE_TIME);
        if (self.storage.is_harmed || has_strays) && is_due && !archive.waits_for_audits {
            self.referee.record.tally.audits_hastened += 1;
            self.stop_coordinator(leader, Duration::ZERO);
            return false;
        }
        let Storage { is_harmed, postponed, stale_since, .. } = self.storage;
        !has_bodies && !is_harmed && postponed == 0 && stale_since.is_none() && !self.is_archive_behind()
    }

    fn is_survivable(&self, disaster: Disaster) -> bool {
        let (storage, is_strict) = (&self.storage, !self.serves_on());
        let are_disks_whole = storage.twin.is_none() && storage.stale_since.is_none();
        let is_failing = self.now < storage.failing_until + PROBE_TIME || self.is_archive_behind();
        let is_archive_whole = !storage.is_harmed && (is_strict || !is_failing);
        match disaster {
            Disaster::LoseDisks { .. } => is_archive_whole,
            Disaster::Twin { .. } => is_archive_whole && storage.twin.is_none(),
            Disaster::Outage { .. } | Disaster::PauseLeader { .. } => is_strict || are_disks_whole,
            Disaster::RollBackArchive { .. } | Disaster::DamageArchive => are_disks_whole,
        }
    }

    fn is_archive_behind(&self) -> bool {
        let mut disks = [&self.disk].into_iter().chain(&self.storage.twin);
        disks.any(|disk| disk.lock().memory.get(ARCHIVE_BEHIND).is_some())
    }

    fn lose_disks(&mut self, back_by: Option<Duration>, coordinators_down: Option<Duration>) {
        let then = back_by.map(|back_by| self.began + self.now.saturating_sub(back_by));
        let entries = then.map(|then| self.disk.lock().memory.entries_at(then));
        self.disk.lock().memory.replace(entries.unwrap_or_default());
        self.storage.stale_since = Some(self.now);
        if let Some(down) = coordinators_down {
            self.last(down);
            (0..self.scenario.coordinators).for_each(|index| self.stop_coordinator(index, down));
        }
    }

    /// Every worker is gone, and one with a new name and an empty disk takes its place.
    fn replace_workers(&mut self, down: Duration) {
        for index in 0..self.workers.len() as u32 {
            let (target, is_quiet) = (Target::Worker(index), self.rng.random());
            self.strike(Fault::Kill { target, down, loses_disk: true, is_quiet });
            let worker = &mut self.workers[index as usize];
            worker.disk.clear();
            worker.replaced_at.push(self.now);
        }
    }

    fn start_twin(&mut self, age: Duration) {
        let twin = {
            let disk = &mut *self.disk.lock();
            Disk {
                memory: History::of(disk.memory.entries_at(self.began + self.now.saturating_sub(age))),
                rng: ChaCha8Rng::seed_from_u64(disk.rng.random()),
                unreachable_until: vec![self.began; disk.unreachable_until.len()],
                ..*disk
            }
        };
        self.storage.twin = Some(SharedDisk::of(twin));
        self.start_coordinator(self.scenario.coordinators);
    }

    fn harm_archive(&mut self, harm: impl FnOnce(&mut Bucket)) {
        let before = self.storage.bucket.lock().objects.entries();
        harm(&mut self.storage.bucket.lock());
        self.trace(|| {
            let objects = &self.storage.bucket.lock().objects;
            let harmed = before.iter().filter(|(path, object)| objects.get(path).as_ref() != Some(object));
            let names = harmed.filter_map(|(path, _)| Some(path.split_once('/')?.1));
            format!("the archive has lost {:?}", Vec::from_iter(names))
        });
        self.referee.record.tally.archives_harmed += 1;
        self.storage.is_harmed = true;
        raise(&mut self.storage.troubled_until, self.now);
    }
}
