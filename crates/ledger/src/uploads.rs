//! Which bodies a term must keep. All other chunks are garbage.
//!
//! An upload that is not live never becomes so: its name is not used again, and an earlier term can commit nothing.
//! So deleting [`Uploads::garbage`] is safe however late the deletion arrives.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::schema::Upload;
use crate::store::Key;

/// The uploads that are under way or in the backlog, with their sizes.
pub struct Uploads {
    live: BTreeMap<Upload, u64>,
    next: Upload,
    /// The size of the last body that was offered, which is the best guess at the next.
    last_bytes: u64,
}

impl Uploads {
    pub fn new(epoch: u64, backlog: impl IntoIterator<Item = (Upload, u64)>) -> Self {
        Self { live: backlog.into_iter().collect(), next: Upload { epoch, sequence: 0 }, last_bytes: 0 }
    }

    /// Names a new upload, if there is room for it.
    pub fn begin(&mut self, bytes: u64, bytes_max: u64) -> Option<Upload> {
        self.last_bytes = bytes;
        if !self.has_room(bytes_max) {
            return None;
        }
        let upload = self.next;
        self.next = upload.next();
        self.live.insert(upload, bytes);
        Some(upload)
    }

    /// Whether there is room for a body like the last. There always is for one, so that no body is refused for good.
    pub fn has_room(&self, bytes_max: u64) -> bool {
        self.live.is_empty()
            || self.live.values().fold(self.last_bytes, |sum, &more| sum.saturating_add(more)) <= bytes_max
    }

    pub fn last_bytes(&self) -> u64 {
        self.last_bytes
    }

    pub fn release(&mut self, upload: Upload) {
        self.live.remove(&upload);
    }

    /// The key ranges between the live uploads, short of any that is yet to begin.
    pub fn garbage(&self) -> Vec<Range<Key>> {
        let starts = std::iter::once(Upload::default()).chain(self.live.keys().map(|upload| upload.next()));
        let ends = self.live.keys().copied().chain([self.next]);
        starts.zip(ends).filter(|(start, end)| start < end).map(|(start, end)| start.until(end)).collect()
    }
}
