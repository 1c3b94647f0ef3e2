//! Where keys are kept: a folder, an HTTP server or an S3 bucket, or several of them that hold the same files.

use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::PutMode;
use tracing::warn;

use crate::location::refuse_user_info;
use crate::mirrors::{self, Download, Mirror};
use crate::{Error, Hash, Manifest, folder, manifest, upload};

/// The longest object that is read whole. Anything larger is a slice's key, and is streamed.
pub const FILE_BYTES_MAX: usize = 2 << 30;
/// The most that a node holds of an object whose length it does not know, before that has passed its hash.
const UNCHECKED_BYTES_MAX: usize = 64 << 20;
const VERIFYING_KEY_BYTES_MAX: usize = 64 << 10;
const MIRRORS_MAX: usize = 16;
const WATCH_PAUSE: Duration = Duration::from_secs(10);
/// The longest wait for a file system to say whether a folder exists.
const LOOKUP_TIME_MAX: Duration = Duration::from_secs(2);
/// The longest wait for the write of a node's own copy. Its disk may hang.
const OWN_COPY_WAIT_MAX: Duration = Duration::from_secs(2);
static OWN_COPY_THREADS: LazyLock<folder::Readers> = LazyLock::new(folder::Readers::new);

/// The name of the set of keys at the top of a store. Any other set is named by its folder.
pub const FIRST_KEYS: &str = "first";
const NAME_BYTES_MAX: usize = 64;

/// Gives a set's manifest or one of its objects, by its digest, from somewhere outside the store. It need not check it.
pub type Lender = Arc<dyn Fn(Hash) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

/// A place for one set of keys.
#[derive(Clone)]
pub struct KeyStore {
    location: String,
    /// At least one.
    mirrors: Vec<Mirror>,
    /// This node's own copy of the few files that it needs to start.
    own_copy: Option<Mirror>,
    lender: Option<Lender>,
}

impl KeyStore {
    /// The store in a folder, or at an `http://`, `https://` or `s3://` URL. S3 is configured by the `AWS_` variables.
    /// Several locations with commas between them are mirrors. None of them need answer yet.
    pub fn open(location: &str) -> Result<Self, Error> {
        refuse_user_info(location)?;
        let locations = if is_one_folder(location) { vec![location] } else { location.split(',').collect() };
        let mirrors: Vec<_> = locations.into_iter().map(Mirror::open).collect::<Result<_, _>>()?;
        if mirrors.len() > MIRRORS_MAX {
            return Err(Error::Location { location: location.into(), reason: format!("over {MIRRORS_MAX} mirrors") });
        }
        Ok(KeyStore { location: location.into(), mirrors, own_copy: None, lender: None })
    }

    /// Keeps a copy of the manifest and of each [shared object](KeyStore::shared_object) under a node's `data_dir`, so
    /// that the node can start again while the store is down.
    pub fn with_own_copy(self, data_dir: &Path) -> Result<Self, Error> {
        let folder = data_dir.join(format!("store-{:.16}", Hash::of(self.location.as_bytes())));
        Ok(KeyStore { own_copy: Some(Mirror::open(&folder.to_string_lossy())?), ..self })
    }

    /// Asks `lender` for a manifest with a known digest, or a whole object, that no mirror gives.
    pub fn with_lender(self, lender: Lender) -> Self {
        KeyStore { lender: Some(lender), ..self }
    }

    /// The store of the set of keys with this name, on the same mirrors.
    pub fn named(&self, name: &str) -> Result<Self, Error> {
        let is_plain = name.starts_with(|c: char| c.is_ascii_alphanumeric())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
        if !is_plain || name.len() > NAME_BYTES_MAX {
            return Err(Error::Name(name.into()));
        }
        if name == FIRST_KEYS {
            return Ok(self.clone());
        }
        let inside = |mirror: &Mirror| mirror.inside(name);
        let mirrors: Vec<_> = self.mirrors.iter().map(inside).collect::<Result<_, _>>()?;
        Ok(KeyStore {
            location: locations(&mirrors),
            mirrors,
            own_copy: self.own_copy.as_ref().map(inside).transpose()?,
            lender: None,
        })
    }

    /// The same store, with the mirrors of another that has the same set of keys.
    pub fn or(mut self, other: KeyStore) -> Self {
        self.mirrors.extend(other.mirrors);
        self
    }

    /// One store with the mirrors of all these, for an object that each of them has. There must be at least one.
    pub(crate) fn union<'a>(stores: impl IntoIterator<Item = &'a KeyStore>) -> Self {
        let mirrors = Vec::from_iter(stores.into_iter().flat_map(|store| store.mirrors.clone()));
        KeyStore { location: locations(&mirrors), mirrors, own_copy: None, lender: None }
    }

    /// What [`KeyStore::open`] was given.
    pub fn location(&self) -> &str {
        &self.location
    }

    /// A sentence for each mirror that has lately had trouble.
    pub fn problems(&self) -> Vec<String> {
        let advice =
            if self.mirrors.len() == 1 { "workers that lack keys must wait for it" } else { "check that mirror" };
        let problem =
            |mirror: &Mirror| Some(format!("the key store {} {}; {advice}", mirror.location, mirror.trouble()?));
        self.mirrors.iter().filter_map(problem).collect()
    }

    /// Asks each mirror for its manifest now and then, for ever, so that [`KeyStore::problems`] knows of one that is
    /// down or has other keys.
    pub async fn watch(self, manifest: Manifest) {
        // Room for the same manifest with other white space.
        let (bytes_max, manifest_digest) = (2 * manifest.to_json().len(), manifest.digest());
        drop(manifest);
        let take = async |mut download: Download| {
            let manifest = Manifest::from_json(&download.whole().await?, &download.place)?;
            let is_ours = manifest.digest() == manifest_digest;
            is_ours.then_some(()).ok_or_else(|| Error::damaged(download.place, "it is for other keys"))
        };
        let watch = async |mirror| loop {
            let _noted_in_the_mirror = mirrors::read([mirror], manifest::FILE, bytes_max, take).await;
            tokio::time::sleep(WATCH_PAUSE).await;
        };
        futures::future::join_all(self.mirrors.iter().map(watch)).await;
    }

    /// The same store, with connections of its own.
    pub(crate) fn reopen(&self) -> Result<Self, Error> {
        Ok(KeyStore { mirrors: self.mirrors.iter().map(Mirror::reopen).collect::<Result<_, _>>()?, ..self.clone() })
    }

    /// The manifest, or [`Error::Missing`] if no setup has finished here. No hash names it, so the mirrors are asked in
    /// their own order. But a node keeps to the one that it had while any mirror may have that, or none gives a manifest.
    pub async fn manifest(&self) -> Result<Manifest, Error> {
        let own = self.own_manifest(manifest::FILE, |_| true).await;
        let manifest = match (self.manifest_in_mirrors().await, own) {
            (Ok(given), Some(own)) if given != own => {
                match read_manifest(&self.mirrors, manifest::FILE, |found| *found == own).await {
                    Ok(_) | Err(Error::Unreachable { .. }) => own,
                    Err(_) => given,
                }
            }
            (Err(error), Some(own)) => {
                warn!("{error}; this node goes on with the manifest that it had");
                own
            }
            (given, _) => given?,
        };
        self.keep_manifest(&manifest).await;
        Ok(manifest)
    }

    /// The manifest that the mirrors have now, whichever this node had before.
    pub async fn manifest_in_mirrors(&self) -> Result<Manifest, Error> {
        read_manifest(&self.mirrors, manifest::FILE, |_| true).await
    }

    /// Whether the mirrors have another manifest in place of this one.
    pub async fn has_replaced(&self, manifest: &Manifest) -> bool {
        matches!(read_manifest(&self.mirrors, manifest::FILE, |found| found == manifest).await, Err(Error::Replaced(_)))
    }

    /// Looks in all the mirrors for such a manifest, and says whether [`KeyStore::manifest`] gives it from now on.
    pub async fn prefer_manifest(&self, is_wanted: impl Fn(&Manifest) -> bool) -> bool {
        let Ok(found) = read_manifest(&self.mirrors, manifest::FILE, &is_wanted).await else { return false };
        self.keep_manifest(&found).await;
        self.own_manifest(manifest::FILE, is_wanted).await.is_some()
    }

    async fn keep_manifest(&self, manifest: &Manifest) {
        for name in [&own_manifest_name(manifest.digest()), manifest::FILE] {
            self.keep(name, || manifest.to_json().into()).await;
        }
    }

    /// The manifest with this digest, from the node's own copy or else from whichever mirror has it.
    pub async fn manifest_with_digest(&self, digest: Hash) -> Result<Manifest, Error> {
        let (own_name, is_wanted) = (own_manifest_name(digest), |found: &Manifest| found.digest() == digest);
        if let Some(own) = self.own_manifest(&own_name, is_wanted).await {
            return Ok(own);
        }
        let manifest = match self.own_manifest(manifest::FILE, is_wanted).await {
            Some(own) => own,
            None => match read_manifest(&self.mirrors, manifest::FILE, is_wanted).await {
                Ok(manifest) => manifest,
                Err(error) => {
                    let lent = self.borrow(digest).await.and_then(|json| Manifest::from_json(&json, "a loan").ok());
                    lent.filter(is_wanted).ok_or(error)?
                }
            },
        };
        self.keep(&own_name, || manifest.to_json().into()).await;
        Ok(manifest)
    }

    async fn borrow(&self, digest: Hash) -> Option<Bytes> {
        self.lender.as_ref()?(digest).await
    }

    async fn own_manifest(&self, name: &str, is_wanted: impl Fn(&Manifest) -> bool) -> Option<Manifest> {
        read_manifest(std::slice::from_ref(self.own_copy.as_ref()?), name, is_wanted).await.ok()
    }

    /// The copy of the largest size's verifying key that verifiers are given. No hash covers it.
    pub async fn verifying_key(&self) -> Result<Vec<u8>, Error> {
        let keys = self.keys_in(manifest::VERIFYING_KEY_FILE).await?;
        let many = |_| Error::damaged(self.describe(manifest::VERIFYING_KEY_FILE), "it has more than one key");
        <[_; 1]>::try_from(keys).map(|[key]| key).map_err(many)
    }

    /// The copy of every size's, which no hash covers either. Keys of one size may have none.
    pub async fn verifying_keys(&self) -> Result<Vec<Vec<u8>>, Error> {
        self.keys_in(manifest::VERIFYING_KEYS_FILE).await
    }

    pub(crate) async fn keys_in(&self, file: &str) -> Result<Vec<Vec<u8>>, Error> {
        let take = async |mut download: Download| {
            let text = download.whole().await?;
            let key = |line: &[u8]| hex::decode(line.trim_ascii().strip_prefix(b"0x")?).ok();
            let keys: Option<_> = text.trim_ascii().split(|&byte| byte == b'\n').map(key).collect();
            keys.ok_or_else(|| Error::damaged(download.place, "it is not 0x and hex"))
        };
        mirrors::read(&self.mirrors, file, VERIFYING_KEY_BYTES_MAX * tutti_circuit::SIZES_MAX as usize, take).await
    }

    /// A whole object, checked. A long one is read twice: for its length, and then for its bytes.
    pub async fn object(&self, hash: Hash) -> Result<Bytes, Error> {
        match self.object_in_mirrors(hash).await {
            Err(error) => self.borrow(hash).await.filter(|bytes| Hash::of(bytes) == hash).ok_or(error),
            found => found,
        }
    }

    /// An object, checked, if it is in the node's own copy.
    pub async fn own_object(&self, hash: Hash) -> Option<Bytes> {
        let copy = self.own_copy.clone()?;
        let copy = KeyStore { location: copy.location.clone(), mirrors: vec![copy], own_copy: None, lender: None };
        copy.object_in_mirrors(hash).await.ok()
    }

    async fn object_in_mirrors(&self, hash: Hash) -> Result<Bytes, Error> {
        match self.read_object(hash, FILE_BYTES_MAX, |download| checked(download, hash, UNCHECKED_BYTES_MAX)).await? {
            Checked::Held(bytes) => Ok(bytes),
            Checked::TooLong(length) => self.object_within(hash, length).await,
        }
    }

    /// [`KeyStore::object`], for one whose length is known.
    pub async fn object_within(&self, hash: Hash, bytes_max: usize) -> Result<Bytes, Error> {
        let take = async |mut download: Download| {
            let bytes = download.whole().await?;
            (Hash::of(&bytes) == hash).then_some(bytes).ok_or_else(|| Error::wrong_hash(download.place))
        };
        self.read_object(hash, bytes_max, take).await
    }

    /// [`KeyStore::object`], for one that belongs to no slice. It comes from the node's own copy if it can.
    pub(crate) async fn shared_object(&self, hash: Hash) -> Result<Bytes, Error> {
        if let Some(bytes) = self.own_object(hash).await {
            return Ok(bytes);
        }
        let bytes = self.object(hash).await?;
        self.keep(&object_name(hash), || bytes.clone()).await;
        Ok(bytes)
    }

    /// Reads an object by `take`, which must check it. The hash picks the mirror to ask first, which spreads the load.
    pub(crate) async fn read_object<T, Taking: Future<Output = Result<T, Error>>>(
        &self,
        hash: Hash,
        bytes_max: usize,
        take: impl Fn(Download) -> Taking,
    ) -> Result<T, Error> {
        let mut order = Vec::from_iter(&self.mirrors);
        order.rotate_left(usize::from(hash.0[0]) % self.mirrors.len());
        order.sort_by_cached_key(|mirror| mirror.trouble().is_some());
        mirrors::read(order, &object_name(hash), bytes_max, take).await
    }

    /// Writes an object, and returns its name.
    pub async fn put_object(&self, bytes: Bytes) -> Result<Hash, Error> {
        let hash = Hash::of(&bytes);
        self.put(&object_name(hash), bytes, PutMode::Overwrite).await.map(|_| hash)
    }

    /// Writes a file unless there is one of that name, and says whether the file now has these bytes.
    pub(crate) async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Error> {
        if self.put(name, bytes.clone(), PutMode::Create).await? {
            return Ok(true);
        }
        // The file may be our own, from a run that was cut short or an attempt whose answer was lost.
        match mirrors::read(&self.mirrors, name, bytes.len(), async |mut file: Download| file.whole().await).await {
            Err(Error::Damaged { .. }) => Ok(false),
            found => Ok(found? == bytes),
        }
    }

    /// Says whether it has written the file.
    async fn put(&self, name: &str, bytes: Bytes, mode: PutMode) -> Result<bool, Error> {
        let (objects, path) = self.only_mirror()?.for_writing(name)?;
        match upload::put(&*objects, &path, bytes, mode, upload::REQUEST_BYTES_MAX).await {
            Ok(()) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(Error::Unreachable { place: self.describe(name), reason: error.to_string() }),
        }
    }

    /// The one place that a setup writes to.
    pub(crate) fn only_mirror(&self) -> Result<&Mirror, Error> {
        match self.mirrors.as_slice() {
            [mirror] => Ok(mirror),
            _ => Err(Error::Mirrored(self.location.clone())),
        }
    }

    pub(crate) fn describe(&self, name: &str) -> String {
        self.mirrors[0].describe(name)
    }

    /// The copy only helps later, so writing it may fail, or go on behind the caller.
    async fn keep(&self, name: &str, bytes: impl FnOnce() -> Bytes) {
        if let Some(copy) = &self.own_copy {
            let (path, bytes) = (copy.describe(name), bytes());
            let write = OWN_COPY_THREADS.run(move || folder::write(path.as_ref(), &bytes));
            let _ = tokio::time::timeout(OWN_COPY_WAIT_MAX, write).await;
        }
    }
}

/// Whether the commas in a location belong to the path of a folder that exists. A mirror's file system may hang, so this
/// asks none if it can tell without, and never waits long.
fn is_one_folder(location: &str) -> bool {
    if location.split(',').skip(1).all(|part| part.starts_with('/') || part.contains("://")) {
        return !location.contains(',');
    }
    let (location, (sender, answer)) = (location.to_owned(), std::sync::mpsc::channel());
    let _left_behind_if_it_hangs = std::thread::Builder::new().spawn(move || {
        let holds_every_comma = |folder: &Path| !location[folder.as_os_str().len()..].contains(',');
        let is_folder = |folder: &Path| tutti_files::is_dir(folder).is_ok_and(|is_folder| is_folder);
        sender.send(Path::new(&location).ancestors().any(|folder| holds_every_comma(folder) && is_folder(folder)))
    });
    answer.recv_timeout(LOOKUP_TIME_MAX).unwrap_or(false)
}

/// A node's copy under this name is never replaced by another manifest.
fn own_manifest_name(digest: Hash) -> String {
    format!("manifest-{digest}.json")
}

async fn read_manifest(
    mirrors: &[Mirror],
    name: &str,
    is_wanted: impl Fn(&Manifest) -> bool,
) -> Result<Manifest, Error> {
    let take = async |mut download: Download| {
        let manifest = Manifest::from_json(&download.whole().await?, &download.place)?;
        is_wanted(&manifest).then_some(manifest).ok_or(Error::Replaced(download.place))
    };
    mirrors::read(mirrors, name, manifest::BYTES_MAX, take).await
}

fn locations(mirrors: &[Mirror]) -> String {
    Vec::from_iter(mirrors.iter().map(|mirror| mirror.location.as_str())).join(",")
}

/// An object that has passed its hash.
enum Checked {
    Held(Bytes),
    /// Only its length is known.
    TooLong(usize),
}

async fn checked(mut download: Download, hash: Hash, held_bytes_max: usize) -> Result<Checked, Error> {
    let (mut hasher, mut length, mut held) = (blake3::Hasher::new(), 0, Vec::new());
    while let Some(chunk) = download.next().await? {
        hasher.update(&chunk);
        length += chunk.len();
        if length <= held_bytes_max {
            held.extend_from_slice(&chunk);
        } else {
            held = Vec::new();
        }
    }
    if hasher.finalize() != hash.0 {
        return Err(Error::wrong_hash(download.place));
    }
    Ok(if held.len() == length { Checked::Held(held.into()) } else { Checked::TooLong(length) })
}

pub(crate) fn object_name(hash: Hash) -> String {
    format!("objects/{hash}")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_node_whose_own_disk_hangs_still_gets_an_object() {
        let (keys, data_dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let store = KeyStore::open(keys.path().to_str().unwrap()).unwrap().with_own_copy(data_dir.path()).unwrap();
        let hash = store.put_object("key".into()).await.unwrap();
        let disk = std::sync::Arc::new(tokio::sync::RwLock::new(0));
        let _hang = disk.write().await;
        for disk in std::iter::repeat_n(disk.clone(), folder::THREADS_MAX) {
            let write = move || Ok(*disk.blocking_read());
            assert!(OWN_COPY_THREADS.run(write).now_or_never().is_none());
        }
        let read = tokio::time::timeout(30 * OWN_COPY_WAIT_MAX, store.shared_object(hash)).await;
        assert_eq!(read.expect("it waits for its own copy").unwrap(), "key");
    }
}
