//! Where keys are kept: a folder, an HTTP server or an S3 bucket, or several of them that hold the same files.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tracing::warn;
use url::Url;

use crate::mirrors::{self, Download, Mirror};
use crate::{Error, Hash, Manifest, manifest};

/// Anything larger is a slice's key, and is streamed.
const FILE_BYTES_MAX: usize = 2 << 30;
/// A manifest has 80 bytes for each slice, and twice that if each has a file of its own.
const MANIFEST_BYTES_MAX: usize = 256 << 20;
/// A key at 2^21 rows is 128 MiB, and hundreds of workers may be fetching theirs from one server.
const REQUEST_TIME_MAX: &str = "1h";
const MIRRORS_MAX: usize = 16;
const WATCH_PAUSE: Duration = Duration::from_secs(10);

/// The name of the set of keys at the top of a store. Any other set is named by its folder.
pub const FIRST_KEYS: &str = "first";
const NAME_BYTES_MAX: usize = 64;

/// A place for one set of keys.
#[derive(Clone)]
pub struct KeyStore {
    location: String,
    /// At least one.
    mirrors: Vec<Mirror>,
    /// This node's own copy of the few files that it needs to start.
    own_copy: Option<Mirror>,
}

impl KeyStore {
    /// The store in a folder, or at an `http://`, `https://` or `s3://` URL. S3 is configured by the `AWS_` variables.
    /// Several locations with commas between them are mirrors.
    pub fn open(location: &str) -> Result<Self, Error> {
        // A folder that exists may have commas in its own path.
        let holds_every_comma = |folder: &std::path::Path| !location[folder.as_os_str().len()..].contains(',');
        let is_one_folder =
            std::path::Path::new(location).ancestors().any(|folder| holds_every_comma(folder) && folder.is_dir());
        let locations = if is_one_folder { vec![location] } else { location.split(',').collect() };
        if locations.len() > MIRRORS_MAX {
            return Err(Error::Location { location: location.into(), reason: format!("over {MIRRORS_MAX} mirrors") });
        }
        let mirrors = locations.into_iter().map(Mirror::open).collect::<Result<_, _>>()?;
        Ok(KeyStore { location: location.into(), mirrors, own_copy: None })
    }

    /// Keeps a copy of the manifest and of each [shared object](KeyStore::shared_object) under a node's `data_dir`, so
    /// that the node can start again while the store is down.
    pub fn with_own_copy(self, data_dir: &std::path::Path) -> Result<Self, Error> {
        let folder = data_dir.join(format!("store-{:.16}", Hash::of(self.location.as_bytes())));
        Ok(KeyStore { own_copy: Some(Mirror::open(&folder.to_string_lossy())?), ..self })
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
        })
    }

    /// One store with the mirrors of all these, for an object that each of them has. There must be at least one.
    pub(crate) fn union<'a>(stores: impl IntoIterator<Item = &'a KeyStore>) -> Self {
        let mirrors = Vec::from_iter(stores.into_iter().flat_map(|store| store.mirrors.clone()));
        KeyStore { location: locations(&mirrors), mirrors, own_copy: None }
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
    pub async fn watch(self, manifest_digest: Hash) {
        let take = async |mut download: Download| {
            let manifest = Manifest::from_json(&download.whole().await?, &download.place)?;
            let is_ours = manifest.digest() == manifest_digest;
            is_ours.then_some(()).ok_or_else(|| Error::damaged(download.place, "it is for other keys"))
        };
        let watch = async |mirror| loop {
            let _noted_in_the_mirror = mirrors::read([mirror], manifest::FILE, MANIFEST_BYTES_MAX, take).await;
            tokio::time::sleep(WATCH_PAUSE).await;
        };
        futures::future::join_all(self.mirrors.iter().map(watch)).await;
    }

    /// The same store, with connections of its own.
    pub(crate) fn reopen(&self) -> Result<Self, Error> {
        Ok(KeyStore { mirrors: self.mirrors.iter().map(Mirror::reopen).collect::<Result<_, _>>()?, ..self.clone() })
    }

    /// The manifest, or [`Error::Missing`] if no setup has finished here. No hash names it, so the mirrors are asked in
    /// their own order, and the node's own copy last.
    pub async fn manifest(&self) -> Result<Manifest, Error> {
        self.read_manifest(None).await
    }

    /// The manifest with this digest, from the node's own copy or else from whichever mirror has it.
    pub async fn manifest_with_digest(&self, digest: Hash) -> Result<Manifest, Error> {
        self.read_manifest(Some(digest)).await
    }

    async fn read_manifest(&self, digest: Option<Hash>) -> Result<Manifest, Error> {
        let copy =
            self.own_copy.as_ref().filter(|copy| std::fs::exists(copy.describe(manifest::FILE)).unwrap_or(false));
        let take = async |mut download: Download| {
            let json = download.whole().await?;
            let manifest = Manifest::from_json(&json, &download.place)?;
            if digest.is_some_and(|digest| digest != manifest.digest()) {
                return Err(Error::Replaced(download.place));
            }
            Ok((manifest, json, download.place))
        };
        let (first, last) = if digest.is_some() { (copy, None) } else { (None, copy) };
        let mirrors = first.into_iter().chain(&self.mirrors).chain(last);
        let (manifest, json, place) = mirrors::read(mirrors, manifest::FILE, MANIFEST_BYTES_MAX, take).await?;
        if copy.is_none_or(|copy| copy.describe(manifest::FILE) != place) {
            self.keep(manifest::FILE, json).await;
        } else if digest.is_none() {
            warn!("the key store gave no manifest, so this node goes on with the one that it had");
        }
        Ok(manifest)
    }

    /// The copy of the verifying key that verifiers are given. No hash covers it.
    pub async fn verifying_key(&self) -> Result<Vec<u8>, Error> {
        let take = async |mut download: Download| {
            let text = download.whole().await?;
            let key = text.trim_ascii().strip_prefix(b"0x").and_then(|digits| hex::decode(digits).ok());
            key.ok_or_else(|| Error::damaged(download.place, "it is not 0x and hex"))
        };
        mirrors::read(&self.mirrors, manifest::VERIFYING_KEY_FILE, MANIFEST_BYTES_MAX, take).await
    }

    /// A whole object, checked.
    pub async fn object(&self, hash: Hash) -> Result<Bytes, Error> {
        self.read_object(hash, FILE_BYTES_MAX, |download| checked(download, hash)).await
    }

    /// [`KeyStore::object`], for one that belongs to no slice. It comes from the node's own copy if it can.
    pub(crate) async fn shared_object(&self, hash: Hash) -> Result<Bytes, Error> {
        let name = object_name(hash);
        if let Some(copy) = &self.own_copy
            && let Ok(bytes) = mirrors::read([copy], &name, FILE_BYTES_MAX, |download| checked(download, hash)).await
        {
            return Ok(bytes);
        }
        let bytes = self.object(hash).await?;
        self.keep(&name, bytes.clone()).await;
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
        self.put(&object_name(hash), bytes).await.map(|()| hash)
    }

    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        put(self.only_mirror()?, name, bytes).await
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

    /// The copy only helps later, so writing it may fail.
    async fn keep(&self, name: &str, bytes: Bytes) {
        if let Some(copy) = &self.own_copy {
            let _ = put(copy, name, bytes).await;
        }
    }
}

fn locations(mirrors: &[Mirror]) -> String {
    Vec::from_iter(mirrors.iter().map(|mirror| mirror.location.as_str())).join(",")
}

async fn checked(mut download: Download, hash: Hash) -> Result<Bytes, Error> {
    let bytes = download.whole().await?;
    (Hash::of(&bytes) == hash).then_some(bytes).ok_or_else(|| Error::wrong_hash(download.place))
}

async fn put(mirror: &Mirror, name: &str, bytes: Bytes) -> Result<(), Error> {
    let written = mirror.objects.put(&mirror.path(name), bytes.into()).await;
    written.map(drop).map_err(|error| Error::Unreachable { place: mirror.describe(name), reason: error.to_string() })
}

pub(crate) fn object_name(hash: Hash) -> String {
    format!("objects/{hash}")
}

/// The store behind a folder or a URL, and the path that the location names in it.
pub fn open_object_store(location: &str) -> Result<(Arc<dyn ObjectStore>, Path), Error> {
    let opened = if location.contains("://") { open_url(location) } else { open_folder(location) };
    opened.map_err(|reason| Error::Location { location: location.into(), reason: reason.to_string() })
}

/// Lets HTTP clients use TLS. They ask for the process's default provider, and ring is the only one linked.
pub fn install_tls() {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, which public keys do not need")]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
}

fn open_folder(folder: &str) -> anyhow::Result<(Arc<dyn ObjectStore>, Path)> {
    let folder = resolve(&std::path::absolute(folder)?);
    // A real setup cannot be repeated, so what it writes must survive a power cut.
    Ok((Arc::new(LocalFileSystem::new().with_fsync(true)), Path::from_absolute_path(folder)?))
}

/// Resolves `..`, which a store's paths may not hold, and symbolic links. The last parts of the path need not exist.
fn resolve(path: &std::path::Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => resolve(parent).join(name),
        _ => path.to_owned(),
    })
}

fn open_url(url: &str) -> anyhow::Result<(Arc<dyn ObjectStore>, Path)> {
    anyhow::ensure!(
        cfg!(feature = "s3") || !url.starts_with("s3://"),
        "this program was built without the feature `s3`"
    );
    install_tls();
    // Plain HTTP is as safe as the manifest is: objects are checked by hash, and nodes compare manifests over TLS.
    let options = [("allow_http", "true"), ("timeout", REQUEST_TIME_MAX)].map(|(k, v)| (k.to_owned(), v.to_owned()));
    let aws = std::env::vars().filter(|(name, _)| name.starts_with("AWS_")).map(|(k, v)| (k.to_lowercase(), v));
    let (objects, root) = object_store::parse_url_opts(&Url::parse(url)?, options.into_iter().chain(aws))?;
    Ok((objects.into(), root))
}
