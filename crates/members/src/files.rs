//! The blobs on a member's disk: taking, fetching, checking and sweeping them.
//!
//! A recent blob is in the journal if it is a body, and otherwise in a file at the top of the folder. Only those are listed at a
//! start and kept track of. The rest are on the [shelf](crate::shelf).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tutti_store::{BODIES, RESERVE_BYTES};

use crate::blob::{Blob, Line, Named};
use crate::boot::{Boot, for_each, hedge};
use crate::catalogue::{Catalogue, is_lasting};
use crate::journal::Journal;
use crate::message::{Reply, Request};
use crate::pages::{self, Miss, Pages};
use crate::peer;
use crate::storage::Storage;

/// A start reads this much of the newest blobs before the member votes. The other recent ones are read after that.
const CHECKED_AT_START_BYTES_MAX: u64 = 4 << 20;
/// A member that has not begun to give a file by now may be frozen, so the next is asked too.
const FETCH_STAGGER: Duration = Duration::from_millis(100);
/// A longer burst of deletions would hold up the journal's syncs.
const SWEPT_AT_ONCE_MAX: usize = 64;
/// So many lost blobs of the shelf are remembered, to be counted and looked for again.
const LOST_MAX: usize = 1024;

/// Where a blob is to be written.
#[derive(Clone, Copy, PartialEq)]
pub enum Home {
    Journal,
    File,
    Shelf,
}

impl Home {
    /// For a recent blob of a member that has passed its start check.
    pub fn of(name: &str) -> Self {
        if name.starts_with(BODIES) { Self::Journal } else { Self::File }
    }
}

#[derive(Clone, Copy)]
struct Held {
    /// As far as is known. A damaged copy stays, since its reader may be able to mend it.
    is_sound: bool,
    has_file: bool,
}

pub struct Files {
    boot: Arc<Boot>,
    journal: Arc<Journal>,
    catalogue: Arc<Mutex<Catalogue>>,
    /// The blobs in the journals, and at the top of the folder.
    on_disk: Mutex<BTreeMap<Blob, Held>>,
    /// The blobs that this member is writing as the leader. A member whose disk was replaced since a push must get each from here.
    pub in_memory: Mutex<BTreeMap<Blob, Bytes>>,
    /// Blobs of the shelf that this disk is known to lack.
    lost: Mutex<BTreeMap<Blob, Arc<str>>>,
    /// Held while fetching for Raft, so that a repeated request does not fetch the same files again.
    fetching: tokio::sync::Mutex<()>,
    /// The member that last gave a file.
    source: AtomicU8,
}

/// The pages that this disk has.
impl Pages for Files {
    async fn bytes(&self, page: &Line) -> Result<Bytes, Miss> {
        self.read_own(page.blob).await
    }
}

/// The pages that any member has. This disk gets each that it lacks.
pub struct Anywhere<'a>(pub &'a Arc<Files>);

impl Pages for Anywhere<'_> {
    async fn bytes(&self, page: &Line) -> Result<Bytes, Miss> {
        self.0.read_or_fetch(&page.name, page.blob).await
    }
}

impl Files {
    pub fn new(storage: &Storage, names: &[String]) -> Arc<Self> {
        let Storage { boot, journal, catalogue } = storage.clone();
        let bodies = journal.bodies().into_iter().map(|blob| (blob, false));
        let all = bodies.chain(names.iter().filter_map(|name| Some((Blob::in_file(name)?, true))));
        Arc::new(Self {
            on_disk: Mutex::new(all.map(|(blob, has_file)| (blob, Held { is_sound: true, has_file })).collect()),
            boot,
            journal,
            catalogue,
            in_memory: Mutex::default(),
            lost: Mutex::default(),
            fetching: Default::default(),
            source: 0.into(),
        })
    }

    pub async fn check_newest(&self) -> Option<()> {
        let mut room = CHECKED_AT_START_BYTES_MAX;
        let fits = |blob: &Blob| room.checked_sub(blob.length.max(4096)).map(|left| room = left).is_some();
        let newest: Vec<_> = self.on_disk.lock().keys().rev().copied().take_while(fits).collect();
        for_each(newest, async |blob| unless_unknown(self.read_own(blob).await)).await
    }

    pub async fn has_room_for_body(&self, blob: Blob) -> Option<bool> {
        Some(self.boot.disk.measure_room().await? >= RESERVE_BYTES + blob.length)
    }

    /// Writes a blob. It is recorded even if the caller goes, so that a sweep finds it.
    pub async fn write(self: &Arc<Self>, blob: Blob, bytes: Bytes, home: Home) -> Option<()> {
        let this = self.clone();
        let written = tokio::spawn(async move {
            match home {
                Home::Journal => this.journal.write_body(blob, bytes).await?,
                Home::File => this.boot.write(blob.file(), bytes).await?,
                Home::Shelf => return this.boot.write(blob.shelved_file(), bytes).await,
            }
            let mut on_disk = this.on_disk.lock();
            let has_file = home == Home::File || on_disk.get(&blob).is_some_and(|held| held.has_file);
            on_disk.insert(blob, Held { is_sound: true, has_file });
            Some(())
        });
        written.await.ok()?
    }

    /// Reads a blob from wherever this disk has it.
    pub async fn read_own(&self, blob: Blob) -> Result<Bytes, Miss> {
        let (held, mut damaged) = (self.on_disk.lock().get(&blob).copied(), None);
        if let Some(held) = held {
            let mut copies = self.journal.read_body(blob).await.ok_or(Miss::Unknown)?;
            if held.has_file {
                copies.extend(self.boot.read(blob.file()).await.ok_or(Miss::Unknown)?);
            }
            let sound = copies.iter().find(|bytes| blob.matches(bytes)).cloned();
            self.on_disk.lock().entry(blob).and_modify(|held| held.is_sound = sound.is_some());
            if let Some(bytes) = sound {
                return Ok(bytes);
            }
            damaged = copies.pop();
        }
        match self.boot.read(blob.shelved_file()).await.ok_or(Miss::Unknown)? {
            Ok(bytes) if blob.matches(&bytes) => Ok(bytes),
            shelved => Err(Miss::Lost(damaged.or(shelved.ok()))),
        }
    }

    /// What this member alone has, and knows, of a blob.
    pub async fn read(&self, name: &str, blob: Blob) -> Result<Bytes, Miss> {
        match self.read_own(blob).await {
            Err(Miss::Lost(_)) if self.is_buried(name, blob).await => Err(Miss::Buried),
            Err(lost @ Miss::Lost(_)) => self.in_memory.lock().get(&blob).cloned().ok_or(lost),
            read => read,
        }
    }

    async fn is_buried(&self, name: &str, blob: Blob) -> bool {
        let (root, is_hidden) = {
            let catalogue = self.catalogue.lock();
            if !catalogue.has_passed(&blob) {
                return false;
            }
            (catalogue.shelf().clone().filter(|_| is_lasting(name)), catalogue.recent().contains_key(name))
        };
        let is_wanted = |line: &Line| line.blob == blob && (line.height > 0 || !is_hidden);
        pages::path(self, root, name).await.is_ok_and(|path| !path.iter().any(is_wanted))
    }

    /// Reads a blob of the catalogue, and mends it from the others if need be.
    pub async fn read_or_fetch(self: &Arc<Self>, name: &Arc<str>, blob: Blob) -> Result<Bytes, Miss> {
        let own = match self.read(name, blob).await {
            Err(Miss::Lost(own)) => own,
            read => return (self.lost.lock().remove(&blob), read).1,
        };
        if own.is_some() {
            tracing::warn!(file = blob.file(), "an object is damaged; it will be fetched from another member");
        }
        let is_shelved = is_lasting(name) && self.catalogue.lock().has_passed(&blob);
        match self.fetch(name, blob, if is_shelved { Home::Shelf } else { Home::of(name) }).await {
            Err(Miss::Lost(theirs)) => Err(Miss::Lost(own.or(theirs))),
            fetched => fetched,
        }
    }

    /// Makes sure that this disk has each of these recent blobs, unless it is buried or no member has it.
    pub async fn fetch_all(self: &Arc<Self>, mut blobs: Vec<Named>, home: fn(&str) -> Home) -> Option<()> {
        blobs.retain(|(_, blob)| self.lacks(blob));
        if blobs.is_empty() {
            return Some(());
        }
        let _alone = self.fetching.lock().await;
        blobs.retain(|(_, blob)| self.lacks(blob));
        let get = |(name, blob): Named| async move {
            // A cold start may choose a snapshot from before this disk shelved the blob.
            match self.read_own(blob).await {
                Ok(bytes) => self.write(blob, bytes, home(&name)).await,
                Err(_) => unless_unknown(self.fetch(&name, blob, home(&name)).await),
            }
        };
        for_each(blobs, get).await
    }

    fn lacks(&self, blob: &Blob) -> bool {
        self.is_sound(blob) != Some(true) && !self.catalogue.lock().has_passed(blob)
    }

    /// How many blobs have files at the top of the folder.
    pub fn count(&self) -> usize {
        self.on_disk.lock().values().filter(|held| held.has_file).count()
    }

    /// `None` unless the blob is in a journal, or at the top of the folder.
    pub fn is_sound(&self, blob: &Blob) -> Option<bool> {
        self.on_disk.lock().get(blob).map(|held| held.is_sound)
    }

    pub async fn fetch(self: &Arc<Self>, name: &Arc<str>, blob: Blob, home: Home) -> Result<Bytes, Miss> {
        if home == Home::Shelf && self.lost.lock().len() < LOST_MAX {
            self.lost.lock().insert(blob, name.clone());
        }
        let copies = Mutex::new(Vec::new());
        let ask = async |from| {
            let copy = match peer::call(&self.boot, from, Request::Fetch(name.clone(), blob)).await? {
                Reply::Bytes(bytes) if blob.matches(&bytes) => return Some((from, Ok(bytes))),
                // A page of term 0 comes from the conversion of some member's folder, and another may never have had it.
                Reply::Absent if blob.serial.term == 0 => None,
                Reply::Absent => return Some((from, Err(Miss::Buried))),
                Reply::Bytes(damaged) => Some(damaged),
                Reply::Lost => None,
                _ => return None,
            };
            copies.lock().push(copy);
            None
        };
        let (mut others, source) = (Vec::from_iter(self.boot.others()), self.source.load(Ordering::Relaxed));
        others.sort_by_key(|&other| other != source);
        let Some((from, found)) = hedge(others.iter().copied().map(&ask).collect(), FETCH_STAGGER).await else {
            let copies = copies.into_inner();
            // One destroyed blob must not stop every start, and with them the write that mends it.
            let is_lost = copies.len() == others.len();
            return Err(if is_lost { Miss::Lost(copies.into_iter().flatten().next()) } else { Miss::Unknown });
        };
        self.source.store(from, Ordering::Relaxed);
        self.lost.lock().remove(&blob);
        self.write(blob, found.as_ref().map_err(|_| Miss::Buried)?.clone(), home).await.ok_or(Miss::Unknown)?;
        found
    }

    /// The blobs that the catalogue names, and of which this disk is known to have no sound copy.
    pub fn lacking(&self) -> Vec<Named> {
        let mut lacking = self.catalogue.lock().named_blobs();
        lacking.retain(|(_, blob)| self.is_sound(blob) != Some(true));
        lacking.extend(self.lost.lock().iter().map(|(blob, name)| (name.clone(), *blob)));
        lacking
    }

    /// Deletes the blobs that the catalogue has passed. One that is still on its way into the log is not among them. A file may
    /// belong to the catalogue's shelf, and so stays unless that is the `whole` shelf on this disk.
    ///
    /// A blob from after `last_term` is another catalogue's, and goes too.
    pub async fn sweep(&self, last_term: u64, whole: &Option<Line>) -> Option<()> {
        loop {
            let swept: Vec<_> = {
                let (bodies, catalogue, mut on_disk) =
                    (self.journal.bodies(), self.catalogue.lock(), self.on_disk.lock());
                let mut going =
                    Vec::from_iter(on_disk.keys().rev().take_while(|it| it.serial.term > last_term).copied());
                let has_passed = |blob: &&Blob| catalogue.has_passed(blob);
                match catalogue.shelf() == whole {
                    true => going.extend(on_disk.keys().filter(has_passed).take(SWEPT_AT_ONCE_MAX)),
                    false => going.extend(bodies.iter().filter(has_passed)),
                }
                going.iter().filter_map(|blob| on_disk.remove_entry(blob)).take(SWEPT_AT_ONCE_MAX).collect()
            };
            if swept.is_empty() {
                return Some(());
            }
            self.journal.erase(swept.iter().map(|&(blob, _)| blob).collect()).await?;
            self.boot.delete(swept.iter().filter(|(_, held)| held.has_file).map(|(it, _)| it.file()).collect()).await?;
        }
    }
}

/// `None` if the blob may still be had later.
pub fn unless_unknown(read: Result<Bytes, Miss>) -> Option<()> {
    (!matches!(read, Err(Miss::Unknown))).then_some(())
}
