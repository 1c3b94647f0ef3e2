//! Keys from setup to a worker's memory, and damage at each stop on the way.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tutti_circuit::random::{Params, Random};
use tutti_circuit::{Assets, Circuit, Recipe, slice_asset};
use tutti_keys::{
    AssetCache, Cache, Catalog, CurveName, Error, KeySet, KeyStore, Manifest, NewKeys, Secrecy, SliceKeys, setup,
};
use tutti_protocol::{KeyId, NamedKeys};
use tutti_prover::{Bn254, CoordinatorKey, Secrets};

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
    set: KeySet,
}

impl Keys {
    fn new(secrecy: Secrecy) -> Self {
        let (runtime, dir) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
        let manifest = runtime.block_on(set_up(&dir.path().join("store"), secrecy)).unwrap();
        let store = KeyStore::open(dir.path().join("store").to_str().unwrap()).unwrap();
        let set = runtime.block_on(KeySet::open(store)).unwrap();
        Keys { runtime, dir, manifest, set }
    }

    fn open(&self) -> Result<KeySet, Error> {
        self.runtime.block_on(KeySet::open(KeyStore::open(self.dir.path().join("store").to_str().unwrap())?))
    }

    fn manifest_file(&self) -> PathBuf {
        self.dir.path().join("store/manifest.json")
    }

    fn cache(&self) -> Cache {
        self.cache_of("worker", None)
    }

    fn cache_of(&self, worker: &str, shared_dir: Option<&Path>) -> Cache {
        let _context = self.runtime.enter();
        Cache::open(&self.dir.path().join(worker), shared_dir).unwrap()
    }

    fn fetch(&self, cache: &Cache, slice: u32) -> Result<(), Error> {
        cache.fetch(&[&self.set], slice)
    }

    fn load(&self, cache: &Cache, slice: u32) -> Result<(), Error> {
        cache.load::<Bn254>(&self.manifest, slice).map(drop)
    }

    fn key(&self, slice: u32) -> KeyId {
        KeyId { srs: self.manifest.srs(), slice }
    }

    fn named(&self) -> NamedKeys {
        NamedKeys {
            name: "first".into(),
            other_folders: Vec::new(),
            manifest: self.manifest.digest().0,
            srs: self.manifest.srs(),
        }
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
        keys.fetch(&keys.cache(), 2).unwrap();
        let cache = keys.cache();
        assert_eq!(cache.held(), [keys.key(2)]);

        flip_a_bit(&keys.cached_file());
        assert!(matches!(keys.load(&cache, 2), Err(Error::Damaged { .. })));
        assert!(cache.held().is_empty());
        keys.fetch(&cache, 2).unwrap();
        assert!(keys.load(&cache, 2).is_ok());
    }
}

#[test]
fn a_slice_that_the_circuit_lacks_has_no_key() {
    for secrecy in [Secrecy::Real, Secrecy::TestSeed] {
        let keys = Keys::new(secrecy);
        assert!(matches!(keys.fetch(&keys.cache(), 5), Err(Error::Missing(_))));
    }
}

#[test]
fn neighbours_fetch_a_key_once_unless_it_is_damaged_or_all_have_dropped_it() {
    let keys = Keys::new(Secrecy::Real);
    let [store, away, shared] = ["store", "away", "shared"].map(|name| keys.dir.path().join(name));
    let [worker, neighbour] = ["worker", "neighbour"].map(|name| keys.cache_of(name, Some(&shared)));
    let gets_it_without_the_store = |cache: &Cache| {
        fs::rename(&store, &away).unwrap();
        let fetched = keys.fetch(cache, 2).and_then(|()| keys.load(cache, 2));
        fs::rename(&away, &store).unwrap();
        fetched.is_ok()
    };
    keys.fetch(&worker, 2).unwrap();
    assert!(gets_it_without_the_store(&neighbour));

    flip_a_bit(&keys.cached_file());
    assert!(keys.load(&worker, 2).is_err());
    keys.fetch(&worker, 2).unwrap();
    assert!(keys.load(&worker, 2).is_ok() && keys.load(&neighbour, 2).is_err());

    keys.fetch(&neighbour, 2).unwrap();
    worker.remove(keys.key(2));
    assert!(gets_it_without_the_store(&worker));
    worker.remove(keys.key(2));
    neighbour.remove(keys.key(2));
    assert!(!gets_it_without_the_store(&worker));
}

#[test]
fn a_damaged_object_is_named_and_not_cached() {
    let keys = Keys::new(Secrecy::Real);
    let SliceKeys::Stored(hashes) = &keys.manifest.slice_keys else { panic!("real keys are stored") };
    flip_a_bit(&keys.dir.path().join(format!("store/objects/{}", hashes[1])));
    let cache = keys.cache();
    assert!(keys.fetch(&cache, 1).unwrap_err().to_string().contains(&hashes[1].to_string()));
    assert!(cache.held().is_empty());
}

#[test]
fn the_srs_depends_on_the_setup_and_the_shape_but_not_on_the_circuit() {
    let [Keys { manifest, .. }, other_setup, test] = [Secrecy::Real, Secrecy::Real, Secrecy::TestSeed].map(Keys::new);
    let is_shared_after = |change: fn(&mut Manifest)| {
        let mut changed = manifest.clone();
        change(&mut changed);
        changed.srs() == manifest.srs()
    };
    assert!(is_shared_after(|manifest| manifest.circuit = "another".into()));
    assert!(is_shared_after(keep_two_slices));
    assert!(!is_shared_after(|manifest| manifest.shape.slices *= 2));
    assert!(!is_shared_after(|manifest| manifest.shape.rows_log2 += 1));
    assert!(!is_shared_after(|manifest| manifest.curve = CurveName::Bls12_381));
    assert!(![other_setup.manifest.srs(), test.manifest.srs()].contains(&manifest.srs()));
}

fn keep_two_slices(manifest: &mut Manifest) {
    let SliceKeys::Stored(hashes) = &mut manifest.slice_keys else { panic!("real keys are stored") };
    hashes.truncate(2);
    manifest.shape.active = 2;
}

#[test]
fn sets_with_one_srs_share_a_key_and_any_of_their_stores_may_give_it() {
    let keys = Keys::new(Secrecy::Real);
    let mut smaller = KeySet { store: keys.set.store.named("empty").unwrap(), ..keys.set.clone() };
    keep_two_slices(&mut smaller.manifest);
    let cache = keys.cache();
    for slice in 0..4 {
        cache.fetch(&[&smaller, &keys.set], slice).unwrap();
    }
    assert_eq!(cache.held(), [0, 1, 2, 3].map(|slice| keys.key(slice)));
    assert!(cache.load::<Bn254>(&smaller.manifest, 1).is_ok());
}

#[test]
fn only_what_no_set_in_service_uses_is_deleted() {
    let [kept, gone] = [(); 2].map(|()| Keys::new(Secrecy::Real));
    let (cache, others) = (kept.cache(), kept.dir.path().join("worker/keys-of-the-operator"));
    let folders = [cache.set_dir(&kept.named()), cache.set_dir(&gone.named()), others];
    for folder in &folders {
        fs::create_dir(folder).unwrap();
    }
    kept.fetch(&cache, 1).unwrap();
    gone.fetch(&cache, 2).unwrap();
    assert_eq!(kept.cache().held().len(), 2);
    cache.keep_only(&[kept.named()]);
    assert_eq!(cache.held(), [kept.key(1)]);
    assert_eq!(folders.map(|folder| folder.exists()), [true, false, true]);
}

#[test]
fn a_slice_s_file_is_read_from_disk_and_on_a_miss_from_the_store() {
    let keys = Keys::new(Secrecy::TestSeed);
    let [store, away, set_dir] = ["store", "away", "set"].map(|name| keys.dir.path().join(name));
    let put = |slice: u32| keys.runtime.block_on(keys.set.store.put_object(vec![slice as u8; 200].into())).unwrap().0;
    let hashes = (0..3).map(|slice| (slice_asset(slice), put(slice))).collect();
    let mut set = keys.set.clone();
    set.recipe.assets = Assets::new(hashes, Arc::new(set.store.clone()));
    let cache = AssetCache::open(&set_dir, &mut set, &[]);
    let can_read = || [0, 1, 2].map(|slice| set.recipe.assets.read(&slice_asset(slice)).is_ok());

    for slice in 0..4 {
        cache.fetch(slice).unwrap();
    }
    cache.remove(2);
    flip_a_bit(&set_dir.join("assets").join(slice_asset(1)));
    fs::rename(&store, &away).unwrap();
    assert_eq!(can_read(), [true, false, false]);
    assert!(cache.fetch(0).is_ok() && cache.fetch(1).is_err());
    fs::rename(&away, &store).unwrap();
    assert_eq!(can_read(), [true; 3]);
}

/// The store whose mirrors are these keys' folders.
fn mirrored(mirrors: [&Keys; 2]) -> KeyStore {
    KeyStore::open(&mirrors.map(|keys| format!("{}/store", keys.dir.path().display())).join(",")).unwrap()
}

#[test]
fn a_manifest_comes_from_whichever_mirror_has_its_digest() {
    let [other, wanted, absent] = [(); 3].map(|()| Keys::new(Secrecy::Real));
    let store = mirrored([&other, &wanted]);
    let open = |keys: &Keys| keys.runtime.block_on(KeySet::open_named(&store, "first", keys.manifest.digest()));
    assert_eq!(open(&wanted).unwrap().manifest, wanted.manifest);
    assert!(matches!(&store.problems()[..], [problem] if problem.contains(other.dir.path().to_str().unwrap())));
    assert!(matches!(open(&absent), Err(Error::Replaced(_))));
}

#[test]
fn a_manifest_that_is_a_named_pipe_holds_no_thread() {
    let [piped, sound] = [(); 2].map(|()| Keys::new(Secrecy::TestSeed));
    let pipe = piped.dir.path().join("store/manifest.json");
    fs::remove_file(&pipe).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    // If the pipe kept the only thread, the sound mirror could not be read either.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
    let manifest = runtime.block_on(mirrored([&piped, &sound]).manifest());
    runtime.shutdown_background();
    assert_eq!(manifest.unwrap(), sound.manifest);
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

/// The manifest's digest covers the coordinator's key. The SRS names the cache's folder.
#[test]
fn the_manifest_and_the_cache_are_pinned() {
    let keys = Keys::new(Secrecy::TestSeed);
    keys.fetch(&keys.cache(), 1).unwrap();
    let file = keys.cached_file();
    let name = file.strip_prefix(keys.dir.path()).unwrap().to_str().unwrap();
    let manifest = blake3::hash(&fs::read(keys.dir.path().join("store/manifest.json")).unwrap()).to_hex();
    let pinned = "worker/keys-aebc13d8731d2a8d/1.49634396783e1bcbf14c4c9e5bb7358a0057ec7df5bb9f5de0cc7010f1cfa353";
    assert_eq!([name, &manifest[..8]], [pinned, "da0b3030"], "see \"Changing a format\" in CONTRIBUTING.md");
}

#[test]
fn of_setups_that_end_at_once_only_one_leaves_keys() {
    let (runtime, dir) = (Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let store = KeyStore::open(dir.path().to_str().unwrap()).unwrap();
    let recipe = Recipe::new("random", &());
    let circuit = Only(false).bn254(&recipe).unwrap();
    let keys = [(); 8].map(|()| CoordinatorKey::<Bn254>::generate(&Secrets::random(), &*circuit).unwrap());
    let publish = |key| {
        let coordinator_keys = std::slice::from_ref(key);
        let slice_keys = SliceKeys::Stored(Vec::new());
        store.publish(NewKeys {
            recipe: &recipe,
            circuit_digest: [0; 32],
            coordinator_keys,
            slice_keys,
            ceremony: None,
        })
    };
    let results = runtime.block_on(futures::future::join_all(keys.iter().map(publish)));
    let [manifest] = &Vec::from_iter(results.into_iter().flatten())[..] else { panic!("not just one has succeeded") };
    assert_eq!(runtime.block_on(store.manifest()).unwrap(), *manifest);
    assert_eq!(runtime.block_on(store.verifying_key()).unwrap(), manifest.verifying_key);
}

#[test]
fn setup_never_overwrites_a_verifying_key_and_may_finish_its_own() {
    for (first, second, finishes) in [
        (Secrecy::Real, Secrecy::Real, false),
        (Secrecy::Real, Secrecy::TestSeed, false),
        (Secrecy::TestSeed, Secrecy::TestSeed, true),
    ] {
        let keys = Keys::new(first);
        fs::remove_file(keys.manifest_file()).unwrap();
        assert_eq!(keys.runtime.block_on(set_up(&keys.dir.path().join("store"), second)).is_ok(), finishes);
        assert_eq!(keys.runtime.block_on(keys.set.store.verifying_key()).unwrap(), keys.manifest.verifying_key);
    }
}

#[test]
fn a_mirror_with_another_format_is_named_and_passed_over() {
    let [flipped, sound] = [(); 2].map(|()| Keys::new(Secrecy::TestSeed));
    let json = fs::read_to_string(flipped.manifest_file()).unwrap();
    fs::write(flipped.manifest_file(), json.replace("\"format\": 2", "\"format\": 3")).unwrap();
    let store = mirrored([&flipped, &sound]);
    assert_eq!(sound.runtime.block_on(store.manifest()).unwrap(), sound.manifest);
    assert!(matches!(&store.problems()[..], [problem] if problem.contains(flipped.dir.path().to_str().unwrap())));
    assert!(matches!(flipped.open(), Err(Error::Format { found: 3, .. })));
}

#[test]
fn a_manifest_that_would_fill_the_memory_is_not_parsed() {
    let keys = Keys::new(Secrecy::TestSeed);
    for (value, count) in [("{\"a\":0},", 1 << 17), ("0,", 1 << 21)] {
        fs::write(keys.manifest_file(), format!("[{}0]", value.repeat(count))).unwrap();
        assert!(keys.open().is_err_and(|error| error.to_string().contains("too many values")));
    }
}

#[test]
fn a_node_keeps_to_its_keys_when_one_mirror_has_others() {
    let [changing, sound] = [(); 2].map(|()| Keys::new(Secrecy::TestSeed));
    let other = Keys::new(Secrecy::Real);
    let start = || {
        let store = mirrored([&changing, &sound]).with_own_copy(&sound.dir.path().join("node")).unwrap();
        sound.runtime.block_on(store.manifest()).unwrap()
    };
    assert_eq!(start(), sound.manifest);
    fs::copy(other.manifest_file(), changing.manifest_file()).unwrap();
    assert_eq!(start(), sound.manifest);
    fs::copy(other.manifest_file(), sound.manifest_file()).unwrap();
    assert_eq!(start(), other.manifest);
}

#[test]
fn a_node_keeps_to_its_keys_when_one_mirror_has_others_and_the_rest_are_down() {
    let ([changing, down], other) = ([(); 2].map(|()| Keys::new(Secrecy::TestSeed)), Keys::new(Secrecy::Real));
    let start = || {
        let store = mirrored([&changing, &down]).with_own_copy(&down.dir.path().join("node")).unwrap();
        down.runtime.block_on(store.manifest()).unwrap()
    };
    assert_eq!(start(), down.manifest);
    fs::copy(other.manifest_file(), changing.manifest_file()).unwrap();
    fs::remove_file(down.manifest_file()).unwrap();
    fs::create_dir(down.manifest_file()).unwrap();
    assert_eq!(start(), down.manifest);
}

/// Looking at a path can hang. If opening had looked, it would have followed the link to where it led then.
#[test]
fn opening_a_store_does_not_look_at_its_folder() {
    let [before, after] = [(); 2].map(|()| Keys::new(Secrecy::Real));
    let link = after.dir.path().join("link");
    std::os::unix::fs::symlink(before.dir.path().join("store"), &link).unwrap();
    let store = KeyStore::open(link.to_str().unwrap()).unwrap();
    fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(after.dir.path().join("store"), &link).unwrap();
    assert_eq!(after.runtime.block_on(store.manifest()).unwrap(), after.manifest);
}

#[test]
fn a_forged_manifest_does_not_take_the_place_of_a_node_s_own_copy() {
    let [keys, forged] = [(); 2].map(|()| Keys::new(Secrecy::Real));
    let store = keys.set.store.clone().with_own_copy(&keys.dir.path().join("node")).unwrap();
    keys.runtime.block_on(store.manifest()).unwrap();
    fs::copy(forged.manifest_file(), keys.manifest_file()).unwrap();
    keys.runtime.block_on(store.manifest()).unwrap();
    assert_eq!(keys.runtime.block_on(store.manifest_with_digest(keys.manifest.digest())).unwrap(), keys.manifest);
}

#[test]
fn an_error_page_is_not_read_to_its_end() {
    const PAGE_MIB: usize = 256;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let store = KeyStore::open(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let server = std::thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        BufReader::new(&socket).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).for_each(drop);
        socket.write_all(b"HTTP/1.1 403 Forbidden\r\n\r\n").unwrap();
        (0..PAGE_MIB).take_while(|_| socket.write_all(&vec![b'x'; 1 << 20]).is_ok()).count()
    });
    assert!(matches!(Runtime::new().unwrap().block_on(store.manifest()), Err(Error::Unreachable { .. })));
    assert!(server.join().unwrap() < PAGE_MIB);
}

#[test]
fn a_runtime_that_is_refused_a_thread_does_not_panic_in_a_read() {
    let keys = Keys::new(Secrecy::TestSeed);
    // No thread can have such a stack.
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().thread_stack_size(1 << 60).build().unwrap();
    let store = keys.set.store.clone().with_own_copy(&keys.dir.path().join("node")).unwrap();
    assert_eq!(runtime.block_on(store.manifest()).unwrap(), keys.manifest);
}

#[test]
fn an_object_that_is_too_long_to_hold_unchecked_is_still_read() {
    let keys = Keys::new(Secrecy::TestSeed);
    let bytes = bytes::Bytes::from(vec![7; (64 << 20) + 1]);
    let hash = keys.runtime.block_on(keys.set.store.put_object(bytes.clone())).unwrap();
    assert!(keys.runtime.block_on(keys.set.store.object(hash)).unwrap() == bytes);
}

#[tokio::test]
async fn a_store_that_refuses_a_conditional_write_costs_a_setup_no_work() {
    // `object_store` has no conditional write for a web server, though it would upload the slices' keys to one.
    let store = KeyStore::open(&serve_only("404 Not Found")).unwrap();
    let recipe = Recipe::new("random", &());
    let made =
        setup(&store, CurveName::Bn254, &recipe, &Only(false), Secrecy::Real, |_, _| panic!("it has begun")).await;
    assert!(matches!(made, Err(Error::Unwritable(_))), "{made:?}");
}

#[tokio::test]
async fn a_refused_read_names_the_permission_that_may_be_missing() {
    let store = KeyStore::open(&serve_only("403 Forbidden")).unwrap();
    let refused = store.ensure_vacant().await.unwrap_err().to_string();
    assert!(refused.contains("s3:ListBucket"), "{refused}");
}

#[tokio::test]
async fn a_wrong_secret_is_not_put_down_to_a_permission() {
    let store =
        KeyStore::open(&serve_page("403 Forbidden", "<Error><Code>SignatureDoesNotMatch</Code></Error>")).unwrap();
    let refused = store.ensure_vacant().await.unwrap_err().to_string();
    assert!(refused.contains("AWS_SECRET_ACCESS_KEY") && !refused.contains("s3:ListBucket"), "{refused}");
}

#[tokio::test]
async fn a_file_with_no_length_is_read_whole_or_not_at_all() {
    for (rest, expected) in [
        ("\r\nbytes", Some("bytes")),
        ("Transfer-Encoding: chunked\r\n\r\n2\r\nby\r\n3\r\ntes\r\n0\r\n\r\n", Some("bytes")),
        ("Transfer-Encoding: chunked\r\n\r\n2\r\nby\r\n", None),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = KeyStore::open(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let _ = write!(stream, "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nConnection: close\r\n{rest}");
            }
        });
        let read = store.object(tutti_keys::Hash::of(b"bytes"));
        let read = tokio::time::timeout(std::time::Duration::from_secs(240), read).await.expect("the read hangs");
        assert!(matches!(read, Ok(_) | Err(Error::Unreachable { .. })), "a broken read is not damage: {read:?}");
        assert_eq!(read.ok(), expected.map(bytes::Bytes::from), "{rest:?}");
    }
}

/// The URL of a server that gives every request this status.
fn serve_only(status: &'static str) -> String {
    serve_page(status, "")
}

fn serve_page(status: &'static str, page: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let _ = write!(
                stream,
                "HTTP/1.1 {status}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{page}",
                page.len()
            );
        }
    });
    url
}

#[tokio::test]
async fn a_setup_outlasts_a_store_that_fails_in_its_middle_or_at_its_end() {
    for slices_done in [1, 4] {
        let dir = tempfile::tempdir().unwrap();
        let (objects, aside) = (dir.path().join("objects"), dir.path().join("aside"));
        let store = KeyStore::open(dir.path().to_str().unwrap()).unwrap();
        let break_store = |done, _| {
            if done == slices_done {
                fs::rename(&objects, &aside).unwrap();
                fs::write(&objects, "no folder").unwrap();
            }
        };
        let recipe = Recipe::new("random", &());
        let mut making =
            std::pin::pin!(setup(&store, CurveName::Bn254, &recipe, &Only(false), Secrecy::Real, break_store));
        let warned = Arc::new(tokio::sync::Notify::new());
        let on_log = warned.clone();
        let log = tracing_subscriber::fmt().with_max_level(tracing::Level::WARN).with_writer(move || {
            on_log.notify_one();
            std::io::sink()
        });
        let _listening = tracing::subscriber::set_default(log.finish());
        tokio::select! {
            ended = &mut making => panic!("it has given up: {ended:?}"),
            () = warned.notified() => {}
        }
        fs::remove_file(&objects).unwrap();
        fs::rename(&aside, &objects).unwrap();
        making.await.unwrap();
        let keys = KeySet::open(store.clone()).await.unwrap();
        for slice in 0..4 {
            keys.slice_key::<Bn254>(slice).await.unwrap();
        }
    }
}
