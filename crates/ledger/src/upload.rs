//! Streams a body to every copy while it arrives, so that little is left to write at its seal.
//!
//! A refill copies only the bodies that batches wait on. So a write that has succeeded shows nothing until the body's entry is
//! confirmed, and each copy is listed after that. A body whose chunks were written before its seal is listed at the seal too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt, channel::mpsc};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use tutti_records::{BodyRef, Digest, Edit, Seed, UploadId};
use tutti_store::{Fault, Store};

use crate::body::{CHUNK_BYTES, CHUNKS_AT_ONCE, Names, Seal};
use crate::chain::Chain;
use crate::copies::{ARCHIVE, mirror_name};
use crate::copying::Bounded;
use crate::error::{Error, Result};
use crate::outflow::Write;
use crate::quorum::{MirrorSet, Needs};
use crate::tenure::Tenure;
use crate::waiting::{PATIENCE, RETRY_PAUSE, Signal};
use crate::window::Window;
use crate::{label, layout, object};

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
    /// Whether any chunk was sent before the seal.
    has_early_chunks: bool,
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
        let progress = Arc::<Signal<Progress>>::default();
        let copies = Target::all(&tenure, id).into_iter().map(|target| {
            let (sender, objects) = mpsc::unbounded();
            tenure.node.spawn(target.write_all(objects, progress.clone()));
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
        self.open.progress.change(|progress| progress.has_early_chunks = !self.chunks.is_empty());
        if !self.pieces.is_empty() {
            self.send_chunk();
        }
        let mut chunks = Vec::new();
        for (length, hash) in std::mem::take(&mut self.chunks) {
            chunks.push((length, hash.await));
        }
        let seal = Seal { seed, chunks };
        let (body, object) = seal.object(self.open.id);
        let names = seal.names(body.upload).into_iter().chain([(layout::seal(body), body.seal)]);
        self.open.tenure.sealed.lock().insert(body.upload, names.collect());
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
        let mut has_doubted = false;
        while timeout(RETRY_PAUSE / 4, self.progress.until(|progress| is_enough(&progress.done, needs))).await.is_err()
        {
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
        self.tenure.sealed.lock().remove(&self.id);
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

fn is_enough(copies: &[CopyId], needs: Needs) -> bool {
    copies.contains(&None) && needs.is_met_by(copies.iter().flatten().copied().collect())
}

/// Returns once the archive and most mirrors have shown this body, or no batch waits on it. Its entry must be confirmed.
pub(crate) async fn secure(tenure: &Arc<Tenure>, body: BodyRef, names: &Names) -> Result<()> {
    let (node, needs) = (&tenure.node, Needs::most_of(tenure.chain().state().mirrors()));
    let complete = |target: Target| async move {
        while target.complete(names).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        target.copy
    };
    let enough = async {
        let mut checks = FuturesUnordered::from_iter(Target::all(tenure, body.upload).into_iter().map(complete));
        let mut done = Vec::new();
        while !is_enough(&done, needs) {
            done.push(checks.next().await.ok_or(Error::InDoubt)?);
        }
        Ok(())
    };
    // A restore may drop a batch that has no outcome.
    let label = tenure.chain().label();
    let is_finished = |chain: &Chain| chain.label() == label && chain.state().waiting().all(|(.., it)| it != body);
    tokio::select! {
        biased;
        _ = node.log.until(is_finished) => Ok(()),
        result = timeout(PATIENCE, enough) => result.unwrap_or(Err(Error::InDoubt)),
        () = node.is_closed.until(|&is| is) => Err(Error::InDoubt),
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

/// One upload's way to one copy.
struct Target {
    tenure: Arc<Tenure>,
    id: UploadId,
    copy: CopyId,
    store: Bounded,
    window: Arc<Window>,
    /// An upload waits for one turn at a time, so that uploads take turns with each other.
    waiting: tokio::sync::Mutex<()>,
}

impl Target {
    fn all(tenure: &Arc<Tenure>, id: UploadId) -> Vec<Target> {
        let copies = &tenure.node.copies;
        let mirrors = copies.mirrors.iter().map(|link| (Some(link.number), link.store()));
        let target = |(copy, store)| {
            let window = tenure.windows.lock().entry(copy).or_default().clone();
            Target { tenure: tenure.clone(), id, copy, store: Bounded(store), window, waiting: Default::default() }
        };
        mirrors.chain([(None, copies.archive.clone())]).map(target).collect()
    }

    /// Writes each object, and repeats a write that fails. Tending completes a copy that is still behind in the end.
    async fn write_all(self, objects: mpsc::UnboundedReceiver<Object>, progress: Arc<Signal<Progress>>) {
        let (copy, held, names) = (self.copy, OnceCell::new(), Mutex::new(Vec::new()));
        let succeeds = |result: Result<(), Fault>| {
            progress.change(|progress| match result.clone() {
                Ok(()) => drop(progress.failing.remove(&copy)),
                Err(fault) => progress.failing.entry(copy).or_insert((Fault::Full, Instant::now())).0 = fault,
            });
            result.is_ok()
        };
        let write = |object: Object| async {
            let (name, bytes, hash) = object.await;
            // A name has its chunk's hash. The seal comes after the listing, and its write makes each name in its folder durable.
            let list = async || self.list().await.unwrap_or_default();
            let is_held = self.id.epoch < self.tenure.epoch && held.get_or_init(list).await.contains(&name);
            while !is_held && !succeeds(self.create(&name, bytes.clone()).await) {
                sleep(RETRY_PAUSE).await;
            }
            names.lock().push((name, hash));
        };
        let save = async {
            objects.for_each_concurrent(CHUNKS_AT_ONCE, write).await;
            let names = std::mem::take(&mut *names.lock());
            while progress.read(|it| it.has_early_chunks && it.is_saved.is_none())
                && !succeeds(self.complete(&names).await)
            {
                sleep(RETRY_PAUSE).await;
            }
        };
        let is_over = async {
            if progress.find(|progress| progress.is_saved).await && !progress.read(|it| it.failing.contains_key(&copy))
            {
                sleep(PATIENCE).await;
            }
        };
        tokio::select! {
            biased;
            () = is_over => {}
            () = self.tenure.ended() => {}
            () = save => progress.change(|progress| progress.done.push(copy)),
        }
    }

    /// Lists the body, and writes each object that the copy lacks, from any copy that has it.
    async fn complete(&self, names: &[(String, Digest)]) -> Result<(), Fault> {
        let held = self.list().await?;
        let lacking = Vec::from_iter(names.iter().filter(|(name, _)| !held.contains(name)).cloned());
        let copy = |(name, hash): (String, Digest)| async move {
            let payload = self.tenure.node.sources().payload(&name, hash).await;
            let payload =
                payload.map_err(|_| Fault::Down("it lacks a part of a body that no other copy gives".into()))?;
            self.create(&name, object::wrap(&payload)).await
        };
        stream::iter(lacking).map(copy).buffer_unordered(CHUNKS_AT_ONCE).try_collect().await
    }

    async fn list(&self) -> Result<BTreeSet<String>, Fault> {
        let (_place, folder) = (self.window.place_if_small(0).await, layout::upload_folder(self.id));
        let (names, labelled) = futures::try_join!(self.store.list(&folder), self.is_ours())?;
        labelled.map(|()| BTreeSet::from_iter(names))
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        if let Some(error) = self.tenure.node.why_not_fresh().filter(|_| self.copy.is_none()) {
            return Err(Fault::Down(error.to_string()));
        }
        let _place = self.window.place_if_small(bytes.len()).await;
        if bytes.len() < CHUNK_BYTES {
            return self.send(name, bytes).await;
        }
        let turn = self.waiting.lock().then(async |_alone| self.window.turn().await).await;
        self.window.write(turn, self.send(name, bytes)).await
    }

    async fn send(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        let (node, copy) = (&self.tenure.node, self.copy);
        let mut write =
            (copy != Some(node.options.number)).then(|| Write::begin(&node.outflow, bytes.len(), copy.is_some()));
        let (created, labelled) = futures::join!(self.store.create(name, bytes), self.is_ours());
        let is_new = created?;
        write.iter_mut().for_each(|write| write.has_arrived = true);
        drop(write);
        // No sweep would find a part of a body under a mount point, or in another ledger's archive.
        if is_new && matches!(labelled, Ok(Err(_))) {
            self.store.delete(name).await?;
        }
        labelled?
    }

    /// The inner result says whether the copy has the ledger's label. A mirror checks that for itself.
    async fn is_ours(&self) -> Result<Result<(), Fault>, Fault> {
        if self.copy.is_some() {
            return Ok(Ok(()));
        }
        let labelled = label::get(&self.store).await?.of(self.tenure.chain().label().ledger);
        Ok(labelled.map(drop).map_err(|error| Fault::Down(error.to_string())))
    }
}
