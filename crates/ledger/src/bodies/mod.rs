//! Where the bodies of waiting batches are kept.
//!
//! A body is saved in chunks, so that most of it is on the disks before its upload ends. A replicated ledger has a
//! [`Holder`] on each member, which keeps each chunk as a file, and a body is saved once most of the holders have all of
//! it. Any other store keeps the chunks itself (`in_store`), as etcd did in format 3.
//!
//! | Side | |
//! |---|---|
//! | whoever saves or reads a body | `send`, `fetch`, `lacks`, `presence`, and `remote`, which carries their calls to a member |
//! | a member | [`BodyFiles`], and its [`Keeper`], which copies, checks and deletes them as the ledger's records say |

mod fetch;
mod files;
mod in_store;
mod keeper;
mod lacks;
mod presence;
mod remote;
mod send;

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
pub use files::BodyFiles;
pub use keeper::{Findings, Keeper};
pub(crate) use lacks::Lack;
pub(crate) use remote::Remote;
pub use remote::{PROTOCOL, Place, serve, tune};
pub(crate) use send::{CutBody, Lane, Offers, damaged_in_saving};

use crate::store::{Key, StoreError};

/// One member's chunks. Each call is one attempt, and may be repeated.
#[async_trait]
pub trait Holder: Send + Sync + 'static {
    /// Returns once the chunk is synced. A chunk that fails its checksum is refused.
    async fn put(&self, chunk: Chunk) -> Result<(), StoreError>;

    /// For each key and checksum, whether that chunk is on the disk now. With no checksum, any chunk of that key counts.
    async fn holds(&self, chunks: Vec<(Key, Option<u32>)>) -> Result<Vec<bool>, StoreError>;

    /// The chunk as it is on the disk. The caller checks it.
    async fn get(&self, key: Key) -> Result<Option<Chunk>, StoreError>;

    /// Says that no upload in these ranges will get an id. The member deletes those that no waiting batch names.
    async fn release(&self, ranges: Vec<Range<Key>>) -> Result<(), StoreError>;

    /// Checks that a chunk would reach the member now.
    async fn probe(&self) -> Result<(), StoreError> {
        self.holds(Vec::new()).await.map(drop)
    }
}

/// A piece of a body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// Names the queue, the upload and the place in the body.
    pub key: Key,
    /// The piece.
    pub bytes: Bytes,
    /// The CRC-32C of the bytes and then the key. It is made as the bytes arrive, and goes with them to the disk and back.
    pub checksum: u32,
}

impl Chunk {
    /// A chunk with its checksum.
    pub fn new(key: Key, bytes: Bytes) -> Self {
        Self::with_sum(key, crc32c::crc32c(&bytes), bytes)
    }

    /// `sum` is the CRC-32C that the bytes had when they came.
    fn with_sum(key: Key, sum: u32, bytes: Bytes) -> Self {
        Self { checksum: crc32c::crc32c_append(sum, key.as_bytes()), key, bytes }
    }

    /// Whether the key and the bytes match the checksum.
    pub fn is_intact(&self) -> bool {
        Self::new(self.key.clone(), self.bytes.clone()).checksum == self.checksum
    }
}
