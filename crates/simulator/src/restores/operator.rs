//! The operator, who does what docs/archive.md says. Each command makes the calls that `tutti ledger` makes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, timeout};
use tutti_ledger::{
    BackupError, BatchId, DEFAULT_QUEUE as QUEUE, Error, KeySetRecord, LastIds, Ledger, QueueChange, QueueSettings,
};

use super::coordinator::Leader;
use super::copies::{self, Copies};
use super::referee::require;
use super::site::{Harm, OPERATOR, Site};
use crate::Defect;
use crate::store::{Life, SharedDisk};

const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// A term audits the archive as it begins, and has mended it after this long.
const FIRST_AUDIT_TIME: Duration = Duration::from_secs(8);
/// How long the cluster may stand still before the operator steps in, and how often the operator does.
const PATIENCE: Duration = Duration::from_secs(25);
const CURES_MAX: u32 = 4;
/// How often a restore is run, with its errors' advice followed in between.
const TRIES_MAX: u32 = 8;
/// The outcomes in one file of the archive.
const FILE_IDS: u64 = 64;
const ONLY_IN_LOG: &str = "is pruned, has its last copy in the log";

/// One run of `tutti ledger`. Dropping it kills it.
struct Command {
    store: Ledger,
    archived: Ledger,
    life: Life,
}

impl Drop for Command {
    fn drop(&mut self) {
        self.life.end();
    }
}

impl Site {
    fn command(&self, disk: &SharedDisk) -> Command {
        let life = Life::default();
        let store = self.open_store(OPERATOR, disk, &life);
        Command { archived: store.clone().with_archive(self.open_archive(OPERATOR, &life)), store, life }
    }

    pub async fn init(&self) {
        while self.command(&self.disk).store.declare_new().await.is_err() {}
    }

    /// Backs up to one of two names. No outcome may lose its last copy by that.
    pub async fn back_up(&self) -> Option<PathBuf> {
        let (path, command) =
            (self.backups.path().join(self.pick(&["daily", "daily", "weekly"])), self.command(&self.disk));
        let before = self.referee.borrow().outcomes_in(&in_backups(&self.backup_files()));
        let taken = command.store.backup_beside(&path, Some(self.open_archive(OPERATOR, &command.life))).await;
        self.trace(|| format!("the backup {:?}: {taken:?}", path.file_name()));
        let kept = in_backups(&self.backup_files());
        let ever = kept.clone().and(&self.referee.borrow().backed_up);
        self.referee.borrow_mut().backed_up = ever;
        let left = kept.and(&self.in_cluster());
        let erased = before.iter().find(|(_, tag)| !left.has(tag));
        self.judge(|_| {
            require(erased.is_none(), "loss", || format!("a backup has replaced the last copy of {erased:?}"))
        });
        taken.ok().map(|_| path)
    }

    fn backup_files(&self) -> Vec<PathBuf> {
        let files = std::fs::read_dir(self.backups.path()).expect("the folder lasts as long as the run");
        let mut paths = Vec::from_iter(files.flatten().map(|file| file.path()));
        paths.sort();
        paths
    }

    pub fn any_backup(&self) -> Option<PathBuf> {
        let is_confirmed = |path: &PathBuf| !path.to_string_lossy().contains(".unconfirmed");
        self.backup_files().into_iter().filter(is_confirmed).choose(&mut *self.rng.borrow_mut())
    }

    /// `tutti ledger restore --archive`
    pub async fn replay(&self, disk: &SharedDisk) {
        let replayed = self.command(disk).archived.replay_archive().await;
        self.trace(|| format!("a restore with no last id: {replayed:?}"));
    }

    /// `tutti ledger restore --archive --last-id`, with `--from` if there is a backup.
    pub async fn restore_to(
        &self,
        disk: &SharedDisk,
        backup: Option<&Path>,
        last_id: BatchId,
    ) -> Result<(), BackupError> {
        let backup = backup.filter(|_| self.run.defect != Some(Defect::RestoreIgnoresBackup));
        let restored = self.command(disk).archived.restore_with_archive(backup, &last_ids(last_id)).await;
        self.trace(|| format!("a restore up to {last_id} from {:?}: {restored:?}", backup.map(Path::file_name)));
        let writes = self.machines[OPERATOR].mount_point.lock().writes;
        self.judge(|_| require(writes == 0, "restore", || "a command has written to the archive".into()));
        restored.map(drop)
    }

    /// Stops the coordinators, and restores the ledger. The first try may be killed.
    pub async fn restore(&self, mut backup: Option<PathBuf>) {
        self.stop_coordinators();
        self.pause(&[100, 4000]).await;
        let mut last_id = self.referee.borrow().last_id + self.pick(&[0, 0, 2]);
        if self.chance(0.15) {
            let restore = self.restore_to(&self.disk, backup.as_deref(), last_id);
            if timeout(self.some_time(&[300, 1500]), restore).await.is_err() {
                self.reach("a restore is cut short");
            }
        }
        let mut errors = Vec::new();
        for _ in 0..TRIES_MAX {
            self.referee.borrow_mut().allow_for_deletions(&self.in_cluster());
            let sources = self.in_store().and(&self.in_archive()).and(&in_backups(backup.as_slice()));
            let Err(error) = self.restore_to(&self.disk, backup.as_deref(), last_id).await else {
                self.reach(if backup.is_some() { "a restore with a backup" } else { "a restore with no backup" });
                return self.note_restore(&sources);
            };
            match &error {
                BackupError::LastId { saved, .. } => last_id = *saved,
                _ if !error.to_string().contains("disagrees with") => self.end_outages().await,
                _ if backup.take().is_some() => {}
                _ => {
                    self.reach("disks that disagree are moved aside");
                    self.replace_disks(Vec::new());
                }
            }
            errors.push(error);
        }
        self.judge(|_| Err(("stall", format!("no restore succeeds: {:?}", errors.last()))));
    }

    /// `tutti ledger restore --from --last-id`, onto empty disks. The coordinators then add what the archive holds.
    pub async fn restore_without_archive(&self, backup: &Path) -> bool {
        self.stop_coordinators();
        self.pause(&[100, 4000]).await;
        let last_id = self.referee.borrow().last_id + self.pick(&[0, 0, 2]);
        let restored = self.command(&self.disk).store.restore(Some(backup), &last_ids(last_id), copies::lost).await;
        self.trace(|| format!("a restore up to {last_id} from {:?} alone: {restored:?}", backup.file_name()));
        if restored.is_ok() {
            self.reach("a restore with no archive");
            self.note_restore(&in_backups(&[backup.into()]));
        }
        restored.is_ok()
    }

    fn note_restore(&self, sources: &Copies) {
        self.needs_restore.set(false);
        self.referee.borrow_mut().allow_for_deletions(&self.in_cluster());
        if self.referee.borrow().last_skipped > 0 {
            self.reach("a second restore");
        }
        if self.referee.borrow_mut().regain(sources) > 0 {
            self.reach("a restore brings a lost outcome back");
        }
        // Each upload may have taken an id of which nobody was told, and the operator adds up to two.
        let referee = &mut *self.referee.borrow_mut();
        referee.last_skipped = referee.last_skipped.max(referee.uploads.len() as u64) + 2;
    }

    /// Ends every fault, and waits until the cluster is whole. Only faults of both places may make that take a restore.
    pub async fn heal(self: &Rc<Self>) {
        self.end_outages().await;
        if self.needs_restore.get() {
            self.restore(self.any_backup()).await;
        }
        let (harm, mut lack) = (self.harm.get(), String::new());
        for cure in 0..CURES_MAX {
            // A restart brings forward the audit of the archive, and the survey of the second copies.
            if harm.archive || harm.second_copies {
                self.stop_coordinators();
            }
            self.start_coordinators();
            let mut changed_at = Instant::now();
            while changed_at.elapsed() < PATIENCE {
                sleep(LOOK_PERIOD).await;
                let Err(now) = self.check_whole().await else { return self.harm.set(Harm::NONE) };
                self.trace(|| format!("not whole: {now}"));
                if std::mem::replace(&mut lack, now) != lack && lack.starts_with("batches wait") {
                    changed_at = Instant::now();
                }
            }
            lack = format!("{lack}; the coordinators say {}", self.complaints().await);
            self.trace(|| format!("the operator steps in: {lack}"));
            // Old disks may have turned up, with batches that an earlier loss has made to show as lost.
            let is_halted = self.referee.borrow().losses > 0 && lack.contains("WentBack");
            if harm.is_of_both_places() || is_halted {
                self.restore(self.any_backup().filter(|_| cure == 0)).await;
            } else if harm.disks {
                self.replay(&self.disk).await;
            }
        }
        let promise = match () {
            () if lack.contains(ONLY_IN_LOG) => "old log",
            () if lack.contains("disagrees with") => "taken back",
            () => "stall",
        };
        self.judge(|_| Err((promise, format!("the cluster never became whole after {harm:?}: {lack}"))));
    }

    /// Whether every batch has its outcome, each outcome with a copy shows, and both places have all that shows.
    async fn check_whole(&self) -> Result<(), String> {
        let leader = self.leaders().pop().ok_or("nobody leads")?;
        let (ledger, text) = (&leader.ledger, |error: Error| error.to_string());
        let keys = KeySetRecord { name: "first".into(), verifying_key: copies::KEYS.into(), ..KeySetRecord::default() };
        let add = QueueChange::Add { settings: QueueSettings::default(), keys };
        leader.term.change_queue(QUEUE, add).await.map_err(text)?;
        let progress = ledger.progress(QUEUE).await.map_err(text)?;
        if self.batches_due.get() > 0 || progress.last_published < progress.last_accepted {
            self.mend_body(&leader, progress.last_published + 1).await.map_err(text)?;
            return Err(format!("batches wait at {progress:?}"));
        }
        if self.harm.get().archive && leader.since.elapsed() < FIRST_AUDIT_TIME {
            return Err("no term lasts".into());
        }
        let (due, revoked) = {
            let referee = self.referee.borrow();
            (referee.outcomes_in(&self.in_cluster()), referee.revoked.clone())
        };
        let (mut shown, mut errors) = (BTreeMap::new(), Vec::new());
        for after in (0..progress.last_published).step_by(FILE_IDS as usize) {
            match self.read(ledger, after, FILE_IDS as usize).await {
                Ok(outcomes) => shown.extend(outcomes),
                Err(error) => errors.push(error),
            }
        }
        for id in Vec::from_iter(due.keys().filter(|id| !shown.contains_key(id))) {
            shown.extend(self.read(ledger, id - 1, 1).await.unwrap_or_default());
        }
        if let Some((id, tag)) = due.iter().find(|&(id, tag)| shown.get(id).is_none_or(|outcome| outcome != tag)) {
            let mut files = self.bucket.lock().objects.entries();
            files.retain(|(path, _)| path.contains("/outcomes/"));
            let is_filed = self.in_files(files).and(&self.in_second_copies()).and(&self.in_store()).has(tag);
            let is_pruned = *id <= ledger.last_pruned(QUEUE).await.map_err(text)?;
            let place = if is_pruned && !is_filed { ONLY_IN_LOG } else { "has a copy" };
            return Err(format!("id {id} {place}, and shows {:?} {errors:?}", shown.get(id)));
        }
        let names = ledger.revoked().await.map_err(text)?;
        self.judge(|_| {
            require(names.is_superset(&revoked), "loss", || format!("{revoked:?} were revoked, and {names:?} are"))
        });
        ledger.check_archive().await.map_err(text)?;
        let (archived, outside) = (self.in_archive(), self.in_store().and(&self.in_second_copies()));
        if let Some((id, tag)) = due.iter().find(|(_, tag)| !archived.has(tag) || !outside.has(tag)) {
            return Err(format!("id {id} has only one copy; in the archive: {}", archived.has(tag)));
        }
        ledger.archive_outage().map_or(Ok(()), Err)?;
        if shown.iter().any(|(&id, outcome)| *outcome == copies::lost(id)) {
            self.reach("an id shows as lost");
        }
        self.referee.borrow_mut().regain(&archived);
        self.trace(|| format!("the cluster is whole at {progress:?}"));
        Ok(())
    }

    /// A batch that has lost its body is sent again, or cancelled.
    async fn mend_body(&self, leader: &Leader, id: BatchId) -> Result<(), Error> {
        let Err(Error::BodyLost(..)) = leader.ledger.body(QUEUE, id).await else { return Ok(()) };
        let Some(record) = leader.ledger.batch(QUEUE, id).await? else { return Ok(()) };
        self.reach("a waiting batch has no body");
        self.referee.borrow_mut().allow_for_deletions(&self.in_cluster());
        self.judge(|referee| require(!referee.is_kept(id), "loss", || format!("id {id} has a copy, and no body")));
        if self.chance(0.5) {
            self.cancel(leader, id).await;
            return Ok(());
        }
        let body = copies::body(self.referee.borrow().uploads[record.job as usize]);
        leader.term.save_body_again(QUEUE, id, body.into()).await
    }
}

fn last_ids(last_id: BatchId) -> LastIds {
    [(QUEUE.into(), last_id)].into()
}

fn in_backups(paths: &[PathBuf]) -> Copies {
    let mut copies = Copies::default();
    paths.iter().for_each(|path| copies.scan(&std::fs::read(path).expect("only the run changes its folder")));
    copies
}
