//! The names of the objects. Every copy and every backup has this layout, under `chain/`.
//!
//! ```text
//! label                     the ledger's id, and its last restore's era
//! eras/ERA                  a marker: earlier eras are closed
//! log/ERA/SLOT              an entry, and its parent's bytes
//! log/evidence/             confirmed entries that the log was found to lack, and their ids
//! packs/ERA/FIRST.entries   256 entries, from the slot FIRST
//! packs/ERA/FIRST.state     the state after them
//! packs/ERA/FIRST.index     their hashes, and the slots of their ids and idempotency keys
//! packed                    how many of the oldest packs this copy has been found to have
//! bodies/EPOCH-UPLOAD/...   chunks of up to 1 MiB, and a seal
//! set-aside/                whatever was replaced, and the entries that a restore has abandoned
//! backup-end                in a backup, its last entry
//! ```

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use tutti_records::{BodyRef, Digest, UploadId};
use tutti_store::{BODIES, Fault, Store};

pub const CHAIN: &str = "chain/";
pub const LABEL: &str = "chain/label";
pub const ERAS: &str = "chain/eras/";
pub const LOG: &str = "chain/log/";
pub const PACKS: &str = "chain/packs/";
/// It speaks only for its own copy, and is never copied.
pub const PACKED: &str = "chain/packed";
pub const SET_ASIDE: &str = "chain/set-aside/";
/// It lies among the slots, so that the one listing of a survey shows both.
pub const EVIDENCE: &str = "chain/log/evidence/";
/// In a backup, the confirmed entry up to which the backup is whole.
pub const BACKUP_END: &str = "chain/backup-end";
/// In a backup, shows that an update has begun since a restore.
pub const BACKUP_RENEWED: &str = "chain/backup-renewed";
/// In the archive, this and a ledger's id name the last entry with an id or a cancel that its leader has seen confirmed.
pub const CONFIRMED: &str = "chain/confirmed-";
/// Among a coordinator's own files, the names of the evidence that it has spread from another ledger's mark.
pub const STRANGE_EVIDENCE: &str = "strange-evidence";
/// These three belong to one mirror, and are never copied.
pub const MIRROR_NUMBER: &str = "mirror-number";
pub const HINTS: &str = "hints";
/// Shows that the mirror's coordinator has written a `--mark-file`.
pub const HAS_MARK: &str = "has-mark";

/// How many entries a pack holds. Only tests use another number.
pub const PACK_ENTRIES: u64 = 256;

/// A place in the log. An era is a run of slots from 0, and only a repair or a restore begins another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The era.
    pub era: u64,
    /// The slot in that era.
    pub slot: u64,
}

/// One of a pack's three objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Entries,
    State,
    Index,
}

impl Part {
    /// In the order in which they are written.
    pub const ALL: [Part; 3] = [Part::Entries, Part::State, Part::Index];

    fn extension(self) -> &'static str {
        ["entries", "state", "index"][self as usize]
    }
}

impl Position {
    pub(crate) fn start_of(era: u64) -> Self {
        Self { era, slot: 0 }
    }

    pub(crate) fn plus(self, slots: u64) -> Self {
        Self { slot: self.slot + slots, ..self }
    }

    /// The first slot of the pack that would hold this one.
    pub(crate) fn pack(self, pack_entries: u64) -> Self {
        Self { slot: self.slot - self.slot % pack_entries, ..self }
    }

    pub(crate) fn ends_a_pack(self, pack_entries: u64) -> bool {
        (self.slot + 1).is_multiple_of(pack_entries)
    }

    pub(crate) fn name(self) -> String {
        format!("{LOG}{:016}/{:016}", self.era, self.slot)
    }

    /// The name of an object of the pack that begins here.
    pub(crate) fn part(self, part: Part) -> String {
        format!("{PACKS}{:016}/{:016}.{}", self.era, self.slot, part.extension())
    }

    pub(crate) fn of_name(name: &str) -> Option<Self> {
        Self::parse(name.strip_prefix(LOG)?).filter(|position| position.name() == name)
    }

    pub(crate) fn of_part(name: &str) -> Option<(Self, Part)> {
        let first = Self::parse(name.strip_prefix(PACKS)?.split_once('.')?.0)?;
        Some((first, Part::ALL.into_iter().find(|&part| first.part(part) == name)?))
    }

    fn parse(text: &str) -> Option<Self> {
        let (era, slot) = text.split_once('/')?;
        Some(Self { era: era.parse().ok()?, slot: slot.parse().ok()? })
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.era, self.slot)
    }
}

/// The slots that a copy has loose.
pub async fn loose(store: &dyn Store) -> Result<BTreeSet<Position>, Fault> {
    Ok(store.list(LOG).await?.iter().filter_map(|name| Position::of_name(name)).collect())
}

pub fn marker(era: u64) -> String {
    format!("{ERAS}{era:016}")
}

pub fn era_of_marker(name: &str) -> Option<u64> {
    name.strip_prefix(ERAS)?.parse().ok()
}

/// The eras whose markers a copy has.
pub async fn markers(store: &dyn Store) -> Result<BTreeSet<u64>, Fault> {
    Ok(store.list(ERAS).await?.iter().filter_map(|name| era_of_marker(name)).collect())
}

/// Where the object of this name goes when it is replaced.
pub fn set_aside(name: &str, hash: &Digest) -> String {
    format!("{SET_ASIDE}{}-{}", name.trim_start_matches(CHAIN).replace('/', "-"), hex::encode(&hash[..8]))
}

/// Whether this name, among those that are set aside, is a slot's.
pub fn was_slot(name: &str) -> bool {
    name.strip_prefix(SET_ASIDE).is_some_and(|name| name.starts_with("log-"))
}

/// Whether it is that of a pack's entries.
pub fn was_pack(name: &str) -> bool {
    name.strip_prefix(SET_ASIDE).is_some_and(|name| name.starts_with("packs-") && name.contains(".entries-"))
}

pub fn upload_folder(upload: UploadId) -> String {
    format!("{BODIES}{}-{}/", upload.epoch, upload.number)
}

/// A body's names hold its hashes, against which anybody could test guesses. So they are never logged.
pub fn chunk(upload: UploadId, offset: u64, hash: &Digest) -> String {
    format!("{}{offset:012}-{}", upload_folder(upload), hex::encode(hash))
}

pub fn seal(body: BodyRef) -> String {
    format!("{}seal-{}", upload_folder(body.upload), hex::encode(body.seal))
}

/// The upload that a chunk or a seal belongs to.
pub fn upload_of(name: &str) -> Option<UploadId> {
    let (epoch, number) = name.strip_prefix(BODIES)?.split_once('/')?.0.split_once('-')?;
    Some(UploadId { epoch: epoch.parse().ok()?, number: number.parse().ok()? })
}

/// The hash in a chunk's or a seal's name.
pub fn hash_in(name: &str) -> Option<Digest> {
    hex::decode(name.rsplit_once('-')?.1).ok()?.try_into().ok()
}
