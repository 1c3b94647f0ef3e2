//! The faults. A run is a few episodes, and each may begin before the cluster has recovered from the last.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tutti_ledger::store::{Transaction, only};

use super::site::{Harm, Kind, SPARE, Site};
use crate::Outage;
use crate::archive::LATENESS_MAX;
use crate::history::Entries;

/// Pruning takes 64 outcomes at a time.
const BATCHES_TO_PRUNE: u32 = 66;
/// A trial restore skips this many ids, so that they show if the live ledger skips them too.
const TRIAL_IDS: u64 = 2000;
/// Long enough for a restored ledger's claim, or for a standby to find that it has an old copy of the archive.
const NOTICE_TIME: Duration = Duration::from_secs(12);

impl Site {
    pub async fn play(self: &Rc<Self>) {
        self.trace(|| format!("{:?}, with {} coordinators", self.kind, self.coordinators));
        self.init().await;
        self.heal().await;
        // A disk from before the first archive, or an archive that has become empty, waits for the operator.
        let ready_at = Instant::now();
        let prunes = self.chance(0.15);
        if prunes {
            self.serve(BATCHES_TO_PRUNE / 2).await;
            self.batches_due.update(|due| due + BATCHES_TO_PRUNE / 2 - self.pick(&[0, 0, 6]));
            self.heal().await;
        }
        for _ in 0..=self.up_to(3) {
            self.serve(self.up_to(5) as u32).await;
            self.batches_due.update(|due| due + self.up_to(5) as u32);
            self.pause(&[200, 2000]).await;
            match self.up_to(if prunes { 12 } else { 9 }) {
                0 => self.try_a_restore().await,
                1 | 2 => self.resume_leader().await,
                3 => self.mount_old_copy(ready_at).await,
                4..=9 => self.lose_disks(ready_at).await,
                _ => self.rot_pruned_outcomes(),
            }
            if self.chance(0.6) {
                self.heal().await;
            }
        }
        self.batches_due.update(|due| due + 1);
        self.heal().await;

        // The archive must have everything by itself.
        self.stop_coordinators();
        self.replace_disks(Entries::new());
        self.replay(&self.disk).await;
        self.heal().await;
    }

    /// Has the clients send some batches. A backup may be taken meanwhile.
    async fn serve(&self, batches: u32) {
        self.batches_due.update(|due| due + batches);
        let sent = async {
            while self.batches_due.get() > 0 {
                self.pause(&[200]).await;
            }
        };
        _ = timeout(Duration::from_secs(batches.into()), sent).await;
        if self.chance(0.7) {
            self.back_up().await;
        }
    }

    /// The disks are lost or go back, with any fault of the archive before or after.
    async fn lose_disks(self: &Rc<Self>, ready_at: Instant) {
        let is_archive_first = self.chance(0.8);
        if is_archive_first {
            self.harm_archive(ready_at);
            if self.chance(0.5) {
                self.pause(&[100, 1000, 6000]).await;
            }
        }
        let is_lost = self.chance(0.5);
        self.reach(if is_lost { "the disks are lost" } else { "the disks go back" });
        if self.chance(0.7) {
            self.stop_coordinators();
        }
        let old = self.disk.lock().memory.entries_at(self.some_instant(ready_at));
        self.replace_disks(if is_lost { Entries::new() } else { old });
        if self.serving().is_empty() && self.chance(0.5) {
            self.stop_coordinators();
            let lose = || self.machines.iter().for_each(|machine| machine.second_copies.all().clear());
            self.strike(Harm::SECOND_COPIES, lose);
        }
        if !is_archive_first {
            self.pause(&[100, 1000]).await;
            self.harm_archive(ready_at);
        }

        let backup = self.any_backup().filter(|_| self.chance(0.7));
        let alone = backup.as_ref().filter(|_| is_lost && self.chance(0.3));
        if let Some(backup) = alone
            && self.restore_without_archive(backup).await
        {
            self.after_restore().await;
        } else if self.needs_restore.get() || self.chance(0.4) {
            self.restore(backup).await;
            self.after_restore().await;
        } else if is_lost && self.kind != Kind::Lone {
            self.replay(&self.disk).await;
        }
        self.start_coordinators();
        self.pause(&[500, 8000]).await;
    }

    /// The restored ledger may be backed up at once, lost, and restored from that backup.
    async fn after_restore(&self) {
        if self.chance(0.25)
            && let Some(backup) = self.back_up().await
        {
            self.reach("a backup of a restored ledger is restored");
            self.replace_disks(Entries::new());
            if self.chance(0.5) || !self.restore_without_archive(&backup).await {
                self.restore(Some(backup)).await;
            }
        }
    }

    fn harm_archive(&self, ready_at: Instant) {
        let outage = self.harm_of_an_outage();
        match self.up_to(7) {
            0 => {}
            1..=3 => {
                self.reach("the archive is damaged");
                for _ in 0..self.pick(&[1, 1, 2, 4]) {
                    let mut files = self.bucket.lock().objects.entries();
                    let folder = self.pick(&["/", "/log/", "/log/", "/log/", "/bodies/", "/states/"]);
                    files.retain(|(path, _)| path.contains(folder) && !path.contains("/tests/"));
                    let latest = files.into_iter().rev().take(self.pick(&[1, 6, usize::MAX]));
                    let file = latest.choose(&mut *self.rng.borrow_mut());
                    file.into_iter().for_each(|(path, file)| self.rewrite_in_archive(&path, Some(self.damage(&file))));
                }
            }
            4 | 5 => {
                self.reach("the archive goes back");
                let old = self.bucket.lock().objects.entries_at(self.some_instant(ready_at));
                self.strike(Harm::ARCHIVE_END, || self.bucket.lock().objects.replace(old));
            }
            6 => {
                self.reach("the archive is not mounted");
                self.strike(outage, || self.machines.iter().for_each(|it| it.mount_point.replace(Vec::new())));
            }
            _ => {
                self.reach("the archive fails");
                let kind = self.pick(&[Outage::Down, Outage::Full, Outage::Slow, Outage::Flaky, Outage::Flaky]);
                let until = Instant::now() + self.some_time(&[3000, 20_000]);
                self.trace(|| format!("{kind:?} until {:?}", until - self.began));
                self.strike(outage, || self.bucket.lock().outage = (kind, until));
            }
        }
    }

    /// With `--serve-without-archive`, the ledger goes on while its archive fails, or seems to.
    fn harm_of_an_outage(&self) -> Harm {
        if self.kind == Kind::ServingOn { Harm::ARCHIVE_END } else { Harm::NONE }
    }

    pub async fn end_outages(&self) {
        self.machines.iter().for_each(|machine| machine.mount_point.mend());
        let until = self.bucket.lock().outage.1;
        sleep_until(until + LATENESS_MAX).await;
    }

    /// A file of pruned outcomes is damaged or deleted, in the archive or among a coordinator's second copies.
    fn rot_pruned_outcomes(self: &Rc<Self>) {
        let is_in_archive = self.chance(0.6);
        let second_copies = &self.machines[self.up_to(self.coordinators as u64 - 1) as usize].second_copies;
        let files = match is_in_archive {
            true => self.bucket.lock().objects.entries(),
            false => Vec::from_iter(second_copies.all().clone()),
        };
        let Some((path, file)) = files.into_iter().find(|(path, _)| path.contains("/outcomes/")) else { return };
        self.reach("pruned outcomes rot");
        let rotten = self.chance(0.7).then(|| self.damage(&file));
        if is_in_archive {
            return self.rewrite_in_archive(&path, rotten);
        }
        self.strike(Harm::SECOND_COPIES, || {
            second_copies.all().remove(&path);
            second_copies.all().extend(rotten.map(|rotten| (path, rotten)));
        });
    }

    /// The archive, and maybe a backup, is restored into a scratch folder. A coordinator may be started there by mistake.
    async fn try_a_restore(self: &Rc<Self>) {
        self.heal().await;
        self.reach("a trial restore");
        self.batches_due.set(self.pick(&[0, 3]));
        let (scratch, last_id) = (self.other_disk(Entries::new()), self.referee.borrow().last_id + TRIAL_IDS);
        let backup = self.any_backup().filter(|_| self.chance(0.5));
        if self.restore_to(&scratch, backup.as_deref(), last_id).await.is_ok() && self.chance(0.5) {
            self.reach("a coordinator runs on a trial restore");
            self.start(SPARE, &scratch);
            sleep(NOTICE_TIME).await;
            self.stop(SPARE);
        }
    }

    /// The leader is frozen, and later resumes. Meanwhile a standby leads, or a twin does on a copy of the disks.
    async fn resume_leader(self: &Rc<Self>) {
        // With `--serve-without-archive`, a ledger that does not notice its pause serves beside its twin: a known issue.
        let has_twin = self.kind != Kind::ServingOn && self.chance(0.7);
        if has_twin {
            self.heal().await;
        }
        let Some(leader) = self.leaders().pop().map(|leader| leader.machine) else { return };
        self.reach("a leader is resumed");
        let until = Instant::now() + self.some_time(&[0, 2000, 8000]);
        self.strike(self.harm_of_an_outage(), || {
            self.disk.lock().unreachable_until[leader] = until;
            self.bucket.lock().frozen_until[leader] = until;
        });
        if has_twin {
            self.reach("a twin runs on a copy of the disks");
            let copy = self.disk.lock().memory.entries();
            self.start(SPARE, &self.other_disk(copy));
            self.harm.update(|harm| harm.and(Harm::DISKS));
        }
        self.batches_due.update(|due| due + 3);
        sleep_until(until).await;
        self.serve(self.pick(&[2, 12])).await;
        self.stop(SPARE);
    }

    /// A standby restarts with an old copy of the archive under the right name, and the leader later dies.
    async fn mount_old_copy(self: &Rc<Self>, ready_at: Instant) {
        self.heal().await;
        let Some(leader) = self.leaders().pop().map(|leader| leader.machine) else { return };
        if self.kind != Kind::Replicated {
            return;
        }
        self.reach("a standby has an old copy of the archive");
        let standby = (leader + 1) % self.coordinators;
        self.stop(standby);
        let old = self.bucket.lock().objects.entries_at(self.some_instant(ready_at));
        self.machines[standby].mount_point.replace(old);
        self.start(standby, &self.disk);
        self.serve(3).await;
        sleep(NOTICE_TIME).await;
        self.stop(leader);
        self.serve(6).await;
        self.stop_coordinators();
        self.end_outages().await;
        self.replace_disks(Entries::new());
        self.replay(&self.disk).await;
        self.start_coordinators();
    }

    pub fn replace_disks(&self, entries: Entries) {
        self.disk.lock().elections += 1;
        self.strike(Harm::DISKS, || self.disk.lock().memory.replace(entries));
    }

    fn rewrite_in_archive(&self, path: &str, file: Option<Bytes>) {
        self.trace(|| format!("the archive loses {path}"));
        let write = match file {
            Some(file) => Transaction::default().put(path, file),
            None => Transaction::default().delete(only(path)),
        };
        self.strike(Harm::ARCHIVE, || _ = self.bucket.lock().objects.apply(write));
    }

    /// Every fault goes through here. So the referee can tell what a fault has destroyed from what the ledger has.
    fn strike(&self, harm: Harm, fault: impl FnOnce()) {
        self.referee.borrow_mut().allow_for_deletions(&self.in_cluster());
        self.judge(|referee| referee.check_copies(&self.in_cluster(), "before a fault, the cluster"));
        fault();
        let harm = harm.and(self.harm.get());
        self.harm.set(harm);
        if harm.is_of_both_places() {
            self.reach("faults strike both places");
            self.referee.borrow_mut().lose_all_but(self.in_store().and(&self.in_archive()), &self.in_second_copies());
        }
        // Only the clients may know of the latest ids now, so no coordinator may run until the operator has named those.
        if harm.disks && harm.archive_end {
            self.stop_coordinators();
            self.needs_restore.set(true);
        }
        self.judge(|referee| referee.check_copies(&self.in_cluster(), "after faults of one place, the cluster"));
    }

    fn damage(&self, file: &Bytes) -> Bytes {
        let mut damaged = file.to_vec();
        if !self.damaged.borrow().contains(file) {
            // A restore would mend a single bit. Without the top one, a batch's body could turn into another's.
            damaged[self.up_to(file.len() as u64 - 1) as usize] ^= 0xc0;
        }
        self.damaged.borrow_mut().insert(damaged.clone().into());
        damaged.into()
    }

    fn some_instant(&self, earliest: Instant) -> Instant {
        let instant = Instant::now() - self.some_time(&[300, 3000, 20_000, 100_000]).min(earliest.elapsed());
        self.trace(|| format!("the past instant is {:.3?}", instant - self.began));
        instant
    }
}
