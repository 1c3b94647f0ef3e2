//! An entry of the log, and the object that holds it in a slot.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_records::{Digest, Edit, LedgerId, Subject, digest};
use tutti_store::{Fault, Store};

use crate::layout::Position;
use crate::object::{self, Stored, decode, encode};

/// The format of entries, packs and labels.
pub const FORMAT: u32 = 5;

/// Names one entry, and through its hash all the entries before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub position: Position,
    pub hash: Digest,
}

impl fmt::Display for Mark {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.position, hex::encode(&self.hash[..4]))
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Fields {
    format: u32,
    ledger: LedgerId,
    position: Position,
    parent: Option<Mark>,
    edits: Vec<Edit>,
}

pub struct Entry {
    pub mark: Mark,
    pub ledger: LedgerId,
    pub parent: Option<Mark>,
    pub subjects: Vec<Subject>,
    /// Whether it was written on a confirmed parent, as every entry is but a `Term` and a `Gap`.
    pub attests: bool,
    /// Whether a body may be condemned after it that was not before.
    pub condemns: bool,
    bytes: Bytes,
}

impl Entry {
    pub fn new(ledger: LedgerId, position: Position, parent: Option<Mark>, edits: Vec<Edit>) -> Arc<Entry> {
        let fields = Fields { format: FORMAT, ledger, position, parent, edits };
        let entry = Entry::decode(encode(&fields)).filter(|entry| entry.edits() == fields.edits);
        entry.expect("an entry decodes to what was encoded, unless memory is faulty")
    }

    pub fn decode(bytes: Bytes) -> Option<Arc<Entry>> {
        let Fields { format: FORMAT, ledger, position, parent, edits } = decode(&bytes)? else { return None };
        let stands_alone = matches!(edits[..], [Edit::Term { .. } | Edit::Gap(_)]);
        Some(Arc::new(Entry {
            mark: Mark { position, hash: digest(&bytes) },
            ledger,
            parent,
            subjects: edits.iter().flat_map(Edit::subjects).collect(),
            attests: !stands_alone,
            condemns: stands_alone || edits.iter().any(|edit| matches!(edit, Edit::Drop { .. })),
            bytes,
        }))
    }

    pub fn position(&self) -> Position {
        self.mark.position
    }

    /// The confirmed entry that this one shows, if it shows one.
    pub fn attested(&self) -> Option<Mark> {
        self.parent.filter(|_| self.attests)
    }

    pub fn is_intact(&self) -> bool {
        digest(&self.bytes) == self.mark.hash
    }

    pub fn bytes(&self) -> Bytes {
        assert!(self.is_intact(), "the entry {} has changed in memory", self.mark);
        self.bytes.clone()
    }

    pub fn edits(&self) -> Vec<Edit> {
        decode::<Fields>(&self.bytes()).expect("these bytes have been decoded before").edits
    }
}

/// What a slot holds: an entry, and its parent again, so that the loss of one object leaves no hole.
#[derive(Clone)]
pub struct Slot {
    pub entry: Arc<Entry>,
    pub parent: Option<Arc<Entry>>,
}

/// What a copy has in a slot.
pub enum Taken {
    Free,
    Damaged,
    By { slot: Slot, was_mended: bool },
}

impl Slot {
    pub fn object(&self) -> Bytes {
        object::wrap(&encode(&(self.entry.bytes(), self.parent.as_ref().map(|parent| parent.bytes()))))
    }

    pub fn decode(payload: &[u8]) -> Option<Slot> {
        let (entry, parent): (Bytes, Option<Bytes>) = decode(payload)?;
        let slot = Slot { entry: Entry::decode(entry)?, parent: parent.and_then(Entry::decode) };
        (slot.entry.parent == slot.parent.as_ref().map(|parent| parent.mark)).then_some(slot)
    }

    pub async fn get(store: &dyn Store, position: Position) -> Result<Taken, Fault> {
        Ok(match object::get(store, &position.name()).await? {
            Stored::Absent => Taken::Free,
            Stored::Damaged => Taken::Damaged,
            Stored::Readable(opened) => Slot::decode(&opened.payload)
                .filter(|slot| slot.entry.position() == position)
                .map_or(Taken::Damaged, |slot| Taken::By { slot, was_mended: opened.was_mended }),
        })
    }

    /// The entry, and then its parent.
    pub fn entries(self) -> impl Iterator<Item = Arc<Entry>> {
        [self.entry].into_iter().chain(self.parent)
    }
}

impl Taken {
    pub fn slot(self) -> Option<Slot> {
        if let Taken::By { slot, .. } = self { Some(slot) } else { None }
    }
}
