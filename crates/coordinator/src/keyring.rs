//! The sets of keys that this coordinator has open. The ledger says which are in service, and a standby opens them too,
//! so that it can lead at once with either.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Context;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;
use tutti_keys::{Catalog, FIRST_KEYS, Hash, INSECURE_WARNING, KeySet, KeyStore, Manifest};
use tutti_ledger::{Digest, KeySetRecord, KeySets};
use tutti_scheduler::Config;

use crate::check::Checker;
use crate::options::Options;
use crate::proof_system::{self, ProofSystem};

pub(crate) struct Keyring {
    /// The keys at the top of the store. Their manifest names the cluster for ever, even after they are removed.
    pub first: KeySet,
    options: Options,
    catalog: Arc<dyn Catalog>,
    /// By the name, and the digest of the manifest.
    sets: Mutex<HashMap<(String, Digest), Slot>>,
}

/// The place of one set of keys. It is empty while the keys are being opened, and if that has failed.
type Slot = Arc<OnceCell<Arc<OpenKeys>>>;

/// All that it takes to lead with one set of keys.
pub(crate) struct OpenKeys {
    pub record: KeySetRecord,
    pub manifest: Manifest,
    pub store: KeyStore,
    pub proof_system: Arc<dyn ProofSystem>,
    pub checker: Checker,
    pub config: Config,
    _store_watch: AbortOnDropHandle<()>,
}

impl Keyring {
    pub fn new(options: &Options, first: KeySet, catalog: Arc<dyn Catalog>) -> Arc<Self> {
        Arc::new(Keyring { first, options: options.clone(), catalog, sets: Mutex::default() })
    }

    /// The sets that the ledger has recorded, or just the cluster's first set if no other was ever added.
    pub async fn or_first(self: &Arc<Self>, recorded: Option<KeySets>) -> anyhow::Result<KeySets> {
        match recorded {
            Some(sets) => Ok(sets),
            None => Ok(KeySets::only(self.open(FIRST_KEYS, self.first.manifest.digest().0).await?.record.clone())),
        }
    }

    /// Opens a set unless it is open. That takes a second or so at full size, and goes on if the call is dropped.
    pub async fn open(self: &Arc<Self>, name: &str, manifest: Digest) -> anyhow::Result<Arc<OpenKeys>> {
        let slot = self.lock().entry((name.into(), manifest)).or_default().clone();
        if let Some(keys) = slot.get() {
            return Ok(keys.clone());
        }
        let (keyring, own_name) = (self.clone(), name.to_owned());
        let open = async move { slot.get_or_try_init(|| keyring.read(own_name, manifest)).await.cloned() };
        let opened = tokio::task::spawn_blocking(move || Handle::current().block_on(open)).await?;
        opened.with_context(|| format!("cannot open the keys `{name}`"))
    }

    /// A set, if it is open.
    pub fn get(&self, set: &KeySetRecord) -> Option<Arc<OpenKeys>> {
        self.lock().get(&(set.name.clone(), set.manifest))?.get().cloned()
    }

    /// The most slices that any open set has.
    pub fn slices_max(&self) -> u32 {
        self.lock().values().filter_map(|slot| Some(slot.get()?.config.slices())).max().unwrap_or(0)
    }

    async fn read(&self, name: String, manifest: Digest) -> anyhow::Result<Arc<OpenKeys>> {
        let keys = match name.as_str() {
            FIRST_KEYS if self.first.manifest.digest().0 == manifest => self.first.clone(),
            _ => KeySet::open_named(&self.first.store, &name, Hash(manifest)).await?,
        };
        if keys.manifest.is_insecure() {
            warn!(keys = name, "{INSECURE_WARNING}");
        }
        let proof_system = proof_system::open(&keys, &*self.catalog).await?;
        let state =
            format!("{} on {}, of {} values", keys.manifest.circuit, keys.manifest.curve, proof_system.state_length());
        let record = KeySetRecord {
            name,
            manifest,
            verifying_key: keys.manifest.verifying_key.clone(),
            is_insecure: keys.manifest.is_insecure(),
            batch_bytes_max: proof_system.batch_bytes_max() as u64,
            chain: tutti_ledger::digest(state.as_bytes()),
            first_id: None,
        };
        Ok(Arc::new(OpenKeys {
            record,
            checker: Checker::new(&self.options, &keys),
            config: self.options.scheduling(&*proof_system)?,
            proof_system,
            _store_watch: AbortOnDropHandle::new(tokio::spawn(keys.store.clone().watch(Hash(manifest)))),
            manifest: keys.manifest,
            store: keys.store,
        }))
    }

    /// Closes every set but these.
    pub fn close_all_but(&self, kept: &[KeySetRecord]) {
        self.lock().retain(|(_, manifest), _| kept.iter().any(|set| set.manifest == *manifest));
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<(String, Digest), Slot>> {
        self.sets.lock().expect("no holder of the lock panics")
    }
}
