//! A set of keys as the commands use it, with the curve chosen at run time.

use std::fmt;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::parser::ValueSource;
use clap::{ArgMatches, Command};
use serde::Deserialize;
use tutti_api::KeyRole;
use tutti_circuit::{Recipe, Shape, Sizes};
use tutti_files::{entries, exists, found, is_dir};
use tutti_kernels::Backend;
use tutti_keys::{
    FIRST_KEYS, INSECURE_WARNING, KeyKind, KeySet, KeyStore, Secrecy, VERIFYING_KEY_FILE, VERIFYING_KEYS_FILE,
};
use tutti_records::{DEFAULT_QUEUE, check_queue_name};

use crate::connection::Api;
use crate::description::{Description, LAUNCH_FILE};
use crate::shape::{Cut, Forecast, Speed};
use crate::words::counted;
use crate::{Circuits, CurveName, Filled, Filling, Fleet, Keep, Request, Traffic, files, progress, receipt};

/// The key store, inside a cluster's folder.
pub const KEYS: &str = "keys";
/// Names the last set of keys that `setup` made for a cluster's folder and put outside its key store.
const KEYS_ELSEWHERE: &str = "keys-elsewhere";
/// Where `generate` and `bench` keep the accounts that their payments follow on from, inside a cluster's folder.
pub const GENERATOR_STATE: &str = "generator.state";

/// How long a command waits for the cluster to say which keys a queue has. It outlasts a change of leader.
const LOOKUP_TIME_MAX: Duration = Duration::from_secs(60);

/// The flags that say which circuit a batch is for.
#[derive(clap::Args)]
#[group(id = "location")]
pub struct Location {
    /// This is first, since parsing `keys` takes it out of the matches.
    #[command(flatten)]
    pub settings: Settings,
    /// The cluster's folder, from `tutti up` or `tutti setup`
    #[arg(long, default_value = ".")]
    pub dir: PathBuf,
    /// The keys, if they are not in DIR/keys. No slice's key is read
    #[arg(long, value_name = "STORE")]
    pub keys: Option<String>,
    /// The queue, on a fleet that serves several. If DIR is that of a `tutti up`, that says which keys it has now.
    /// Otherwise they are DIR/keys/NAME, or --keys if there are other sets [default: `default`]
    #[arg(long, value_name = "NAME")]
    pub queue: Option<String>,
}

/// What the environment and the settings' file say about the keys.
#[derive(Default)]
pub struct Settings {
    /// Whether `keys` is theirs. The nodes share it, so it may be the top of a store with several sets.
    have_keys: bool,
    /// The cluster that they name.
    api: Option<Box<Api>>,
}

impl clap::Args for Settings {
    /// A setting reaches only the commands that have its flag. These are of no use on a command line, so they are hidden.
    fn augment_args(command: Command) -> Command {
        let flags = Api::augment_args(Command::default());
        command.args(flags.get_arguments().map(|flag| flag.clone().hide(true)))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Settings {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Settings {
            have_keys: matches.value_source("keys").is_some_and(|source| source != ValueSource::CommandLine),
            api: Some(Box::new(Api::from_arg_matches(matches)?)).filter(|api| !api.url.is_empty()),
        })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|settings| *self = settings)
    }
}

impl Location {
    /// Where the manifest of the queue's current keys is.
    pub async fn store(&self) -> Result<String> {
        // The name becomes a folder's, and `.` would lead to the keys of `default`.
        self.queue.as_deref().map(check_queue_name).transpose().map_err(anyhow::Error::msg)?;
        if let Some(store) = &self.keys {
            KeyStore::open(store)?; // The errors below show the location, so one with a password must end here.
            if let Settings { have_keys: true, api: Some(api) } = &self.settings {
                return self.set_in_service(store, api).await.with_context(|| {
                    format!(
                        "cannot tell which set of keys in {store} is in service; give the one that you mean as --keys"
                    )
                });
            }
            self.ensure_not_above_the_queues(store).await?;
            ensure!(
                !self.settings.have_keys || is_folder_with_one_set(store)?,
                "the settings' `keys` is {store}, which may have several sets, and only its cluster knows which is in \
                 service; add `url` to the settings, or give the set that you mean as --keys"
            );
            return Ok(store.clone());
        }
        let current = self.current_folder().await?;
        let top = self.dir.join(KEYS);
        let store = match current.as_deref().or(self.other_queue()) {
            None | Some(FIRST_KEYS) => top,
            Some(folder) => top.join(folder),
        };
        Ok(store.display().to_string())
    }

    /// The queue's current set inside `store`, unless `store` is itself the folder of one of the queue's later sets.
    async fn set_in_service(&self, store: &str, api: &Api) -> Result<String> {
        let client = api.client()?.with_patience(LOOKUP_TIME_MAX);
        let sets = client.for_queue(self.queue.as_deref().unwrap_or(DEFAULT_QUEUE)).key_sets().await?.sets;
        let key_at = async |store: &KeyStore| {
            anyhow::Ok(receipt::to_hex(&tutti_verifier::key_digest(&store.manifest().await?.verifying_key)))
        };
        let top = KeyStore::open(store)?;
        let key = key_at(&top).await?;
        let current =
            sets.iter().find(|set| set.role == KeyRole::Current).context("the queue has no keys in service")?;
        let inner = top.named(&current.name)?;
        let inner_key = key_at(&inner).await;
        if inner_key.as_ref().is_ok_and(|key| *key == current.key) {
            return Ok(inner.location().into());
        }
        // The key alone does not say which folder this is: the top of a store may have the same as a later set.
        let has_name = |name: &str| store.split(',').any(|mirror| Path::new(mirror).ends_with(name));
        if key == current.key || sets.iter().any(|set| set.name != FIRST_KEYS && set.key == key && has_name(&set.name))
        {
            return Ok(store.into());
        }
        inner_key?;
        bail!("the cluster at `url` has other keys than {}", inner.location())
    }

    /// A fleet's settings name the top of its store, and the keys that lie there are not those of its other queues.
    async fn ensure_not_above_the_queues(&self, store: &str) -> Result<()> {
        let Some(queue) = self.other_queue().filter(|&queue| queue != FIRST_KEYS) else { return Ok(()) };
        let Ok(inner) = KeyStore::open(store)?.named(queue) else { return Ok(()) };
        ensure!(
            inner.manifest().await.is_err(),
            "`keys` is {store}, but the queue `{queue}` has keys of its own in {}; give as --keys the set that it \
             has in service, or `--queue {DEFAULT_QUEUE}` for the set at the top",
            inner.location()
        );
        Ok(())
    }

    /// The folder of the queue's current keys, if `dir` is that of a cluster with several sets, and with that queue.
    async fn current_folder(&self) -> Result<Option<String>> {
        let sets = sets_inside(&self.dir.join(KEYS))?;
        if !exists(self.dir.join(LAUNCH_FILE))? {
            let is_the_queues = |set: &PathBuf| self.other_queue().is_some_and(|queue| set.ends_with(queue));
            ensure!(
                sets.iter().all(is_the_queues) && !exists(self.dir.join(KEYS_ELSEWHERE))?,
                "{dir} has been given several sets of keys, and only its cluster knows which is in service; see \
                 `tutti keys list`, and give that set as --keys. The set `{FIRST_KEYS}` is {dir}/{KEYS}",
                dir = self.dir.display()
            );
            return Ok(None);
        }
        if sets.is_empty() {
            return Ok(None);
        }
        let ask =
            async || anyhow::Ok(Description::read(&self.dir)?.client()?.with_patience(LOOKUP_TIME_MAX).queues().await?);
        let queues = ask().await.with_context(|| {
            let dir = self.dir.display();
            format!("{dir} has several sets of keys, and only its cluster knows which is in service; start it, or give --keys")
        })?;
        let name = self.queue.as_deref().unwrap_or(DEFAULT_QUEUE);
        let folder = queues.into_iter().find(|queue| queue.name == name).map(|queue| queue.keys);
        if folder.is_none() {
            self.ensure_own_folder_has_last_keys(name).await?;
        }
        Ok(folder)
    }

    /// A queue that is not in service means the folder of its name, unless it had other keys when it was removed.
    async fn ensure_own_folder_has_last_keys(&self, queue: &str) -> Result<()> {
        let client = Description::read(&self.dir)?.client()?.with_patience(LOOKUP_TIME_MAX).for_queue(queue);
        let last = match client.verifying_key().await {
            Err(tutti_client::Error::Rejected { status: 404, .. }) => return Ok(()), // It is yet to be added.
            last => last?,
        };
        let top = KeyStore::open(&self.dir.join(KEYS).display().to_string())?;
        let own = top.named(self.other_queue().unwrap_or(FIRST_KEYS))?;
        ensure!(
            receipt::to_hex(&own.manifest().await?.verifying_key) == last,
            "the queue `{queue}` was removed, and last had other keys than those in {}; give the set that you mean as --keys",
            own.location()
        );
        Ok(())
    }

    pub fn generator_state(&self) -> PathBuf {
        generator_state(&self.dir, self.queue.as_deref().unwrap_or(DEFAULT_QUEUE))
    }

    fn other_queue(&self) -> Option<&str> {
        self.queue.as_deref().filter(|&queue| queue != DEFAULT_QUEUE)
    }

    pub async fn open(&self, circuits: &Arc<dyn Circuits>) -> Result<Keys> {
        let advice = match &self.queue {
            Some(queue) => format!("cannot find the keys of the queue `{queue}`; check --dir, or give them as --keys"),
            None => "give --dir, a cluster's folder, or --keys".to_owned(),
        };
        Keys::open(&self.store().await?, circuits).await.context(advice)
    }

    /// `None` if no flag names any keys, and the current folder has none.
    pub async fn open_if_given(&self, circuits: &Arc<dyn Circuits>) -> Result<Option<Keys>> {
        if self.keys.is_none() && self.queue.is_none() && self.dir == Path::new(".") {
            let store = self.store().await?;
            if !exists(Path::new(&store).join("manifest.json"))? {
                return Ok(None);
            }
        }
        self.open(circuits).await.map(Some)
    }
}

/// The sets of keys in a store's folder, besides the one at its top.
fn sets_inside(store: &Path) -> Result<Vec<PathBuf>> {
    let mut sets = Vec::new();
    // Only root may look inside `lost+found`.
    for folder in entries(store)?.into_iter().filter(|folder| !folder.ends_with("lost+found")) {
        sets.extend(exists(folder.join("manifest.json"))?.then_some(folder));
    }
    Ok(sets)
}

/// A store on a server cannot be listed, so it may have any number.
fn is_folder_with_one_set(store: &str) -> Result<bool> {
    Ok(!store.contains("://") && is_dir(store)? && sets_inside(Path::new(store))?.is_empty())
}

/// Notes in a cluster's folder that the keys in `store` were made for it, unless its own key store shows that.
pub fn note_new_set(dir: &Path, store: &str) -> Result<()> {
    let Some(top) = found(dir.join(KEYS).canonicalize())? else { return Ok(()) };
    let is_inside = Path::new(store).canonicalize().is_ok_and(|set| set == top || set.parent() == Some(&top));
    if is_inside || !exists(top.join("manifest.json"))? {
        return Ok(());
    }
    files::replace(&dir.join(KEYS_ELSEWHERE), format!("{store}\n").as_bytes())
}

/// Each queue's made-up payments follow on from its own last batch.
pub fn generator_state(dir: &Path, queue: &str) -> PathBuf {
    if queue == DEFAULT_QUEUE { dir.join(GENERATOR_STATE) } else { dir.join(format!("{queue}.{GENERATOR_STATE}")) }
}

#[derive(Clone)]
pub struct Keys {
    set: Arc<KeySet>,
    circuits: Arc<dyn Circuits>,
}

impl Keys {
    pub async fn open(store: &str, circuits: &Arc<dyn Circuits>) -> Result<Self> {
        Ok(Keys { set: KeySet::open(KeyStore::open(store)?).await?.into(), circuits: circuits.clone() })
    }

    /// The keys in a folder of the key store, named as the cluster names it.
    pub async fn open_folder(store: &str, folder: &str, circuits: &Arc<dyn Circuits>) -> Result<Self> {
        let set = KeySet::open(KeyStore::open(store)?.named(folder)?).await?;
        Ok(Keys { set: set.into(), circuits: circuits.clone() })
    }

    /// Runs a setup into an empty store.
    pub async fn make(store: &str, request: &Request, secrecy: Secrecy, circuits: &Arc<dyn Circuits>) -> Result<Self> {
        KeyStore::open(store)?.ensure_vacant().await?;
        let recipe = recipe(request, circuits).await?;
        let (curve, tried, catalog) = (request.curve(), recipe.clone(), circuits.clone());
        tokio::task::spawn_blocking(move || crate::example::check(curve, &tried, &*catalog)).await??;
        let bar = match secrecy {
            Secrecy::Real => progress::bar("Making keys", 1),
            Secrecy::TestSeed => progress::spinner("Making INSECURE test keys"),
        };
        let show = |done: u32, slices: u32| {
            bar.set_length(slices.into());
            bar.set_position(done.into());
        };
        tutti_keys::setup(&KeyStore::open(store)?, request.curve(), &recipe, &**circuits, secrecy, show).await?;
        Keys::open(store, circuits).await
    }

    /// Whether these keys are for the circuit that the flags ask for. If those give no shape, any will do, so that
    /// keys go on serving a fleet that has changed. So will any curve, chain id or count of sizes, if they name none.
    pub fn are_for(&self, request: &Request) -> Result<bool> {
        let mut request = request.clone();
        request.curve.get_or_insert(self.curve());
        request.chain_id = request.chain_id.or(self.payments_params().ok().map(|params| params.chain_id));
        request.sizes = request.sizes.or(self.sizes());
        if !request.has_shape() {
            request.slices = Some(self.shape().slices);
            request.rows_log2 = Some(self.shape().rows_log2);
        }
        Ok(request.curve() == self.curve() && self.circuits.is_for(self.recipe(), &request)?)
    }

    /// Fails if this release would refuse to make these keys.
    pub fn vet(&self) -> Result<()> {
        self.circuits.vet(self.curve(), self.recipe())
    }

    pub fn curve(&self) -> CurveName {
        self.set.manifest.curve
    }

    pub fn recipe(&self) -> &Recipe {
        &self.set.recipe
    }

    /// The circuit's parameters, if it is the payments circuit.
    pub fn payments_params(&self) -> Result<tutti_payments::Params> {
        let is_payments = self.recipe().kind == tutti_payments::KIND;
        ensure!(is_payments, "the keys are for {self}; give --dir or --keys of a payments cluster");
        Ok(Deserialize::deserialize(&self.recipe().params)?)
    }

    pub fn shape(&self) -> Shape {
        self.set.manifest.shape
    }

    pub fn verifying_key(&self) -> &[u8] {
        &self.set.manifest.verifying_key
    }

    /// Each size's verifying key, the smallest first.
    pub fn verifying_keys(&self) -> Vec<Vec<u8>> {
        self.set.manifest.verifying_keys()
    }

    /// How many sizes the keys have, if more than one.
    pub fn sizes(&self) -> Option<u32> {
        Some(self.set.manifest.sizes().count() as u32).filter(|&count| count > 1)
    }

    /// The file of the key store that verifies every receipt.
    pub fn file_for_verifiers(&self) -> &'static str {
        if self.sizes().is_some() { VERIFYING_KEYS_FILE } else { VERIFYING_KEY_FILE }
    }

    pub fn kind(&self) -> KeyKind {
        self.set.manifest.kind()
    }

    /// What must be shown beside these keys, if they are test keys.
    pub fn warning(&self) -> Option<&'static str> {
        self.set.manifest.is_insecure().then_some(INSECURE_WARNING)
    }

    /// The least memory in which a worker holds `runs` slices at once, and the most that makes it any faster.
    pub fn worker_mib(&self, runs: usize, threads: usize) -> Result<RangeInclusive<usize>> {
        Ok(self.cut()?.worker_mib(runs, threads))
    }

    /// What to expect of these keys on a fleet whose processors are of this machine's kind.
    pub fn forecast(&self, fleet: Fleet) -> Result<Forecast> {
        Ok(Forecast::new(self.cut()?, fleet, Speed::typical(Backend::current(), self.curve())))
    }

    /// What each size has room for.
    pub fn capacities(&self) -> Result<Vec<u64>> {
        Ok(sizes(self.curve(), self.recipe(), &*self.circuits)?.iter().map(|size| size.capacity).collect())
    }

    pub fn cut(&self) -> Result<Cut> {
        cut(self.curve(), self.recipe(), &*self.circuits)
    }

    pub fn generate(&self, state: &Path, traffic: Traffic) -> Result<Bytes> {
        self.circuits.generate(self.curve(), self.recipe(), state, traffic)
    }

    pub fn generate_and_keep(&self, state: &Path, traffic: Traffic, keep: &mut Keep) -> Result<()> {
        self.circuits.generate_and_keep(self.curve(), self.recipe(), state, traffic, keep)
    }

    pub fn generate_over_time(&self, state: &Path, traffic: Traffic, filling: &Filling) -> Result<Filled> {
        self.circuits.generate_over_time(self.curve(), self.recipe(), state, traffic, filling)
    }

    /// Proves a batch in this process, with every slice in memory at once, and verifies the proof.
    #[cfg(feature = "circom")]
    pub async fn prove(&self, batch_id: u64, batch: &Bytes) -> Result<receipt::Receipt> {
        let proof = match self.curve() {
            CurveName::Bn254 => self.prove_on::<tutti_prover::Bn254>(batch_id, batch).await?,
            CurveName::Bls12_381 => self.prove_on::<tutti_prover::Bls12_381>(batch_id, batch).await?,
        };
        let receipt =
            receipt::Receipt { batch_id, public_inputs: self.public_inputs(batch)?, proof: receipt::to_hex(&proof) };
        receipt.verify(&self.verifying_keys())?;
        Ok(receipt)
    }

    #[cfg(feature = "circom")]
    async fn prove_on<C: tutti_keys::NamedCurve>(&self, batch_id: u64, batch: &Bytes) -> Result<Bytes> {
        let circuit = self.set.checked_circuit::<C>(&*self.circuits)?;
        let slices = circuit.split(batch)?.inputs.len();
        let coordinator_key =
            self.set.coordinator_keys::<C>().await?.remove(&slices).context("the batch is of no size")?;
        let mut slice_keys = Vec::new();
        for slice in 0..slices as u32 {
            slice_keys.push(self.set.slice_key(slice).await?);
        }
        Ok(tutti_prover::prove(circuit, coordinator_key, &slice_keys, batch_id, batch)?.proof)
    }

    /// What a batch claims, as a receipt writes it.
    pub fn public_inputs(&self, batch: &Bytes) -> Result<Vec<String>> {
        match self.curve() {
            CurveName::Bn254 => receipt::public_inputs(&*self.circuits.bn254(self.recipe())?, batch),
            CurveName::Bls12_381 => receipt::public_inputs(&*self.circuits.bls12_381(self.recipe())?, batch),
        }
    }
}

impl fmt::Display for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&describe(self.curve(), self.recipe(), self.shape()))?;
        self.sizes().map_or(Ok(()), |count| write!(f, ", at {count} sizes"))
    }
}

/// A circuit and its shape, in words.
pub fn describe(curve: CurveName, recipe: &Recipe, shape: Shape) -> String {
    let Shape { rows_log2, slices, active, .. } = shape;
    let in_use = if active < slices { format!(" ({active} in use)") } else { String::new() };
    let blobs = if recipe.kind == tutti_payments::KIND && recipe.params["blobs"] == true { " with blobs" } else { "" };
    format!("`{}`{blobs} on {curve}, in {} of 2^{rows_log2} rows{in_use}", recipe.kind, counted(slices, "slice"))
}

/// How a recipe's circuit is cut.
pub fn cut(curve: CurveName, recipe: &Recipe, circuits: &dyn Circuits) -> Result<Cut> {
    match curve {
        CurveName::Bn254 => Ok(Cut::of(curve, &*circuits.bn254(recipe)?)),
        CurveName::Bls12_381 => Ok(Cut::of(curve, &*circuits.bls12_381(recipe)?)),
    }
}

/// A circom circuit can take minutes to lower, so this leaves the runtime free to hear a signal.
pub async fn recipe(request: &Request, circuits: &Arc<dyn Circuits>) -> Result<Recipe> {
    let _spinner = request.circom_path().map(|_| progress::spinner("Lowering the circuit, and cutting it into slices"));
    let request = request.clone();
    let circuits = circuits.clone();
    tokio::task::spawn_blocking(move || recipe_for_new_keys(&request, &*circuits)).await?
}

/// [`Circuits::recipe`], unless the circuit has passed over `--sizes`.
pub fn recipe_for_new_keys(request: &Request, circuits: &dyn Circuits) -> Result<Recipe> {
    let recipe = circuits.recipe(request)?;
    let is_as_asked =
        request.sizes() == 1 || sizes(request.curve(), &recipe, circuits)?.len() == request.sizes() as usize;
    ensure!(is_as_asked, "the circuit `{}` cannot have {} sizes; drop --sizes", recipe.kind, request.sizes());
    Ok(recipe)
}

fn sizes(curve: CurveName, recipe: &Recipe, circuits: &dyn Circuits) -> Result<Sizes> {
    match curve {
        CurveName::Bn254 => Ok(circuits.bn254(recipe)?.sizes()),
        CurveName::Bls12_381 => Ok(circuits.bls12_381(recipe)?.sizes()),
    }
}
