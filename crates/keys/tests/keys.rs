//! Keys from setup to a worker's memory, and damage at each stop on the way.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tutti_circuit::random::{Params, Random};
use tutti_circuit::{Circuit, Recipe};
use tutti_keys::{Cache, Catalog, CurveName, Error, KeySet, KeyStore, Manifest, Secrecy, SliceKeys, setup};
use tutti_prover::Bn254;

/// Builds `random`, or with `true` its plain twin, whatever the recipe says.
struct Only(bool);

impl Catalog for Only {
    fn bn254(&self, _: &Recipe) -> anyhow::Result<Arc<dyn Circuit<ark_bn254::Fr>>> {
        Ok(Arc::new(Random::new(Params { rows_log2: 6, slices: 4, plain: self.0 })?))
    }

    fn bls12_381(&self, _: &Recipe) -> anyhow::Result<Arc<dyn Circuit<ark_bls12_381::Fr>>> {
        anyhow::bail!("not in this catalog")
    }
}

struct Keys {
    runtime: Runtime,
    dir: TempDir,
    manifest: Manifest,
}

impl Keys {
    fn new(secrecy: Secrecy) -> Self {
        let (runtime, dir) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
        let manifest = runtime.block_on(set_up(&dir.path().join("store"), secrecy)).unwrap();
        Keys { runtime, dir, manifest }
    }

    fn open(&self) -> Result<KeySet, Error> {
        self.runtime.block_on(KeySet::open(KeyStore::open(self.dir.path().join("store").to_str().unwrap())?))
    }

    fn cache(&self) -> Cache {
        self.cache_of("worker", None)
    }

    fn cache_of(&self, worker: &str, shared_dir: Option<&Path>) -> Cache {
        let keys = Arc::new(self.open().unwrap());
        let _context = self.runtime.enter();
        Cache::open(&self.dir.path().join(worker), shared_dir, keys).unwrap()
    }

    fn cached_file(&self) -> PathBuf {
        let only_entry = |dir: PathBuf| fs::read_dir(dir).unwrap().next().unwrap().unwrap().path();
        only_entry(only_entry(self.dir.path().join("worker")))
    }
}

async fn set_up(folder: &Path, secrecy: Secrecy) -> Result<Manifest, Error> {
    let store = KeyStore::open(folder.to_str().unwrap())?;
    setup(&store, CurveName::Bn254, &Recipe::new("random", &()), &Only(false), secrecy, |_, _| ()).await
}

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[100] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn real_keys_differ_each_time_and_test_keys_do_not() {
    assert_ne!(Keys::new(Secrecy::Real).manifest.verifying_key, Keys::new(Secrecy::Real).manifest.verifying_key);
    assert_eq!(Keys::new(Secrecy::TestSeed).manifest, Keys::new(Secrecy::TestSeed).manifest);
    assert!(Keys::new(Secrecy::TestSeed).manifest.is_insecure() && !Keys::new(Secrecy::Real).manifest.is_insecure());
}

#[test]
fn setup_never_overwrites_keys() {
    let keys = Keys::new(Secrecy::Real);
    let again = keys.runtime.block_on(set_up(&keys.dir.path().join("store"), Secrecy::Real));
    assert!(matches!(again, Err(Error::Occupied(_))));
}

#[test]
fn a_new_store_may_be_named_through_a_parent_folder() {
    let keys = Keys::new(Secrecy::TestSeed);
    keys.runtime.block_on(set_up(&keys.dir.path().join("store/../new/keys"), Secrecy::TestSeed)).unwrap();
    assert!(keys.dir.path().join("new/keys/manifest.json").exists());
}

#[test]
fn a_damaged_cache_file_is_dropped_and_fetched_again() {
    for secrecy in [Secrecy::Real, Secrecy::TestSeed] {
        let keys = Keys::new(secrecy);
        keys.cache().fetch::<Bn254>(2).unwrap();
        let cache = keys.cache();
        assert_eq!(cache.held(), [2]);

        flip_a_bit(&keys.cached_file());
        assert!(matches!(cache.load::<Bn254>(2), Err(Error::Damaged { .. })));
        assert!(cache.held().is_empty());
        cache.fetch::<Bn254>(2).unwrap();
        assert!(cache.load::<Bn254>(2).is_ok());
    }
}

#[test]
fn a_slice_that_the_circuit_lacks_has_no_key() {
    for secrecy in [Secrecy::Real, Secrecy::TestSeed] {
        assert!(matches!(Keys::new(secrecy).cache().fetch::<Bn254>(5), Err(Error::Missing(_))));
    }
}

#[test]
fn neighbours_fetch_a_key_once_unless_it_is_damaged_or_all_have_dropped_it() {
    let keys = Keys::new(Secrecy::Real);
    let [store, away, shared] = ["store", "away", "shared"].map(|name| keys.dir.path().join(name));
    let [worker, neighbour] = ["worker", "neighbour"].map(|name| keys.cache_of(name, Some(&shared)));
    let gets_it_without_the_store = |cache: &Cache| {
        fs::rename(&store, &away).unwrap();
        let fetched = cache.fetch::<Bn254>(2).and_then(|()| cache.load::<Bn254>(2));
        fs::rename(&away, &store).unwrap();
        fetched.is_ok()
    };
    worker.fetch::<Bn254>(2).unwrap();
    assert!(gets_it_without_the_store(&neighbour));

    flip_a_bit(&keys.cached_file());
    assert!(worker.load::<Bn254>(2).is_err());
    worker.fetch::<Bn254>(2).unwrap();
    assert!(worker.load::<Bn254>(2).is_ok() && neighbour.load::<Bn254>(2).is_err());

    neighbour.fetch::<Bn254>(2).unwrap();
    worker.remove(2);
    assert!(gets_it_without_the_store(&worker));
    worker.remove(2);
    neighbour.remove(2);
    assert!(!gets_it_without_the_store(&worker));
}

#[test]
fn a_damaged_object_is_named_and_not_cached() {
    let keys = Keys::new(Secrecy::Real);
    let SliceKeys::Stored(hashes) = &keys.manifest.slice_keys else { panic!("real keys are stored") };
    flip_a_bit(&keys.dir.path().join(format!("store/objects/{}", hashes[1])));
    let cache = keys.cache();
    assert!(cache.fetch::<Bn254>(1).unwrap_err().to_string().contains(&hashes[1].to_string()));
    assert!(cache.held().is_empty());
}

#[test]
fn a_release_that_builds_another_circuit_is_caught() {
    let keys = Keys::new(Secrecy::TestSeed).open().unwrap();
    assert!(keys.checked_circuit::<Bn254>(&Only(false)).is_ok());
    assert!(matches!(keys.checked_circuit::<Bn254>(&Only(true)), Err(Error::CircuitChanged)));
}

#[test]
fn a_mutated_manifest_is_refused_or_means_the_same() {
    let keys = Keys::new(Secrecy::Real);
    let path = keys.dir.path().join("store/manifest.json");
    let good = fs::read(&path).unwrap();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..3000 {
        let mut bytes = good.clone();
        bytes[rng.random_range(0..good.len())] = rng.random_range(b' '..=b'~');
        bytes.truncate(rng.random_range(0..10 * good.len()));
        fs::write(&path, bytes).unwrap();
        assert!(keys.open().ok().is_none_or(|opened| opened.manifest == keys.manifest));
    }
}

/// The manifest's digest covers the coordinator's key, and names the cache's folder.
#[test]
fn the_manifest_and_the_cache_are_pinned() {
    let keys = Keys::new(Secrecy::TestSeed);
    keys.cache().fetch::<Bn254>(1).unwrap();
    let file = keys.cached_file();
    let name = file.strip_prefix(keys.dir.path()).unwrap().to_str().unwrap();
    let manifest = blake3::hash(&fs::read(keys.dir.path().join("store/manifest.json")).unwrap()).to_hex();
    let pinned = "worker/keys-9e0695f79cfb9b19/1.49634396783e1bcbf14c4c9e5bb7358a0057ec7df5bb9f5de0cc7010f1cfa353";
    assert_eq!([name, &manifest[..8]], [pinned, "da0b3030"], "see \"Changing a format\" in CONTRIBUTING.md");
}
