//! The last resort for pruned outcomes whose files are all lost: the old entries, states and checkpoints that are not yet trimmed.
//!
//! Such a piece counts only if the store's own revisions show that the ledger has come through it. A piece that cannot be read
//! is passed over, since nothing is decided on an outcome's absence.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, stream};

use super::segment::{Segment, SegmentName, Worth};
use super::state::checkpoint_path;
use super::{CALLS_IN_FLIGHT, Content, Entry, Shelf, within};
use crate::recovery::{Kind, Records};
use crate::revision::Revision;
use crate::schema::{self, LastRestore};
use crate::store::Key;
use crate::{Error, Ledger};

/// The records and the outcomes of the wanted segments in one entry or state.
struct Piece {
    position: (LastRestore, Revision),
    entries: Vec<(Key, Bytes)>,
}

impl Ledger {
    /// Gives these segments' files whatever the log still has of them.
    pub(super) async fn salvage(&self, archive: &Shelf, wanted: &BTreeSet<SegmentName>) -> Result<(), Error> {
        let own = self.progress_keys().await?.mark()?;
        let mut found = Segment::new();
        for Piece { position: (restore, revision), entries } in archive.pieces(wanted).await? {
            if restore == own.restore && !self.has_forked_from(revision, own.revision).await? {
                found.extend(entries);
            }
        }
        for name in wanted {
            let (rules, mut segment) = (archive.merger(name), Segment::new());
            // Another coordinator's second copy may have a better outcome than a placeholder, or than one that is in doubt.
            for id in name.ids().filter(|&id| rules.worth(&found, id) == Some(Worth::Certain)) {
                let [batch, outcome] = [schema::batch, schema::outcome].map(|key| key(&name.queue, id));
                if found.contains_key(&batch)
                    || (archive.is_proof)(&schema::verify_checksum(&outcome, &found[&outcome])?)
                {
                    segment
                        .extend([batch, outcome].iter().filter_map(|key| Some((key.clone(), found.get(key)?.clone()))));
                }
            }
            if !segment.is_empty() {
                tracing::warn!("{} has no sound copy, and gets what the log still has of it", name.path());
                archive.reconcile(name, &segment).await;
            }
        }
        Ok(())
    }
}

impl Shelf {
    /// Every sound piece that has some of the `wanted` segments, of whichever history, from the oldest.
    async fn pieces(&self, wanted: &BTreeSet<SegmentName>) -> Result<Vec<Piece>, Error> {
        let listed = tokio::try_join!(biased; self.slots_from(0), self.state_paths(0..=u64::MAX), self.checkpoints());
        let (slots, states, checkpoints) = listed.map_err(|fault| self.error(fault))?;
        let is_wanted = |(key, _): &(Key, Bytes)| match Kind::of(key) {
            Ok(Kind::Batch(queue, id @ 1..) | Kind::Outcome(queue, id @ 1..)) => {
                wanted.contains(&SegmentName::of(queue, id))
            }
            _ => false,
        };
        let mut pieces = Vec::new();
        for path in states.into_iter().chain(checkpoints.into_iter().map(checkpoint_path)) {
            if let Ok(Some(state)) = self.whole_state(&path).await {
                let state = Records(state.into_iter().collect());
                pieces.push(Piece {
                    position: state.position()?,
                    entries: state.0.into_iter().filter(is_wanted).collect(),
                });
            }
        }
        let read = |slot| within(self.patience(), self.entry(slot));
        let mut entries = stream::iter(slots).map(read).buffered(CALLS_IN_FLIGHT);
        while let Some(entry) = entries.next().await {
            if let Ok(Entry { mark, content: Content::Change { puts, .. }, .. }) = entry {
                let entries = puts.into_iter().filter(is_wanted).collect();
                pieces.push(Piece { position: (mark.restore, mark.revision), entries });
            }
        }
        pieces.retain(|piece| !piece.entries.is_empty());
        pieces.sort_by_key(|Piece { position: (restore, revision), .. }| (restore.epoch, revision.number));
        Ok(pieces)
    }
}
