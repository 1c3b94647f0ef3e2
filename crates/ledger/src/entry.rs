//! An entry of the log, and the object that holds it in a slot.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashSet;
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
    /// Whether it was written on a confirmed parent, as every entry is but a `Term` and a `Gap`.
    pub attests: bool,
    /// Whether a body may be condemned after it that was not before.
    pub condemns: bool,
    bytes: Bytes,
    /// The print of each subject, so that a look-up need not decode every entry.
    prints: Vec<Print>,
    /// The sum of those prints.
    sum: Print,
}

/// A short hash of a subject.
pub type Print = u64;

pub fn print_of(subject: &Subject) -> Print {
    Print::from_le_bytes(*digest(&encode(subject)).first_chunk().expect("a hash is longer"))
}

fn sum_of(prints: &[Print]) -> Print {
    prints.iter().copied().fold(0, Print::wrapping_add)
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
        let prints = Vec::from_iter(edits.iter().flat_map(Edit::subjects).map(|subject| print_of(&subject)));
        Some(Arc::new(Entry {
            mark: Mark { position, hash: digest(&bytes) },
            ledger,
            parent,
            attests: !stands_alone,
            condemns: stands_alone || edits.iter().any(|edit| matches!(edit, Edit::Drop { .. })),
            bytes,
            sum: sum_of(&prints),
            prints,
        }))
    }

    /// Whether it changes what clients are told.
    pub fn is_change(&self) -> bool {
        self.edits().iter().any(|edit| !matches!(edit, Edit::Note | Edit::Drop { .. } | Edit::Term { .. }))
    }

    pub fn position(&self) -> Position {
        self.mark.position
    }

    /// The confirmed entry that this one shows, if it shows one.
    pub fn attested(&self) -> Option<Mark> {
        self.parent.filter(|_| self.attests)
    }

    /// False only if the entry surely has no subject with any of these prints.
    pub fn may_have_any(&self, wanted: &FxHashSet<Print>) -> bool {
        self.prints.iter().any(|print| wanted.contains(print)) || sum_of(&self.prints) != self.sum
    }

    pub fn subjects(&self) -> Vec<Subject> {
        self.edits().iter().flat_map(Edit::subjects).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_bad_bit_in_an_entrys_prints_hides_a_subject() {
        let key = |id| Edit::Key { queue: "q".into(), hash: [id; 32], id: 1, request: [0; 32] };
        let mut entry = Entry::new(LedgerId { made_ms: 1, random: 1 }, Position::default(), None, vec![key(1), key(2)]);
        let wanted = |id| FxHashSet::from_iter(key(id).subjects().iter().map(print_of));
        assert!(!entry.may_have_any(&wanted(3)));
        for (index, bit) in (0..2).flat_map(|index| (0..Print::BITS).map(move |bit| (index, bit))) {
            let entry = Arc::get_mut(&mut entry).unwrap();
            entry.prints[index] ^= 1 << bit;
            assert!(entry.may_have_any(&wanted(1)) && entry.may_have_any(&wanted(2)));
            entry.prints[index] ^= 1 << bit;
        }
    }
}
