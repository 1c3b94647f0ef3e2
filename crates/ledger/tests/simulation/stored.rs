//! The referee's own reader of stored objects. It shares no code with the ledger, so a fault there cannot hide itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tutti_ledger::Position;
use tutti_records::{BodyRef, Digest, Edit, LedgerId, Seed, UploadId, digest};
use tutti_store::BODIES;

pub const LABEL: &str = "chain/label";
pub const ERAS: &str = "chain/eras/";
pub const LOG: &str = "chain/log/";
pub const PACKS: &str = "chain/packs/";

pub type Objects = BTreeMap<String, Bytes>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Mark {
    pub position: Position,
    pub hash: Digest,
}

impl std::fmt::Display for Mark {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.position, hex::encode(&self.hash[..4]))
    }
}

pub struct Entry {
    pub parent: Option<Mark>,
    pub edits: Vec<Edit>,
}

/// Every entry and every seal that anybody has tried to write.
#[derive(Default)]
pub struct Written {
    pub entries: BTreeMap<Mark, Entry>,
    /// The objects of the bodies, by their names.
    bodies: BTreeMap<String, Bytes>,
}

impl Written {
    pub fn note(&mut self, name: &str, object: &Bytes) {
        if name.starts_with(BODIES) {
            self.bodies.entry(name.into()).or_insert_with(|| object.clone());
        } else if name.starts_with(LOG)
            && let Some((mark, entry)) = entry_in_slot(object)
        {
            self.entries.insert(mark, entry);
        }
    }

    /// The seal and the chunks of a body, as they were written.
    pub fn body(&self, body: BodyRef) -> Vec<(&String, &Bytes)> {
        let folder = folder_of(body.upload);
        let written = |name| self.bodies.get_key_value(&name).expect("LOST BODY: a batch waits on an unwritten body");
        let seal = written(format!("{folder}seal-{}", hex::encode(body.seal)));
        let (_, chunks): (Seed, Vec<(u64, Digest)>) = open(seal.1).expect("a seal is written whole");
        let chunks = chunks.into_iter().scan(0, |offset, (length, hash)| {
            *offset += length;
            Some(written(format!("{folder}{:012}-{}", *offset - length, hex::encode(hash))))
        });
        chunks.chain([seal]).collect()
    }
}

/// The payload, unless the object has any damage.
pub fn open<T: DeserializeOwned>(object: &[u8]) -> Option<T> {
    let covered = object.len().checked_sub(4 * object.len().div_ceil((32 << 10) + 4))?;
    let (payload, hash) = object[..covered].split_last_chunk()?;
    postcard::from_bytes(payload).ok().filter(|_| digest(payload) == *hash)
}

fn entry(bytes: &[u8]) -> Option<(Mark, Entry)> {
    let (_format, _, position, parent, edits): (u32, LedgerId, _, _, _) = postcard::from_bytes(bytes).ok()?;
    Some((Mark { position, hash: digest(bytes) }, Entry { parent, edits }))
}

pub fn entry_in_slot(object: &[u8]) -> Option<(Mark, Entry)> {
    entry(&open::<Bytes>(object)?)
}

/// Every entry in the slots and the packs, with whether a later entry there, or the pack itself, shows it to be confirmed.
pub fn entries_in(objects: &Objects) -> Vec<(Entry, bool)> {
    let slots = objects.iter().filter(|(name, _)| position_of_slot(name).is_some());
    let loose = BTreeMap::from_iter(slots.filter_map(|(_, object)| entry_in_slot(object)));
    let attesting = loose.values().filter(|it| !matches!(it.edits[..], [Edit::Term { .. } | Edit::Gap(_)]));
    let end = objects.get("chain/backup-end").and_then(|object| open(object));
    let attested = Vec::from_iter(attesting.filter_map(|entry| entry.parent).chain(end));
    let packs = objects.iter().filter(|(name, _)| name.starts_with(PACKS) && name.ends_with(".entries"));
    let packed = packs.flat_map(|(_, object)| open::<Vec<Bytes>>(object).unwrap_or_default());
    let packed = packed.filter_map(|bytes| Some((entry(&bytes)?.1, true)));
    loose.into_iter().map(|(mark, entry)| (entry, attested.contains(&mark))).chain(packed).collect()
}

/// The hashes that a pack's `.entries` hold.
pub fn hashes_in_pack(object: &[u8]) -> Option<Vec<Digest>> {
    Some(open::<Vec<Bytes>>(object)?.iter().map(|bytes| digest(bytes)).collect())
}

/// The hashes that a pack's `.index` holds.
pub fn hashes_in_index(object: &[u8]) -> Option<Vec<Digest>> {
    open::<(Position, Option<Mark>, Vec<Digest>)>(object).map(|(.., hashes)| hashes)
}

/// The era of the last restore, as the copy's label has it.
pub fn restore_in_label(objects: &Objects) -> Option<u64> {
    open::<(u32, LedgerId, u64)>(objects.get(LABEL)?).map(|(.., era)| era)
}

pub fn slot_name(position: Position) -> String {
    format!("{LOG}{:016}/{:016}", position.era, position.slot)
}

pub fn position_of_slot(name: &str) -> Option<Position> {
    let (era, slot) = name.strip_prefix(LOG)?.split_once('/')?;
    Some(Position { era: era.parse().ok()?, slot: slot.parse().ok()? })
}

pub fn pack_name(first: Position, part: &str) -> String {
    format!("{PACKS}{:016}/{:016}.{part}", first.era, first.slot)
}

fn folder_of(upload: UploadId) -> String {
    format!("{BODIES}{}-{}/", upload.epoch, upload.number)
}

pub fn upload_of(name: &str) -> Option<UploadId> {
    let (epoch, number) = name.strip_prefix(BODIES)?.split_once('/')?.0.split_once('-')?;
    Some(UploadId { epoch: epoch.parse().ok()?, number: number.parse().ok()? })
}
