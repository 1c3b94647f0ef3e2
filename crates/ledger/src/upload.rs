//! Streams a body to every copy while it arrives, so that little is left to write at its seal.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, channel::mpsc};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use tutti_records::{BodyRef, Digest, Edit, Seed, UploadId};
use tutti_store::{Fault, Store};

use crate::body::{CHUNK_BYTES, CHUNKS_AT_ONCE, Seal};
use crate::chain::Chain;
use crate::copies::{ARCHIVE, mirror_name};
use crate::copying::Bounded;
use crate::error::{Error, Result};
use crate::outflow::Write;
use crate::quorum::{MirrorSet, Needs};
use crate::tenure::Tenure;
use crate::waiting::{PATIENCE, RETRY_PAUSE, Signal};
use crate::{layout, object};

/// How long a seal waits for a needed copy whose writes fail.
const FAILING_MAX: Duration = Duration::from_secs(1);
/// How long a term keeps a carried upload for its client to come back.
const CARRY_TIME: Duration = Duration::from_secs(15);

/// An object's name, its bytes and its hash, which another thread may still be computing.
type Object = Shared<BoxFuture<'static, (String, Bytes, Digest)>>;
/// A mirror's number, or `None` for the archive.
type CopyId = Option<u8>;

#[derive(Default)]
struct Progress {
    done: Vec<CopyId>,
    /// The last fault of each copy whose last write failed, and since when its writes have.
    failing: BTreeMap<CopyId, (Fault, Instant)>,
    /// Whether the seal has been answered, and if so whether the body was saved.
    is_saved: Option<bool>,
}

/// Keeps an upload from being ruled out.
struct Open {
    tenure: Arc<Tenure>,
    id: UploadId,
    progress: Arc<Signal<Progress>>,
}

/// A body that is arriving. Dropping it rules it out.
pub struct Upload {
    open: Open,
    copies: Vec<mpsc::UnboundedSender<Object>>,
    hasher: blake3::Hasher,
    /// The pieces of the next chunk.
    pieces: Vec<Bytes>,
    bytes: u64,
    chunks: Vec<(u64, Shared<BoxFuture<'static, Digest>>)>,
}

/// A body that the archive and most mirrors have. It can be accepted until this is dropped.
pub struct Sealed {
    _open: Open,
    body: BodyRef,
}

impl Sealed {
    /// What a request names the body by.
    pub fn body(&self) -> BodyRef {
        self.body
    }
}

impl Upload {
    pub(crate) fn begin(tenure: Arc<Tenure>) -> Upload {
        let id = UploadId { epoch: tenure.epoch, number: tenure.work.change(|work| work.open_upload()) };
        Upload::named(tenure, id)
    }

    pub(crate) fn resume(tenure: Arc<Tenure>, id: UploadId) -> Option<Upload> {
        let claimed = tenure.work.change(|work| work.unclaimed.extract_if(.., |it| *it == id).count());
        (claimed > 0).then(|| Upload::named(tenure, id))
    }

    fn named(tenure: Arc<Tenure>, id: UploadId) -> Upload {
        let (node, progress) = (&tenure.node, Arc::<Signal<Progress>>::default());
        let mirrors = node.copies.mirrors.iter().map(|link| (Some(link.number), link.store()));
        let copies = mirrors.chain([(None, node.copies.archive.clone())]).map(|(copy, store)| {
            let (sender, objects) = mpsc::unbounded();
            node.spawn(write_to(tenure.clone(), id, copy, Bounded(store), objects, progress.clone()));
            sender
        });
        let copies = copies.collect();
        Upload {
            copies,
            hasher: blake3::Hasher::new(),
            pieces: Vec::new(),
            bytes: 0,
            chunks: Vec::new(),
            open: Open { tenure, id, progress },
        }
    }

    /// What the copies know the body by.
    pub fn id(&self) -> UploadId {
        self.open.id
    }

    /// Adds the next bytes of the body.
    pub fn push(&mut self, mut piece: Bytes) {
        self.hasher.update(&piece);
        while !piece.is_empty() {
            let room = CHUNK_BYTES - self.bytes as usize % CHUNK_BYTES;
            let part = piece.split_to(room.min(piece.len()));
            self.bytes += part.len() as u64;
            self.pieces.push(part);
            if self.bytes.is_multiple_of(CHUNK_BYTES as u64) {
                self.send_chunk();
            }
        }
    }

    fn send_chunk(&mut self) {
        let (pieces, upload) = (std::mem::take(&mut self.pieces), self.open.id);
        let length = pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        let offset = self.bytes - length;
        let wrapping = tokio::spawn(async move {
            let (object, hash) = object::wrap_pieces(&Vec::from_iter(pieces.iter().map(|piece| &piece[..])));
            (layout::chunk(upload, offset, &hash), object, hash)
        });
        // The task fails only if the runtime is stopping.
        let object = async { if let Ok(object) = wrapping.await { object } else { std::future::pending().await } };
        let object = object.boxed().shared();
        let hash = object.clone().map(|(.., hash)| hash).boxed().shared();
        // The chunk's bytes are freed once its hash is known and every copy has it.
        tokio::spawn(hash.clone());
        self.chunks.push((length, hash));
        self.send(object);
    }

    fn send(&self, object: Object) {
        self.copies.iter().for_each(|copy| drop(copy.unbounded_send(object.clone())));
    }

    /// Ends the body, which must have this digest, and returns once the archive and most mirrors have all of it.
    pub async fn seal(mut self, digest: Digest, seed: Seed) -> Result<Sealed> {
        if self.hasher.finalize() != digest {
            return Err(Error::WrongDigest);
        }
        if !self.pieces.is_empty() {
            self.send_chunk();
        }
        let mut chunks = Vec::new();
        for (length, hash) in std::mem::take(&mut self.chunks) {
            chunks.push((length, hash.await));
        }
        let (body, object) = Seal { seed, chunks }.object(self.open.id);
        self.send(std::future::ready((layout::seal(body), object, body.seal)).boxed().shared());
        let Upload { open, copies, .. } = self;
        drop(copies);
        open.saved().await?;
        open.progress.change(|progress| progress.is_saved = Some(true));
        Ok(Sealed { _open: open, body })
    }
}

impl Open {
    async fn saved(&self) -> Result<()> {
        let (node, sealed_at) = (&self.tenure.node, Instant::now());
        let needs = Needs::most_of(self.tenure.chain().state().mirrors());
        let is_enough =
            |copies: &[CopyId]| copies.contains(&None) && needs.is_met_by(copies.iter().flatten().copied().collect());
        let mut has_doubted = false;
        while timeout(RETRY_PAUSE / 4, self.progress.until(|progress| is_enough(&progress.done))).await.is_err() {
            self.tenure.why_not_saving().map_or(Ok(()), Err)?;
            let failure = self.progress.read(|progress| progress.failure(needs, node.copies.numbers()));
            // If the log cannot be written either, a `Note` shows that, and a standby that can write takes over.
            if (failure.is_some() || sealed_at.elapsed() > FAILING_MAX) && !std::mem::replace(&mut has_doubted, true) {
                node.doubt();
            }
            if let Some(error) = failure {
                let of_archive =
                    self.progress.read(|progress| progress.failing.get(&None).map(|(fault, _)| fault.clone()));
                node.body_fault.set(of_archive.filter(|fault| *fault != Fault::Full));
                return Err(error);
            }
        }
        Ok(())
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.progress.change(|progress| *progress.is_saved.get_or_insert(false));
        self.tenure.work.change(|work| work.end_upload(self.id.number));
    }
}

impl Progress {
    /// Why the copies that still work are too few.
    fn failure(&self, needs: Needs, reachable: MirrorSet) -> Option<Error> {
        let failed =
            self.failing.iter().filter(|(_, (fault, since))| *fault == Fault::Full || since.elapsed() > FAILING_MAX);
        let working = reachable.without(failed.clone().filter_map(|(&copy, _)| copy).collect());
        let mut blamed = failed.filter(|(copy, _)| copy.is_none() || !needs.is_met_by(working));
        if blamed.clone().any(|(_, (fault, _))| *fault == Fault::Full) {
            return Some(Error::Full);
        }
        blamed.next().map(|(copy, (fault, _))| Error::from(fault.clone()).of(&copy.map_or(ARCHIVE.into(), mirror_name)))
    }
}

/// The uploads that the `Term` at this chain's end carries, and that no batch has.
pub(crate) fn carried(chain: &Chain) -> Vec<UploadId> {
    let (state, edits) = (chain.state(), chain.entries.last().map(|entry| entry.edits()).unwrap_or_default());
    let named = edits.iter().flat_map(|edit| if let Edit::Term { carried, .. } = edit { &carried[..] } else { &[] });
    let is_open = |&upload: &UploadId| {
        upload.epoch < state.epoch()
            && !state.condemns(upload)
            && state.waiting().all(|(.., body)| body.upload != upload)
    };
    named.copied().filter(is_open).collect()
}

pub(crate) async fn give_up_unclaimed(tenure: Arc<Tenure>) {
    let _ = timeout(CARRY_TIME, tenure.ended()).await;
    tenure.work.change(|work| std::mem::take(&mut work.unclaimed).iter().for_each(|it| work.end_upload(it.number)));
}

/// Writes each object to one copy, and repeats a write that fails. Tending completes a copy that is still behind in the end.
async fn write_to(
    tenure: Arc<Tenure>,
    id: UploadId,
    copy: CopyId,
    store: Bounded,
    objects: mpsc::UnboundedReceiver<Object>,
    progress: Arc<Signal<Progress>>,
) {
    let window = tenure.windows.lock().entry(copy).or_default().clone();
    // An upload waits for one turn at a time, so that uploads take turns with each other.
    let (waiting, held) = (tokio::sync::Mutex::new(()), OnceCell::new());
    let send = async |name: &str, bytes: Bytes| {
        let (node, length) = (&tenure.node, bytes.len());
        let mut write =
            (copy != Some(node.options.number)).then(|| Write::begin(&node.outflow, length, copy.is_some()));
        store.create(name, bytes).await.inspect(|_| write.iter_mut().for_each(|write| write.has_arrived = true))
    };
    let create = async |name: &str, bytes: Bytes| {
        // A name has its chunk's hash. The seal comes after the listing, and its write makes each name in its folder durable.
        let list = async || store.list(&layout::upload_folder(id)).await.unwrap_or_default();
        let _place = window.place_if_small(bytes.len()).await;
        if id.epoch < tenure.epoch && held.get_or_init(list).await.iter().any(|held| held == name) {
            return Ok(false);
        }
        if bytes.len() < CHUNK_BYTES {
            return send(name, bytes).await;
        }
        let turn = waiting.lock().then(async |_alone| window.turn().await).await;
        window.write(turn, send(name, bytes)).await
    };
    let write = |object: Object| async {
        let (name, bytes, _) = object.await;
        loop {
            // Only a copy with the ledger's label is written to. A mirror checks that for itself.
            let barred =
                tenure.node.why_not_fresh().filter(|_| copy.is_none()).map(|error| Fault::Down(error.to_string()));
            let Err(fault) = (if let Some(fault) = barred { Err(fault) } else { create(&name, bytes.clone()).await })
            else {
                break progress.change(|progress| drop(progress.failing.remove(&copy)));
            };
            progress.change(|progress| progress.failing.entry(copy).or_insert((Fault::Full, Instant::now())).0 = fault);
            sleep(RETRY_PAUSE).await;
        }
    };
    let is_over = async {
        if progress.find(|progress| progress.is_saved).await && !progress.read(|it| it.failing.contains_key(&copy)) {
            sleep(PATIENCE).await;
        }
    };
    tokio::select! {
        biased;
        () = is_over => {}
        () = tenure.ended() => {}
        () = objects.for_each_concurrent(CHUNKS_AT_ONCE, write) => progress.change(|progress| progress.done.push(copy)),
    }
}
