//! The copies of the ledger in a member's data folder. None is deleted until a checked one is known to have all that it has.
//!
//! ```text
//! etcd/                   the copy in use
//! etcd/flaw               why the guard stopped using it, if it has
//! etcd/full-length        says that its log's last file was not short when etcd last worked
//! etcd/pinned/            a second name for its database
//! etcd/recovery           the recovery that it follows, if there has been one
//! previous/N/             the copies that were in use before, from 1, until the new one has been checked
//! set-aside/N/            those that may hold a change which the ledger lacks; only an operator deletes them
//! discarded/              a copy that is being deleted
//! ```
//!
//! That the other members work shows nothing: they may have old disks. So the ledger must have passed the last
//! [`Milestone`](tutti_ledger::Milestone) in a copy's database, and the last in its log. A halted ledger vouches for nothing,
//! so a copy may also go if an earlier one that is kept has all its changes. Otherwise each restart would leave another.
//! And a ledger that has had every change may since have lost a record, so every id is accounted for first.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use tokio::fs::{self, DirBuilder, File};
use tutti_ledger::Ledger;
use tutti_ledger::etcd::Client;

use crate::disk::{self, Disk, Verdict};
use crate::recovery::Recovery;
use crate::{Error, keys};

/// The flaw of a copy that has not applied the same writes as the others.
pub const OTHER_WRITES: &str = "its writes differ from the other members'";
const FLAW: &str = "flaw";
const LOG: &str = "member/wal";
const PINNED: &str = "pinned";
const PREVIOUS: &str = "previous";
const SET_ASIDE: &str = "set-aside";
/// The unit of [`MetadataExt::blocks`].
const BLOCK_BYTES: u64 = 512;

pub struct Copies {
    data_dir: PathBuf,
    /// The flaw of the copy in use, if the disk did not take the note of it.
    unsaved_flaw: Mutex<Option<String>>,
}

impl Copies {
    pub fn new(data_dir: &Path) -> Self {
        Self { data_dir: data_dir.into(), unsaved_flaw: Mutex::default() }
    }

    /// etcd's data folder.
    pub fn in_use(&self) -> PathBuf {
        self.data_dir.join("etcd")
    }

    /// What the copy in use holds, the recovery that it follows, and its flaw. etcd must be stopped.
    pub async fn examine(&self) -> (Disk, Recovery, Option<String>) {
        let (disk, recovery) = self.read().await;
        match &disk {
            Disk::Blank => return (disk, recovery, None),
            Disk::Damaged(why) => return (disk.clone(), recovery, Some(why.clone())),
            Disk::Holds(_) => {}
        }
        let noted = self.noted_flaw().await;
        match disk::check(&self.in_use()).await {
            // Such a disk counts as lost, so its log vouches for no other.
            Verdict::Unknown(why) => (Disk::Damaged(why.clone()), recovery, noted.or(Some(why))),
            // Damage is excused if every disk has it, and writes that differ never are.
            Verdict::Flawed(found) if noted.as_deref() != Some(OTHER_WRITES) => (disk, recovery, Some(found)),
            Verdict::Flawed(_) | Verdict::Sound => (disk, recovery, noted),
        }
    }

    /// A note that is there, but does not say what the flaw is, stands for the one that no check of the disk finds.
    async fn noted_flaw(&self) -> Option<String> {
        let saved = match fs::read_to_string(self.flaw_file()).await {
            Ok(flaw) if !flaw.is_empty() => Some(flaw),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Ok(_) | Err(_) => Some(OTHER_WRITES.into()),
        };
        self.unsaved_flaw().clone().or(saved)
    }

    fn unsaved_flaw(&self) -> MutexGuard<'_, Option<String>> {
        self.unsaved_flaw.lock().expect("no holder of the lock panics")
    }

    async fn read(&self) -> (Disk, Recovery) {
        match (disk::load(&self.in_use()).await, self.recovery().await) {
            (disk @ Disk::Holds(_), Some(recovery)) => (disk, recovery),
            (Disk::Holds(_), None) => {
                (Disk::Damaged("the file etcd/recovery cannot be read".into()), Recovery::default())
            }
            (disk, _) => (disk, Recovery::default()),
        }
    }

    async fn recovery(&self) -> Option<Recovery> {
        match fs::read_to_string(self.recovery_file()).await {
            Ok(line) => Recovery::decode(&line),
            Err(error) => (error.kind() == io::ErrorKind::NotFound).then(Recovery::default),
        }
    }

    /// Saves the recovery that the copy in use follows, or will. That must come before its etcd starts.
    pub async fn follow(&self, recovery: Recovery) -> io::Result<()> {
        if self.recovery().await == Some(recovery) {
            return Ok(());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(self.in_use()).await?;
        let new = self.recovery_file().with_extension("new");
        fs::write(&new, recovery.encode()).await?;
        sync(&new).await?;
        fs::rename(new, self.recovery_file()).await?;
        sync(&self.in_use()).await?;
        sync(&self.data_dir).await
    }

    /// Notes a flaw for the sessions to come. That a member's writes differ cannot be seen from its disk alone.
    pub async fn note_flaw(&self, flaw: &str) {
        let save = async {
            fs::write(self.flaw_file(), flaw).await?;
            sync(&self.flaw_file()).await?;
            sync(&self.in_use()).await
        };
        if let Err(error) = save.await {
            tracing::error!(%error, "cannot note on the disk that this copy is damaged; check that disk");
            *self.unsaved_flaw() = Some(flaw.into());
        }
    }

    /// Forgets the note, for a copy that is to be used all the same.
    pub async fn forget_flaw(&self) -> io::Result<()> {
        unless_missing(fs::remove_file(self.flaw_file()).await)?;
        *self.unsaved_flaw() = None;
        Ok(())
    }

    /// Gives the database in use a second name. etcd asks no guard before it puts its leader's database in the place of its
    /// own. If it has done so since the last call, the database that it had becomes a previous copy, with no log.
    pub async fn pin_database(&self) -> io::Result<()> {
        let (database, copy) = (self.in_use().join(disk::DATABASE), self.in_use().join(PINNED));
        let pin = copy.join(disk::DATABASE);
        if !fs::try_exists(&database).await? {
            return Ok(());
        }
        if fs::try_exists(&pin).await? {
            if fs::metadata(&pin).await?.ino() == fs::metadata(&database).await?.ino() {
                return Ok(());
            }
            self.move_into(PREVIOUS, &copy).await?;
        }
        DirBuilder::new().recursive(true).mode(0o700).create(pin.parent().expect("it is in a folder")).await?;
        fs::hard_link(database, pin).await
    }

    /// Makes room for a new copy.
    pub async fn keep_as_previous(&self) -> io::Result<()> {
        self.pin_database().await?;
        self.retire().await?;
        *self.unsaved_flaw() = None;
        Ok(())
    }

    async fn retire(&self) -> io::Result<()> {
        let copy = self.in_use();
        if fs::try_exists(copy.join(LOG)).await?
            || disk::milestones(&copy, None).await.is_none_or(|all| !all.is_empty())
        {
            for segment in self.spare_segments() {
                fs::remove_file(segment).await.ok();
            }
            self.move_into(PREVIOUS, &copy).await
        } else {
            unless_missing(fs::remove_dir_all(copy).await) // What an etcd left that ended before it had made its log.
        }
    }

    /// Deletes the previous copies that are covered, and sets the others aside. The copy of `member` must have passed its checks.
    pub async fn settle_previous(&self, ledger: &Ledger, member: &Client) -> Result<(), Error> {
        for (_, copy) in self.list(PREVIOUS).await? {
            if is_covered(&copy, ledger, member, &self.list(SET_ASIDE).await?, None).await? {
                self.discard(&copy).await?;
                tracing::info!("a sound copy has all that the previous one has, so that is deleted");
            } else {
                self.move_into(SET_ASIDE, &copy).await?;
                tracing::warn!(
                    "the previous copy may hold changes that the ledger lacks, so it is kept in {SET_ASIDE}/"
                );
            }
        }
        fs::remove_dir(self.data_dir.join(PREVIOUS)).await.ok();
        Ok(unless_missing(fs::remove_dir_all(self.discarded()).await)?)
    }

    /// Deletes the previous copies that are surplus, so that failed rejoins do not fill the disk.
    /// The other members must have passed their checks, or all have `shared_flaw`.
    pub async fn thin_previous(
        &self,
        ledger: &Ledger,
        member: &Client,
        shared_flaw: Option<&str>,
    ) -> Result<(), Error> {
        for copy in self.surplus(self.list(PREVIOUS).await?, ledger, member, shared_flaw).await? {
            self.discard(&copy).await?;
        }
        Ok(())
    }

    /// The space that [`Self::keep_as_previous`] and then [`Self::thin_previous`] would free. Nothing is deleted yet,
    /// since a round may need the copy in use until its member has left.
    pub async fn freeable_bytes(
        &self,
        ledger: &Ledger,
        member: &Client,
        shared_flaw: Option<&str>,
    ) -> Result<u64, Error> {
        let copies = [self.list(PREVIOUS).await?, vec![(u64::MAX, self.in_use())]].concat();
        let mut files = BTreeSet::from(self.spare_segments());
        for copy in self.surplus(copies, ledger, member, shared_flaw).await? {
            // A copy's other files are small, or second names.
            for folder in entries(&copy.join("member")).await? {
                files.extend(entries(&folder).await?);
            }
        }
        let mut bytes = 0;
        for file in files {
            bytes += fs::metadata(file).await.map_or(0, |file| file.blocks() * BLOCK_BYTES);
        }
        Ok(bytes)
    }

    /// Those of `copies` that are covered. The first is spared, and so is the first that has a log, since the ledger
    /// cannot go on from a database alone.
    async fn surplus(
        &self,
        copies: Vec<(u64, PathBuf)>,
        ledger: &Ledger,
        member: &Client,
        shared_flaw: Option<&str>,
    ) -> Result<Vec<PathBuf>, Error> {
        let (mut kept, mut surplus, mut keeps_log) = (self.list(SET_ASIDE).await?, Vec::new(), false);
        for (position, (number, copy)) in copies.into_iter().enumerate() {
            let has_first_log = !keeps_log && fs::try_exists(copy.join(LOG)).await?;
            keeps_log |= has_first_log;
            if position > 0
                && !has_first_log
                && !may_be_sounder(&copy, shared_flaw).await
                && is_covered(&copy, ledger, member, &kept, shared_flaw).await?
            {
                surplus.push(copy);
            } else {
                kept.push((number, copy));
            }
        }
        Ok(surplus)
    }

    /// The previous copies, and those that are set aside.
    pub async fn earlier(&self) -> io::Result<Vec<PathBuf>> {
        Ok([self.list(PREVIOUS).await?, self.list(SET_ASIDE).await?]
            .concat()
            .into_iter()
            .map(|(_, copy)| copy)
            .collect())
    }

    pub async fn count_earlier(&self) -> usize {
        self.earlier().await.map_or(0, |copies| copies.len())
    }

    /// The copies in a folder, with their numbers, in order.
    async fn list(&self, folder: &str) -> io::Result<Vec<(u64, PathBuf)>> {
        let mut copies = Vec::new();
        for path in entries(&self.data_dir.join(folder)).await? {
            let number = path.file_name().and_then(|name| name.to_str()?.parse().ok());
            copies.extend(number.map(|number| (number, path)));
        }
        copies.sort();
        Ok(copies)
    }

    /// Gives `copy` the next number in a folder.
    async fn move_into(&self, folder: &str, copy: &Path) -> io::Result<()> {
        let number = self.list(folder).await?.last().map_or(0, |(last, _)| *last).saturating_add(1);
        let folder = self.data_dir.join(folder);
        fs::create_dir_all(&folder).await?;
        fs::rename(copy, folder.join(number.to_string())).await?;
        sync(&folder).await?;
        sync(&self.data_dir).await
    }

    /// Renames the copy first, so that half of one is never taken for a whole.
    async fn discard(&self, copy: &Path) -> io::Result<()> {
        unless_missing(fs::remove_dir_all(self.discarded()).await)?;
        fs::rename(copy, self.discarded()).await?;
        fs::remove_dir_all(self.discarded()).await
    }

    /// etcd keeps an empty segment of 64 MB ready for its log, under one of these names.
    fn spare_segments(&self) -> [PathBuf; 2] {
        ["0.tmp", "1.tmp"].map(|name| self.in_use().join(LOG).join(name))
    }

    fn discarded(&self) -> PathBuf {
        self.data_dir.join("discarded")
    }

    fn recovery_file(&self) -> PathBuf {
        self.in_use().join("recovery")
    }

    fn flaw_file(&self) -> PathBuf {
        self.in_use().join(FLAW)
    }
}

/// Whether `ledger` as `member` holds it, or one of the `kept` copies, is known to have all that `copy` has.
async fn is_covered(
    copy: &Path,
    ledger: &Ledger,
    member: &Client,
    kept: &[(u64, PathBuf)],
    shared_flaw: Option<&str>,
) -> Result<bool, Error> {
    let Some(milestones) = disk::milestones(copy, shared_flaw).await else { return Ok(false) };
    let missing = keys::missing(member, ledger).await?;
    if !missing.is_empty() && disk::may_hold_any(copy, missing).await {
        return Ok(false);
    }
    if ledger.has_passed(&milestones).await.map_err(Error::Ledger)? {
        return Ok(true);
    }
    let latest_first = kept.iter().rev().map(|(_, kept)| kept.clone());
    let unflawed = Vec::from_iter(latest_first.filter(|kept| matches!(kept.join(FLAW).try_exists(), Ok(false))));
    Ok(!unflawed.is_empty() && disk::is_superseded(copy, unflawed, shared_flaw).await)
}

/// Whether `copy` may have whole what is damaged in all the running members. One with no milestone has nothing.
async fn may_be_sounder(copy: &Path, shared_flaw: Option<&str>) -> bool {
    let Some(shared_flaw) = shared_flaw else { return false };
    disk::check(copy).await != Verdict::Flawed(shared_flaw.into())
        && disk::milestones(copy, None).await.is_none_or(|all| !all.is_empty())
}

/// What is in a folder, if there is one.
async fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    let mut entries = match fs::read_dir(folder).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(paths),
        entries => entries?,
    };
    while let Some(entry) = entries.next_entry().await? {
        paths.push(entry.path());
    }
    Ok(paths)
}

async fn sync(path: &Path) -> io::Result<()> {
    File::open(path).await?.sync_all().await
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
