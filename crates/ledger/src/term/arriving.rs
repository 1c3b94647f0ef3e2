//! A body that goes to the ledger's disks and to the archive while it arrives, so that little is left to do at its seal.
//!
//! Each chunk gets its checksum first, and is then hashed into the body's digest. So a bit that flips before the checksum
//! spoils the digest, and one that flips later fails the checksum.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use bytes::{Bytes, BytesMut};

use super::NewBatch;
use super::writer::Writer;
use crate::archive::{BodyName, Offered, Parts};
use crate::bodies::{CutBody, Offers, damaged_in_saving};
use crate::{Digest, Error};

/// Chunks are sent before the seal only while the store has this much to spare. Those that wait take up to 64 MiB.
const SPARE_BYTES_MIN: u64 = 128 << 20;

/// The bodies that are arriving.
pub type Arrivals = BTreeMap<BodyName, Weak<Mutex<Arrived>>>;

/// A body that is saved while it arrives. Keep it until [`crate::Term::accept`] has returned. If no batch is saved with
/// its job, the body is deleted again.
pub struct ArrivingBody {
    writer: Arc<Writer>,
    name: BodyName,
    /// `None` if there is no archive, or it is behind.
    parts: Option<Arc<Parts>>,
    arrived: Arc<Mutex<Arrived>>,
}

/// What is known of the whole chunks that have come, and the bytes since the last.
#[derive(Default)]
pub struct Arrived {
    next_chunk: BytesMut,
    hasher: blake3::Hasher,
    sums: Vec<u32>,
    /// The digest of each, if they were offered to the archive.
    parts: Vec<Digest>,
    /// `None` until the first is sent, and again once a batch has taken them.
    offers: Option<Offers>,
}

/// A new batch's body, which had the batch's digest when its chunks got their checksums.
pub struct CheckedBody {
    pub cut: CutBody,
    pub in_archive: Offered,
    arrived: Arc<Mutex<Arrived>>,
}

impl CheckedBody {
    /// The chunks that were sent ahead. Whoever takes them must release their upload.
    pub fn take_offers(&self) -> Option<Offers> {
        lock(&self.arrived).offers.take()
    }
}

impl ArrivingBody {
    /// Takes the body's next bytes. It never waits.
    pub fn push(&mut self, mut piece: &[u8]) {
        let chunk_bytes = self.writer.ledger.options.chunk_bytes;
        let mut arrived = lock(&self.arrived);
        while !piece.is_empty() {
            let (now, later) = piece.split_at(piece.len().min(chunk_bytes - arrived.next_chunk.len()));
            arrived.next_chunk.extend_from_slice(now);
            if arrived.next_chunk.len() == chunk_bytes {
                let chunk = std::mem::replace(&mut arrived.next_chunk, BytesMut::with_capacity(chunk_bytes));
                self.send(&mut arrived, chunk.freeze());
            }
            piece = later;
        }
    }

    fn send(&self, arrived: &mut Arrived, chunk: Bytes) {
        let (writer, queue) = (&self.writer, &self.name.queue);
        let (index, sum) = (arrived.sums.len() as u32, crc32c::crc32c(&chunk));
        arrived.sums.push(sum);
        arrived.parts.extend(self.parts.as_ref().map(|parts| parts.offer(chunk.clone())));
        arrived.hasher.update(&chunk);
        if writer.over.is_cancelled() || writer.spare_bytes(queue) < Some(writer.bytes_in_store(SPARE_BYTES_MIN)) {
            return;
        }
        let Ok(mut uploads) = writer.intact_uploads() else { return };
        if index == 0
            && let Some((upload, throttle)) = uploads.open(queue)
        {
            arrived.offers = Some(writer.ledger.offers(writer.fenced(), queue, upload, throttle.chunks.clone()));
        }
        if let Some(offers) = &mut arrived.offers
            && uploads.grow(queue, offers.upload(), chunk.len() as u64)
        {
            offers.offer(index, sum, chunk);
        }
    }
}

impl Drop for ArrivingBody {
    fn drop(&mut self) {
        let offers = lock(&self.arrived).offers.take();
        if let Some(offers) = offers {
            self.writer.uploads().release(&self.name.queue, offers.upload());
            self.writer.sweep_wanted.notify_one();
        }
    }
}

impl Writer {
    pub(super) fn arriving_body(self: &Arc<Self>, name: BodyName) -> ArrivingBody {
        let (arrived, mut arrivals) = (Arc::default(), lock(&self.arrivals));
        arrivals.retain(|_, arrived| arrived.strong_count() > 0);
        arrivals.insert(name.clone(), Arc::downgrade(&arrived));
        drop(arrivals);
        let parts = self.archived_parts(name.clone());
        ArrivingBody { writer: self.clone(), name, parts, arrived }
    }

    /// Checks a body against its digest, and against the bytes that arrived under its job. Those are not hashed again.
    pub(super) fn check_body(&self, new: &NewBatch) -> Result<CheckedBody, Error> {
        let (chunk_bytes, name) =
            (self.ledger.options.chunk_bytes, BodyName { queue: new.queue.clone(), job: new.job });
        let (arrived, mismatch) = match lock(&self.arrivals).get(&name).and_then(Weak::upgrade) {
            Some(arrived) => (arrived, damaged_in_saving()),
            None => (Arc::default(), Error::Refused("the digest is not that of the body".into())),
        };
        let known = lock(&arrived);
        let cut = CutBody::new(new.body.clone(), chunk_bytes, known.sums.clone());
        let rest = new.body.get(known.sums.len() * chunk_bytes..).filter(|rest| rest.starts_with(&known.next_chunk));
        if rest.is_none_or(|rest| known.hasher.clone().update(rest).finalize() != new.digest) {
            return Err(mismatch);
        }
        let in_archive = Offered { part_bytes: chunk_bytes, digests: known.parts.clone() };
        Ok(CheckedBody { cut, in_archive, arrived: arrived.clone() })
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no holder of the lock panics")
}
