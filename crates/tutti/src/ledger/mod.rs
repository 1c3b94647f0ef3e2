//! What the `ledger` commands and a local cluster share: where a ledger's copies are, its beginning, and a member.

mod address;
mod founding;
mod member;
mod patient;

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use tutti_ledger::admin::{self, Copies};
use tutti_records::LedgerId;
use tutti_store::remote::{Remote, Tls};
use tutti_store::{Folder, PlaceError, Store};

use self::address::check_list;
pub use self::address::parse_address;
pub use self::founding::{Founded, Wishes};
pub use self::member::{Flags as MemberFlags, Member};
use self::patient::Patient;

/// The file in a coordinator's folder that it keeps locked while it runs.
const LOCK: &str = "lock";
const MEMBERS_START_TIME_MAX: Duration = Duration::from_secs(120);
/// Members that were started a moment ago have a leader by then, so a longer wait is explained.
const MEMBERS_SILENT_WAIT_MAX: Duration = Duration::from_secs(5);
const MEMBERS_POLL_PERIOD: Duration = Duration::from_millis(50);

/// The flags that name a ledger's copies.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "The ledger's copies")]
pub struct Site {
    /// The archive, as the coordinators have it
    #[arg(long, value_name = "FOLDER|URL", conflicts_with = "members")]
    pub archive: Option<String>,
    /// Or the members that are the archive, in their order
    #[arg(long, value_delimiter = ',', value_name = "A,B,C", value_parser = parse_address)]
    pub members: Vec<String>,
    /// The running coordinators, whose disks are the mirrors, in the order that they were given
    #[arg(long, value_delimiter = ',', value_name = "A,B,C", value_parser = parse_address)]
    pub coordinators: Vec<String>,
    /// Or the --data-dir of each stopped coordinator, in that order. `init` also looks there for an earlier version's ledger
    #[arg(long, value_name = "DIR")]
    pub data_dir: Vec<PathBuf>,
    /// The credentials, to go with --members or --coordinators
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// Whether a call to members that have no leader fails at once.
    #[arg(skip)]
    pub is_brief: bool,
    /// Whether the mirrors that do not answer are gone for good.
    #[arg(skip)]
    pub has_lost_mirrors: bool,
}

/// Keeps coordinators from starting on the folders that a command writes to.
#[must_use]
pub struct Locks(#[expect(dead_code, reason = "they are only held")] Vec<File>);

impl Site {
    /// The archive. Nothing is read or made yet.
    pub fn archive(&self) -> Result<Arc<dyn Store>> {
        match (&self.archive, self.member_client()?) {
            (Some(place), _) => open(place),
            (None, Some(members)) if self.is_brief => Ok(Arc::new(members)),
            (None, Some(members)) => Ok(Arc::new(Patient(members))),
            (None, None) => bail!("give --archive FOLDER, --archive s3://BUCKET/PREFIX or --members A,B,C"),
        }
    }

    /// Makes the archive's folder, if it is one and is missing.
    pub fn make_archive(&self) -> Result<()> {
        let Some(place) = &self.archive else { return Ok(()) };
        self.data_dir.iter().try_for_each(|dir| tutti_coordinator::check_archive_apart(place, dir))?;
        make(place).map(drop)
    }

    /// The members, if they are the archive.
    pub fn member_client(&self) -> Result<Option<tutti_members::Client>> {
        if self.members.is_empty() {
            return Ok(None);
        }
        check_list("--members", &self.members, &[3, 5])?;
        Ok(Some(tutti_members::Client::new(self.members.clone(), self.tls()?)))
    }

    /// Gives members that have just been started the time to choose a leader.
    pub async fn await_members(&self) -> Result<()> {
        let (Some(members), began) = (self.member_client()?, Instant::now()) else { return Ok(()) };
        let mut is_explained = false;
        loop {
            let status = members.status().await;
            if status.works() {
                return Ok(());
            }
            ensure!(began.elapsed() < MEMBERS_START_TIME_MAX, "the members do not work; start all of them\n{status}");
            if !is_explained && began.elapsed() > MEMBERS_SILENT_WAIT_MAX {
                is_explained = true;
                eprintln!(
                    "Waiting up to {} s for the members at {}. If the archive is a folder or a bucket, take `members` out of \
                     the settings.",
                    MEMBERS_START_TIME_MAX.as_secs(),
                    self.members.join(", ")
                );
            }
            tokio::time::sleep(MEMBERS_POLL_PERIOD).await;
        }
    }

    /// How many mirrors a new ledger gets.
    pub fn mirrors(&self) -> u8 {
        self.coordinators.len().max(self.stopped().len()).max(1) as u8
    }

    fn tls(&self) -> Result<Tls> {
        let flag = if self.members.is_empty() { "--coordinators" } else { "--members" };
        let missing = format!("{flag} needs --credentials, the folder that `tutti setup` made");
        Ok(Tls::follow(self.credentials.as_deref().context(missing)?)?)
    }

    /// The archive and the mirrors. To write to them, take [`Site::lock`] first.
    pub async fn copies(&self) -> Result<Copies> {
        let mut copies = self.running_copies()?;
        for dir in self.data_dir.iter().filter(|_| !self.coordinators.is_empty()) {
            ensure!(
                !is_stopped_mirror(dir).await?,
                "{} is a stopped coordinator's, and would not be read beside --coordinators. Start that coordinator, or stop \
                 all and give only their --data-dir. A restore also takes that folder as --from",
                dir.display()
            );
        }
        for dir in self.stopped() {
            copies = copies.with_stopped(Arc::new(Folder::new(dir))).await?;
        }
        Ok(copies)
    }

    fn running_copies(&self) -> Result<Copies> {
        check_list("--coordinators", &self.coordinators, &[0, 1, 3, 5])?;
        let mut copies = Copies::new(self.archive()?);
        for (number, address) in (0..).zip(&self.coordinators) {
            copies = copies.with_mirror(number, Arc::new(Remote::new(address.clone(), self.tls()?)));
        }
        Ok(if self.has_lost_mirrors { copies.with_lost_mirrors() } else { copies })
    }

    /// The folders that are reached directly. A running coordinator's is reached only through that coordinator.
    fn stopped(&self) -> &[PathBuf] {
        if self.coordinators.is_empty() { &self.data_dir } else { &[] }
    }

    /// Fails if a coordinator runs on one of the folders that are reached directly. One that is lost is made, empty.
    pub fn lock(&self) -> Result<Locks> {
        self.stopped().iter().map(|dir| lock(dir)).collect::<Result<_>>().map(Locks)
    }
}

/// Whether the folder has a ledger, and no coordinator runs on it.
async fn is_stopped_mirror(dir: &Path) -> Result<bool> {
    let Some(folder) = tutti_files::is_dir(dir)?.then(|| Folder::new(dir)) else { return Ok(false) };
    let is_held = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    Ok(!tutti_files::found(File::open(dir.join(LOCK)))?.is_some_and(is_held) && admin::label(&folder).await?.is_some())
}

fn lock(dir: &Path) -> Result<File> {
    let file = Folder::make(dir).and_then(|_| File::options().create(true).append(true).open(dir.join(LOCK)));
    let file = file.with_context(|| format!("cannot use {}", dir.display()))?;
    let locked = file.try_lock();
    ensure!(
        !matches!(locked, Err(TryLockError::WouldBlock)),
        "{} is in use, or is given twice; stop its coordinator, or give --coordinators and --credentials instead",
        dir.display()
    );
    locked.with_context(|| format!("cannot lock {}", dir.display()))?;
    Ok(file)
}

/// The archive or backup in a folder or a bucket. Nothing is read or made yet.
pub fn open(place: &str) -> Result<Arc<dyn Store>> {
    Ok(store_at(place)?)
}

fn store_at(place: &str) -> Result<Arc<dyn Store>, PlaceError> {
    tutti_store::open(place, tutti_keys::open_object_store)
}

/// Whether `place` holds an earlier version's data.
pub async fn is_old(place: &str) -> Result<bool> {
    Ok(tutti_import::is_old(place, store_at).await?)
}

/// The same, but a missing folder is made.
pub fn make(place: &str) -> Result<Arc<dyn Store>> {
    let store = open(place)?;
    if !place.contains("://") {
        Folder::make(place).with_context(|| format!("cannot make the folder {place}"))?;
    }
    Ok(store)
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub fn new_id() -> LedgerId {
    LedgerId { made_ms: now_ms(), random: rand::random() }
}
