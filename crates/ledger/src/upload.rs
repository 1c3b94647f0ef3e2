//! Streams a body to every copy while it arrives, so that little is left to write at its seal. Whole chunks are *staged*, and
//! the seal *commits* them together with the rest, which a copy may do with one sync.
//!
//! A refill copies only the bodies that batches wait on. So a write that has succeeded shows nothing until most mirrors have the
//! body's entry, and each copy is listed after that.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, maybe_done};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt, channel::mpsc};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use tutti_records::{BodyRef, Digest, Edit, Seed, UploadId};
use tutti_store::{Committed, Fault, Store};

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
    /// From the seal on: the objects that were not staged, and the names of all.
    last: Option<(Vec<(String, Bytes)>, Names)>,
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
                let chunk = self.next_chunk();
                self.copies.iter().for_each(|copy| drop(copy.unbounded_send(chunk.clone())));
            }
        }
    }

    fn next_chunk(&mut self) -> Object {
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
        object
    }

    /// Ends the body, which must have this digest, and returns once the archive and most mirrors have all of it.
    pub async fn seal(mut self, digest: Digest, seed: Seed) -> Result<Sealed> {
        if self.hasher.finalize() != digest {
            return Err(Error::WrongDigest);
        }
        let mut last = Vec::new();
        if !self.pieces.is_empty() {
            let (name, object, _) = self.next_chunk().await;
            last.push((name, object));
        }
        let mut chunks = Vec::new();
        for (length, hash) in std::mem::take(&mut self.chunks) {
            chunks.push((length, hash.await));
        }
        let seal = Seal { seed, chunks };
        let (body, object) = seal.object(self.open.id);
        let names = Names::from_iter(seal.names(body.upload).into_iter().chain([(layout::seal(body), body.seal)]));
        last.push((layout::seal(body), object));
        self.open.tenure.sealed.lock().insert(body.upload, names.clone());
        self.open.progress.change(|progress| progress.last = Some((last, names)));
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

/// The reply to a request that names this body, once the archive and most mirrors have shown the body, or no batch waits on it.
/// They are asked as soon as most mirrors have the body's entry, beside that entry's last look at the archive.
pub(crate) async fn secure<T>(
    tenure: &Arc<Tenure>,
    body: BodyRef,
    names: &Names,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (node, waits) = (&tenure.node, |chain: &Chain| chain.state().waiting().any(|(.., it)| it == body));
    let complete = |target: Target| async move {
        // A copy that lacks a part is most likely still being sent it, and is not needed.
        let began = Instant::now();
        let is_whole = async || match began.elapsed() < FAILING_MAX {
            true => target.lacking(names).await.is_ok_and(|lacking| lacking.is_empty()),
            false => target.complete(names).await.is_ok(),
        };
        while !is_whole().await {
            sleep(RETRY_PAUSE).await;
        }
        target.copy
    };
    let mut enough = pin!(maybe_done(async {
        let needs = Needs::most_of(tenure.appender.until_mirrored(waits).await.state().mirrors());
        let mut checks = FuturesUnordered::from_iter(Target::all(tenure, body.upload).into_iter().map(complete));
        let mut done = Vec::new();
        while !is_enough(&done, needs) {
            done.push(checks.next().await.ok_or(Error::InDoubt)?);
        }
        Ok(())
    }));
    let reply = tokio::select! {
        biased;
        reply = request => reply?,
        never = enough.as_mut().then(|()| std::future::pending()) => never,
    };
    // A restore may drop a batch that has no outcome.
    let label = tenure.chain().label();
    tokio::select! {
        biased;
        _ = node.log.until(|chain| chain.label() == label && !waits(chain)) => Ok(reply),
        _ = timeout(PATIENCE, enough.as_mut()) => enough.take_output().unwrap_or(Err(Error::InDoubt)).map(|()| reply),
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
        let (copy, held, staged) = (self.copy, OnceCell::new(), Mutex::new(Vec::new()));
        let succeeds = |result: Result<(), Fault>| {
            progress.change(|progress| match result.clone() {
                Ok(()) => drop(progress.failing.remove(&copy)),
                Err(fault) => progress.failing.entry(copy).or_insert((Fault::Full, Instant::now())).0 = fault,
            });
            result.is_ok()
        };
        let stage = |object: Object| async {
            let (name, bytes, _) = object.await;
            // A name has its chunk's hash.
            let list = async || self.list().await.unwrap_or_default();
            let is_held = self.id.epoch < self.tenure.epoch && held.get_or_init(list).await.contains(&name);
            while !is_held
                && !succeeds(self.write_one(&name, bytes.len(), self.store.stage(&name, bytes.clone())).await)
            {
                sleep(RETRY_PAUSE).await;
            }
            staged.lock().push(name);
        };
        let save = async {
            objects.for_each_concurrent(CHUNKS_AT_ONCE, stage).await;
            let ((last, names), staged) =
                (progress.find(|it| it.last.clone()).await, std::mem::take(&mut *staged.lock()));
            let mut is_whole = false;
            while !succeeds(self.commit(&staged, &last).await.map(|it| is_whole = it.lacking.is_empty())) {
                sleep(RETRY_PAUSE).await;
            }
            while !is_whole && progress.read(|it| it.is_saved.is_none()) && !succeeds(self.complete(&names).await) {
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
        let lacking = self.lacking(names).await?;
        let copy = |(name, hash): (String, Digest)| async move {
            let payload = self.tenure.node.sources().payload(&name, hash).await;
            let payload =
                payload.map_err(|_| Fault::Down("it lacks a part of a body that no other copy gives".into()))?;
            let object = object::wrap(&payload);
            self.write_one(&name, object.len(), self.store.create(&name, object)).await
        };
        stream::iter(lacking).map(copy).buffer_unordered(CHUNKS_AT_ONCE).try_collect().await
    }

    async fn lacking(&self, names: &[(String, Digest)]) -> Result<Vec<(String, Digest)>, Fault> {
        let held = self.list().await?;
        Ok(names.iter().filter(|(name, _)| !held.contains(name)).cloned().collect())
    }

    async fn list(&self) -> Result<BTreeSet<String>, Fault> {
        let (_place, folder) = (self.window.places_if_small(1, 0).await, layout::upload_folder(self.id));
        let (names, labelled) = futures::try_join!(self.store.list(&folder), self.is_ours())?;
        labelled.map(|()| BTreeSet::from_iter(names))
    }

    async fn commit(&self, staged: &[String], last: &[(String, Bytes)]) -> Result<Committed, Fault> {
        let (folder, bytes) = (layout::upload_folder(self.id), last.iter().map(|(_, object)| object.len()).sum());
        let new_names = |committed: &Committed| {
            last.iter()
                .zip(&committed.are_new)
                .filter(|(_, is_new)| **is_new)
                .map(|((name, _), _)| name.clone())
                .collect()
        };
        self.write((last.len(), bytes), self.store.commit(&folder, staged.into(), last.into()), new_names).await
    }

    async fn write_one(
        &self,
        name: &str,
        bytes: usize,
        call: impl Future<Output = Result<bool, Fault>>,
    ) -> Result<(), Fault> {
        self.write((1, bytes), call, |is_new| Vec::from_iter(is_new.then(|| name.into()))).await.map(drop)
    }

    /// Makes a call that writes so many objects and bytes, in its turn. `new_names` says which objects its answer shows it to have added.
    async fn write<T>(
        &self,
        (objects, bytes): (usize, usize),
        call: impl Future<Output = Result<T, Fault>>,
        new_names: impl FnOnce(&T) -> Vec<String>,
    ) -> Result<T, Fault> {
        let (node, copy) = (&self.tenure.node, self.copy);
        if let Some(error) = node.why_not_fresh().filter(|_| copy.is_none()) {
            return Err(Fault::Down(error.to_string()));
        }
        let send = async {
            let mut write =
                (copy != Some(node.options.number)).then(|| Write::begin(&node.outflow, bytes, copy.is_some()));
            let (answer, labelled) = futures::join!(call, self.is_ours());
            let answer = answer?;
            write.iter_mut().for_each(|write| write.has_arrived = true);
            drop(write);
            // No sweep would find a part of a body under a mount point, or in another ledger's archive.
            if matches!(labelled, Ok(Err(_))) {
                self.store.delete_all(new_names(&answer)).await?;
            }
            labelled?.map(|()| answer)
        };
        let _places = self.window.places_if_small(objects, bytes).await;
        if bytes < CHUNK_BYTES {
            return send.await;
        }
        let turn = self.waiting.lock().then(async |_alone| self.window.turn().await).await;
        self.window.write(turn, send).await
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
