//! The sets of keys that this coordinator has open. The ledger says which are in service, and a standby opens them too,
//! so that it can lead at once.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, select_ok};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use tracing::{error, warn};
use tutti_circuit::Unavailable;
use tutti_keys::{
    Catalog, FIRST_KEYS, Hash, INSECURE_WARNING, KeySet, KeyStore, Lender, Manifest, SliceFiles, is_test_key,
};
use tutti_net::Starts;
use tutti_protocol::KeySetId;
use tutti_records::{Digest, KeySetRecord, QueueRecord, State, checksum};

use crate::check::Checker;
use crate::key_loans::Lenders;
use crate::options::Options;
use crate::proof_system::{self, ProofSystem};
use crate::splitters::Splitters;

/// How long a request waits for keys to be opened. They take under a second at full size.
const REQUEST_WAIT_MAX: Duration = Duration::from_secs(20);
/// How long a refusal waits for the key store, which can only improve that refusal's words.
const DIAGNOSIS_WAIT_MAX: Duration = Duration::from_secs(1);
/// A set's circuit is in memory only while that set is being opened.
static OPENINGS: Starts = Starts::new(4, Duration::from_millis(250));

pub(crate) struct Keyring {
    /// The keys at the top of the store, which the queue `default` starts with. The ledger is tied to them for ever.
    pub first: KeySet,
    /// By their verifying key, since the ledger vouches for no more of that manifest than this.
    pub first_is_insecure: bool,
    /// The digest that their manifest had when it was read.
    first_manifest: Digest,
    /// The digest that their verifying key had then.
    first_key: Digest,
    options: Options,
    catalog: Arc<dyn Catalog>,
    lenders: Lenders,
    /// By the name, and the digest of the manifest.
    sets: Mutex<HashMap<(String, Digest), Attempts>>,
}

/// The latest attempt to open a set, and why the one before it failed, if it did.
struct Attempts {
    opening: Opening,
    last_failure: Option<Unopened>,
}

/// One attempt to open a set. All who want the set meanwhile wait for the same attempt, so a key store that hangs holds
/// only one thread for each set.
type Opening = Shared<BoxFuture<'static, Opened>>;
type Opened = Result<Arc<OpenKeys>, Unopened>;

/// Why a set of keys could not be opened.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("cannot open the keys `{name}`: {why}")]
pub(crate) struct Unopened {
    name: String,
    why: String,
    /// Whether the key store did not answer, so that the keys themselves may be sound.
    pub may_pass: bool,
}

/// All that it takes to lead with one set of keys.
pub(crate) struct OpenKeys {
    pub record: KeySetRecord,
    /// That of `record`, which may lie here for months, and then be saved in the ledger for good.
    checksum: Digest,
    pub manifest: Manifest,
    pub store: KeyStore,
    pub proof_system: Arc<dyn ProofSystem>,
    pub splitters: Splitters,
    pub checker: Checker,
    /// Why the set proves no batch, if setup would refuse its circuit. It is open all the same, so that it can be replaced.
    pub flaw: Option<String>,
    slice_files: Arc<SliceFiles>,
    _store_watch: AbortOnDropHandle<()>,
    _slice_copying: AbortOnDropHandle<()>,
}

impl Keyring {
    pub fn new(options: &Options, first: KeySet, catalog: Arc<dyn Catalog>, lenders: Lenders) -> Arc<Self> {
        let first_is_insecure = is_test_key(&first.manifest.verifying_key);
        let first_manifest = first.manifest.digest().0;
        let first_key = tutti_records::digest(&first.manifest.verifying_key);
        Arc::new(Keyring {
            first,
            first_is_insecure,
            first_manifest,
            first_key,
            options: options.clone(),
            catalog,
            lenders,
            sets: Mutex::default(),
        })
    }

    /// Starts to open a set, unless it is open and undamaged, or that is under way. The result need not be awaited.
    pub fn open(self: &Arc<Self>, name: &str, manifest: Digest) -> Opening {
        let (mut sets, key) = (self.sets.lock(), (name.to_owned(), manifest));
        let last = sets.get(&key).and_then(|attempts| attempts.opening.peek().cloned());
        let is_damaged = matches!(&last, Some(Ok(keys)) if checksum(&keys.record) != keys.checksum);
        if is_damaged {
            error!(keys = name, "keys are damaged in memory, so they are opened again; test this machine's memory");
        }
        let last_failure = last.and_then(Result::err);
        if is_damaged || last_failure.is_some() || !sets.contains_key(&key) {
            let opening = self.clone().attempt(name.to_owned(), manifest, last_failure.clone()).boxed().shared();
            tokio::spawn(opening.clone());
            sets.insert(key.clone(), Attempts { opening, last_failure });
        }
        sets[&key].opening.clone()
    }

    /// [`Keyring::open`], for a caller that cannot wait long.
    pub async fn open_soon(self: &Arc<Self>, set: &KeySetRecord) -> anyhow::Result<Arc<OpenKeys>> {
        let opening = async {
            match self.open(&set.name, set.manifest).await {
                // That attempt may have begun before the lender had the set.
                Err(_) if self.has_lender(set) => self.open(&set.name, set.manifest).await,
                opened => opened,
            }
        };
        let opened = tokio::time::timeout(REQUEST_WAIT_MAX, opening).await;
        Ok(opened.with_context(|| format!("the keys `{}` are not open yet", set.name))??)
    }

    /// Opens the keys that `default` starts with in a ledger with no queue. If that ledger was restored, they may have
    /// been removed and deleted long ago. Then there are none, and an operator must add the queue.
    pub async fn open_for_default(self: &Arc<Self>, state: &State) -> Result<Option<KeySetRecord>, Unopened> {
        match self.open(FIRST_KEYS, self.first_manifest).await {
            Ok(keys) => Ok(Some(keys.record.clone())),
            Err(error) if !state.restores().is_empty() && !error.may_pass => {
                warn!(
                    "the restored ledger has no queue, and the keys `{FIRST_KEYS}` cannot be opened; run `tutti queue add \
                     default --keys-folder NAME` with the set that was in service"
                );
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// The digest of the first verifying key, to which a ledger is tied for ever. It is right whichever copy has a bad bit.
    pub fn first_key_digest(&self) -> Digest {
        let is_intact = self.first.manifest.digest().0 == self.first_manifest;
        if is_intact { tutti_records::digest(&self.first.manifest.verifying_key) } else { self.first_key }
    }

    /// The digest, in hex, of the first verifying key that the ledger is tied to, if that is not this coordinator's.
    pub fn other_binding(&self, state: &State) -> Option<String> {
        state.binding().filter(|&bound| bound != self.first_key && bound != self.first_key_digest()).map(hex::encode)
    }

    /// Looks in the mirrors for the first keys whose verifying key has this digest, in hex. It says whether the next start
    /// will take those.
    pub async fn find_first(&self, key_digest: &str) -> bool {
        let is_wanted =
            |manifest: &Manifest| Hash(tutti_records::digest(&manifest.verifying_key)).to_string() == key_digest;
        self.first.store.prefer_manifest(is_wanted).await
    }

    /// Starts to open the current keys of every queue in service, first of those with a waiting batch, and waits until one
    /// of those sets is open. It is an error only if none can be, so one queue's missing keys stop no other.
    ///
    /// A restored ledger may name only sets that have been deleted since its backup. That is no error, since it takes a
    /// leader to change them.
    pub async fn open_any(self: &Arc<Self>, state: &State) -> anyhow::Result<()> {
        let mut in_service = Vec::from_iter(state.queues().into_iter().filter(|queue| !queue.is_removed));
        in_service.sort_by_key(|queue| state.batches(&queue.name).next().is_none());
        let current = Vec::from_iter(in_service.into_iter().map(|queue| &queue.sets[queue.sets.current]));
        if current.is_empty() {
            return Ok(());
        }
        let openings = Vec::from_iter(current.iter().map(|set| self.open(&set.name, set.manifest)));
        let Err(unopened) = select_ok(openings).await else { return Ok(()) };
        for set in current {
            if state.restores().is_empty() || !self.is_deleted(set).await {
                return Err(unopened.into());
            }
        }
        warn!(
            "the restored ledger's keys are not in the key store; if they were changed after its backup, repeat `tutti keys \
             add` and `switch`, and otherwise check --keys"
        );
        Ok(())
    }

    /// Whether every mirror says that it lacks this set's manifest, or its coordinator's key.
    async fn is_deleted(&self, set: &KeySetRecord) -> bool {
        let read = match KeySet::open_named(&self.first.store, &set.name, Hash(set.manifest)).await {
            Ok(keys) => keys.store.object(keys.manifest.coordinator_key).await,
            Err(error) => Err(error),
        };
        matches!(read, Err(tutti_keys::Error::Missing(_) | tutti_keys::Error::Replaced(_)))
    }

    /// A set's manifest, which needs no key store if this node has opened the set before.
    pub async fn manifest_of(&self, set: &KeySetRecord) -> Result<Manifest, tutti_keys::Error> {
        match self.get(set) {
            Some(Ok(keys)) => Ok(keys.manifest.clone()),
            _ => Ok(KeySet::open_named(&self.first.store, &set.name, Hash(set.manifest)).await?.manifest),
        }
    }

    /// As [`Catalog::vet`].
    pub async fn vet(&self, keys: &OpenKeys) -> anyhow::Result<()> {
        let (catalog, set) = (self.catalog.clone(), KeySet::new(keys.manifest.clone(), keys.store.clone()));
        tokio::task::spawn_blocking(move || catalog.vet(set.manifest.curve, &set.recipe)).await?
    }

    /// As [`Catalog::state_fields`].
    pub async fn state_fields(&self, set: &KeySetRecord) -> anyhow::Result<Option<Vec<String>>> {
        let keys = match self.get(set) {
            Some(Ok(keys)) => KeySet::new(keys.manifest.clone(), keys.store.clone()),
            _ => KeySet::open_named(&self.first.store, &set.name, Hash(set.manifest)).await?,
        };
        let catalog = self.catalog.clone();
        tokio::task::spawn_blocking(move || catalog.state_fields(&keys.recipe)).await?
    }

    /// The verifying key of a set's size that has so many slices.
    pub async fn verifying_key_at(&self, set: &KeySetRecord, slices: usize) -> Result<Vec<u8>, tutti_keys::Error> {
        let smaller =
            if slices < set.slices as usize { self.manifest_of(set).await?.smaller_sizes } else { Vec::new() };
        let size = smaller.into_iter().find(|size| size.active as usize == slices);
        Ok(size.map_or_else(|| set.verifying_key.clone(), |size| size.verifying_key))
    }

    /// A set, or why it could not be opened. `None` while the first attempt lasts.
    pub fn get(&self, set: &KeySetRecord) -> Option<Opened> {
        let sets = self.sets.lock();
        let Attempts { opening, last_failure } = sets.get(&(set.name.clone(), set.manifest))?;
        opening.peek().cloned().or_else(|| last_failure.clone().map(Err))
    }

    /// The sets that are open.
    pub fn open_sets(&self) -> BTreeSet<KeySetId> {
        let sets = self.sets.lock();
        let open = sets.values().filter_map(|attempts| attempts.opening.peek()).flatten();
        open.map(|keys| keys.id()).collect()
    }

    /// A file from this coordinator's own copy of the open set with this manifest, under whichever name.
    pub async fn own_file(&self, set: Hash, file: Hash) -> Option<Bytes> {
        let keys = self.sets.lock().iter().find_map(|((_, manifest), attempts)| {
            attempts.opening.peek().filter(|_| *manifest == set.0)?.clone().ok()
        })?;
        if file == set {
            return Some(keys.manifest.to_json().into());
        }
        match keys.store.own_object(file).await {
            None => keys.slice_files.own_file(file).await,
            found => found,
        }
    }

    /// Whether another coordinator says that it has this set open.
    pub fn has_lender(&self, set: &KeySetRecord) -> bool {
        !self.lenders.of(Hash(set.manifest)).is_empty()
    }

    /// Where a set's files come from if its folder does not give them.
    fn lender(self: &Arc<Self>, set: Hash) -> Lender {
        let keyring = Arc::downgrade(self);
        Arc::new(move |file| {
            let keyring = keyring.upgrade();
            Box::pin(async move {
                let keyring = keyring?;
                match keyring.own_file(set, file).await {
                    None => keyring.lenders.borrow(set, file).await,
                    found => found,
                }
            })
        })
    }

    /// Starts to open every set that these queues have in service. One set's key store cannot hold up the others.
    pub fn start_opening_all(self: &Arc<Self>, queues: &[QueueRecord]) {
        for (name, manifest) in BTreeSet::from_iter(sets_in_service(queues).map(|set| (&set.name, set.manifest))) {
            drop(self.open(name, manifest));
        }
    }

    pub fn close_unused(&self, queues: &[QueueRecord]) {
        let in_service = BTreeSet::from_iter(sets_in_service(queues).map(|set| set.manifest));
        self.sets.lock().retain(|(_, manifest), _| in_service.contains(manifest));
        let in_service = Vec::from_iter(in_service.into_iter().map(Hash));
        let data_dir = self.options.data_dir.clone();
        let _only_frees_space =
            std::thread::Builder::new().spawn(move || SliceFiles::keep_only(&data_dir, &in_service));
    }

    /// A failure is logged, unless it is the same as the last one.
    async fn attempt(self: Arc<Self>, name: String, manifest: Digest, last: Option<Unopened>) -> Opened {
        let own_name = name.clone();
        let read = move || Handle::current().block_on(self.read(own_name, manifest));
        let read = OPENINGS.turn().await.run(async { tokio::task::spawn_blocking(read).await });
        read.await.unwrap_or_else(|panic| Err(panic.into())).map_err(|error| {
            let may_pass = error.is::<Unavailable>()
                || matches!(error.downcast_ref(), Some(tutti_keys::Error::Unreachable { .. }));
            let unopened = Unopened { name, why: format!("{error:#}"), may_pass };
            if last.as_ref() != Some(&unopened) {
                error!("{unopened}");
            }
            unopened
        })
    }

    async fn read(self: &Arc<Self>, name: String, manifest: Digest) -> anyhow::Result<Arc<OpenKeys>> {
        let store = self.first.store.named(&name)?.with_lender(self.lender(Hash(manifest)));
        let mut keys = match name.as_str() {
            FIRST_KEYS if self.first.manifest.digest().0 == manifest => KeySet::new(self.first.manifest.clone(), store),
            _ => KeySet::open_with_digest(store, Hash(manifest)).await?,
        };
        if keys.manifest.is_insecure() {
            warn!(keys = name, "{INSECURE_WARNING}");
        }
        let slice_files = SliceFiles::open(&self.options.data_dir, &mut keys);
        let proof_system = proof_system::open(&keys, &*self.catalog).await?;
        let flaw = match self.options.allow_unsound_keys {
            true => None,
            false => match self.catalog.vet(keys.manifest.curve, &keys.recipe) {
                Err(error) if error.is::<Unavailable>() => return Err(error),
                vetted => vetted.err().map(|why| {
                    format!(
                        "the keys `{name}` prove nothing, unless every coordinator has --allow-unsound-keys: {why:#}"
                    )
                }),
            },
        };
        let state =
            format!("{} on {}, of {} values", keys.manifest.circuit, keys.manifest.curve, proof_system.state_length());
        let record = KeySetRecord {
            name,
            manifest,
            verifying_key: keys.manifest.verifying_key.clone(),
            is_insecure: keys.manifest.is_insecure(),
            batch_bytes_max: proof_system.batch_bytes_max() as u64,
            chain: tutti_records::digest(state.as_bytes()),
            srs: keys.manifest.srs().0,
            slices: keys.manifest.shape.active,
            first_id: None,
        };
        Ok(Arc::new(OpenKeys {
            checksum: checksum(&record),
            flaw,
            record,
            splitters: Splitters::new(&self.options, &keys),
            checker: Checker::new(&self.options, &keys),
            proof_system,
            _store_watch: AbortOnDropHandle::new(tokio::spawn(keys.store.clone().watch(keys.manifest.clone()))),
            _slice_copying: AbortOnDropHandle::new(tokio::spawn(slice_files.clone().keep_complete())),
            slice_files,
            manifest: keys.manifest,
            store: keys.store,
        }))
    }
}

fn sets_in_service(queues: &[QueueRecord]) -> impl Iterator<Item = &KeySetRecord> {
    let queues = queues.iter().filter(|queue| !queue.is_removed);
    queues.flat_map(|queue| queue.sets.in_service().map(|index| &queue.sets[index]))
}

impl OpenKeys {
    pub fn id(&self) -> KeySetId {
        KeySetId::of(&self.record.manifest)
    }

    /// Whether the key store shows another manifest in these keys' folder, which is the one that a client packs for.
    pub async fn are_replaced_in_store(&self) -> bool {
        tokio::time::timeout(DIAGNOSIS_WAIT_MAX, self.store.has_replaced(&self.manifest)).await.unwrap_or(false)
    }
}
