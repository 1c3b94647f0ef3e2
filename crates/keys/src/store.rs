//! Where keys are kept: a folder, an HTTP server or an S3 bucket.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use url::Url;

use crate::{Error, Hash, Manifest, manifest};

/// Anything larger is a slice's key, and is streamed.
const FILE_BYTES_MAX: usize = 2 << 30;
/// A key at 2^21 rows is 128 MiB, and hundreds of workers may be fetching theirs from one server.
const REQUEST_TIME_MAX: &str = "1h";

/// A place for one set of keys.
#[derive(Clone)]
pub struct KeyStore {
    objects: Arc<dyn ObjectStore>,
    root: Path,
    location: String,
}

impl KeyStore {
    /// The store in a folder, or at an `http://`, `https://` or `s3://` URL. S3 is configured by the `AWS_` variables.
    pub fn open(location: &str) -> Result<Self, Error> {
        let (objects, root) = open_object_store(location)?;
        Ok(KeyStore { objects, root, location: location.trim_end_matches('/').into() })
    }

    /// What [`KeyStore::open`] was given.
    pub fn location(&self) -> &str {
        &self.location
    }

    /// The same store, with connections of its own.
    pub(crate) fn reopen(&self) -> Result<Self, Error> {
        if self.location.contains("://") { KeyStore::open(&self.location) } else { Ok(self.clone()) }
    }

    /// The manifest, or [`Error::Missing`] if no setup has finished here.
    pub async fn manifest(&self) -> Result<Manifest, Error> {
        Manifest::from_json(&self.get(manifest::FILE).await?, &self.describe(manifest::FILE))
    }

    /// The copy of the verifying key that verifiers are given. No hash covers it.
    pub async fn verifying_key(&self) -> Result<Vec<u8>, Error> {
        let text = self.get(manifest::VERIFYING_KEY_FILE).await?;
        let key = text.trim_ascii().strip_prefix(b"0x").and_then(|digits| hex::decode(digits).ok());
        key.ok_or_else(|| Error::damaged(self.describe(manifest::VERIFYING_KEY_FILE), "it is not 0x and hex"))
    }

    /// A whole object, checked.
    pub async fn object(&self, hash: Hash) -> Result<Bytes, Error> {
        let name = object_name(hash);
        let bytes = self.get(&name).await?;
        (Hash::of(&bytes) == hash).then_some(bytes).ok_or_else(|| Error::wrong_hash(self.describe(&name)))
    }

    /// Writes an object, and returns its name.
    pub async fn put_object(&self, bytes: Bytes) -> Result<Hash, Error> {
        let hash = Hash::of(&bytes);
        self.put(&object_name(hash), bytes).await.map(|()| hash)
    }

    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.objects.put(&self.path(name), bytes.into()).await.map(drop).map_err(Error::Unreachable)
    }

    /// A file's bytes as they come, unchecked, and ended by an error once they pass `bytes_max`.
    pub(crate) async fn stream(
        &self,
        name: &str,
        bytes_max: usize,
    ) -> Result<impl Stream<Item = Result<Bytes, Error>> + Unpin, Error> {
        let file = self.objects.get(&self.path(name)).await.map_err(|error| match error {
            object_store::Error::NotFound { .. } => Error::Missing(self.describe(name)),
            error => Error::Unreachable(error),
        })?;
        let mut room = bytes_max;
        Ok(file.into_stream().map_err(Error::Unreachable).and_then(move |chunk| {
            let left = room.checked_sub(chunk.len()).inspect(|&left| room = left);
            std::future::ready(left.map(|_| chunk).ok_or_else(|| Error::damaged(self.describe(name), "it is too long")))
        }))
    }

    pub(crate) fn describe(&self, name: &str) -> String {
        format!("{}/{name}", self.location)
    }

    async fn get(&self, name: &str) -> Result<Bytes, Error> {
        let chunks: Vec<Bytes> = self.stream(name, FILE_BYTES_MAX).await?.try_collect().await?;
        Ok(chunks.concat().into())
    }

    fn path(&self, name: &str) -> Path {
        self.root.parts().chain(Path::from(name).parts()).collect()
    }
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
    let folder = std::fs::canonicalize(folder).or_else(|_| std::path::absolute(folder))?;
    // A real setup cannot be repeated, so what it writes must survive a power cut.
    Ok((Arc::new(LocalFileSystem::new().with_fsync(true)), Path::from_absolute_path(folder)?))
}

fn open_url(url: &str) -> anyhow::Result<(Arc<dyn ObjectStore>, Path)> {
    install_tls();
    // Plain HTTP is as safe as the manifest is: objects are checked by hash, and nodes compare manifests over TLS.
    let options = [("allow_http", "true"), ("timeout", REQUEST_TIME_MAX)].map(|(k, v)| (k.to_owned(), v.to_owned()));
    let aws = std::env::vars().filter(|(name, _)| name.starts_with("AWS_")).map(|(k, v)| (k.to_lowercase(), v));
    let (objects, root) = object_store::parse_url_opts(&Url::parse(url)?, options.into_iter().chain(aws))?;
    Ok((objects.into(), root))
}
