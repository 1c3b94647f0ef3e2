//! Packs, which free slots. A pack is a pure function of the confirmed log, so every coordinator makes the same bytes.

use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use tutti_records::{BatchId, Digest, Subject};
use tutti_store::{Fault, Store};

use crate::chain::{Chain, Tip};
use crate::entry::{Entry, Mark};
use crate::label::replace;
use crate::layout::{Part, Position};
use crate::object::{self, Stored, decode, encode};

/// Describes a run of entries of one era. A stored index hides any loose object in its slots.
pub struct Index {
    pub first: Position,
    pub parent: Option<Mark>,
    hashes: Vec<Digest>,
    /// An encoded list of each subject, after its entry's distance from the first. Only the cache decodes it.
    subjects: Bytes,
}

/// A [`Subject`] that does not own its queue's name. Both have the same bytes.
#[derive(Deserialize)]
pub enum SubjectRef<'a> {
    Accepted { queue: &'a str, id: BatchId },
    Outcome { queue: &'a str, id: BatchId },
    Key { _queue: &'a str, _hash: Digest },
}

impl<'a> From<&'a Subject> for SubjectRef<'a> {
    fn from(subject: &'a Subject) -> Self {
        match *subject {
            Subject::Accepted { ref queue, id } => Self::Accepted { queue, id },
            Subject::Outcome { ref queue, id } => Self::Outcome { queue, id },
            Subject::Key { ref queue, hash } => Self::Key { _queue: queue, _hash: hash },
        }
    }
}

impl Index {
    pub fn of(entries: &[Arc<Entry>]) -> Index {
        let numbered = entries.iter().zip(0u64..);
        let subjects = numbered.flat_map(|(entry, offset)| entry.subjects().into_iter().map(move |it| (offset, it)));
        Index {
            first: entries[0].position(),
            parent: entries[0].parent,
            hashes: entries.iter().map(|entry| entry.mark.hash).collect(),
            subjects: encode(&Vec::from_iter(subjects)),
        }
    }

    pub fn mark_at(&self, position: Position) -> Option<Mark> {
        let offset = position.slot.checked_sub(self.first.slot).filter(|_| position.era == self.first.era)?;
        Some(Mark { position, hash: *self.hashes.get(offset as usize)? })
    }

    pub fn has(&self, mark: Mark) -> bool {
        self.mark_at(mark.position) == Some(mark)
    }

    pub fn last(&self) -> Option<Mark> {
        self.mark_at(self.first.plus(self.hashes.len().checked_sub(1)? as u64))
    }

    /// Shows each subject with its bytes and its entry's position, oldest first.
    pub fn visit_subjects(&self, mut visit: impl FnMut(SubjectRef, &[u8], Position)) -> postcard::Result<()> {
        let (count, mut rest) = postcard::take_from_bytes::<usize>(&self.subjects)?;
        for _ in 0..count {
            let (offset, bytes) = postcard::take_from_bytes(rest)?;
            let subject;
            (subject, rest) = postcard::take_from_bytes(bytes)?;
            visit(subject, &bytes[..bytes.len() - rest.len()], self.first.plus(offset));
        }
        Ok(())
    }

    pub fn encode(&self) -> Bytes {
        [encode(&(self.first, self.parent, &self.hashes)), self.subjects.clone()].concat().into()
    }

    fn decode(payload: Bytes) -> Option<Index> {
        let ((first, parent, count), rest): ((_, _, usize), _) = postcard::take_from_bytes(&payload).ok()?;
        let (hashes, subjects) = rest.split_at_checked(count.checked_mul(size_of::<Digest>())?)?;
        Some(Index { first, parent, hashes: hashes.as_chunks().0.to_vec(), subjects: payload.slice_ref(subjects) })
    }

    pub async fn get(store: &dyn Store, first: Position) -> Result<Option<Index>, Fault> {
        Ok(object::get(store, &first.part(Part::Index)).await?.readable().and_then(|it| Index::decode(it.payload)))
    }
}

pub fn encode_entries(entries: &[Arc<Entry>]) -> Bytes {
    encode(&Vec::from_iter(entries.iter().map(|entry| entry.bytes())))
}

pub async fn get_entries(store: &dyn Store, first: Position) -> Result<Option<Vec<Arc<Entry>>>, Fault> {
    let stored = object::get(store, &first.part(Part::Entries)).await?.readable();
    let all = stored.and_then(|opened| decode::<Vec<Bytes>>(&opened.payload));
    Ok(all.and_then(|all| all.into_iter().map(Entry::decode).collect()))
}

/// The entries that the copy has in this pack, which takes both an index and sound entries.
pub async fn held_marks(store: &dyn Store, first: Position) -> Result<Vec<Mark>, Fault> {
    let Some(index) = Index::get(store, first).await? else { return Ok(Vec::new()) };
    let entries = get_entries(store, first).await?.into_iter().flatten();
    Ok(entries.map(|entry| entry.mark).filter(|&mark| index.has(mark)).collect())
}

pub struct Pack {
    pub entries: Vec<Arc<Entry>>,
    /// The tip after the entries, if this is one of the chain's last two packs.
    pub tip: Option<Arc<Tip>>,
}

impl Pack {
    /// The chain's next pack, once as many entries again follow it.
    pub fn due(chain: &Chain, pack_entries: u64) -> Option<Pack> {
        let entries = &chain.entries[..Pack::end_of_next(chain, pack_entries)?];
        let tip = Tip::replay(chain.base.as_deref(), entries).0;
        Some(Pack { entries: entries[entries.len() - pack_entries as usize..].to_vec(), tip: Some(tip) })
    }

    pub fn is_due(chain: &Chain, pack_entries: u64) -> bool {
        Pack::end_of_next(chain, pack_entries).is_some()
    }

    fn end_of_next(chain: &Chain, pack_entries: u64) -> Option<usize> {
        let old = &chain.entries[..chain.entries.len().saturating_sub(pack_entries as usize)];
        Some(old.iter().position(|entry| entry.position().ends_a_pack(pack_entries))? + 1)
    }

    pub fn first(&self) -> Position {
        self.entries[0].position()
    }

    /// Writes whichever of the pack's objects the copy lacks, the index last.
    pub async fn write(&self, store: &dyn Store) -> Result<(), Fault> {
        for part in Part::ALL {
            let payload = match part {
                Part::Entries => Some(encode_entries(&self.entries)),
                Part::State => self.tip.as_ref().map(|tip| tip.encode()),
                Part::Index => Some(Index::of(&self.entries).encode()),
            };
            if let Some(payload) = payload {
                ensure(store, &self.first().part(part), &payload).await?;
            }
        }
        Ok(())
    }
}

/// Returns once the object has been read back from the copy with this payload.
pub async fn ensure(store: &dyn Store, name: &str, payload: &[u8]) -> Result<(), Fault> {
    let is_right = |stored: &Stored| matches!(stored, Stored::Readable(it) if !it.was_mended && it.payload == payload);
    match object::get(store, name).await? {
        stored if is_right(&stored) => return Ok(()),
        Stored::Absent => drop(store.create(name, object::wrap(payload)).await?),
        _ => replace(store, name, object::wrap(payload)).await?,
    }
    if is_right(&object::get(store, name).await?) { Ok(()) } else { Err(Fault::Damaged) }
}
