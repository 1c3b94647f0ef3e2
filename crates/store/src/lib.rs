//! Named objects in a folder, a bucket or memory, and calls between the ledger's nodes.
//!
//! This crate knows nothing of what the calls and the objects' [`envelope`]s hold.
//!
//! # Example
//!
//! ```
//! use tutti_store::{Memory, Store};
//!
//! # #[tokio::main] async fn main() -> Result<(), tutti_store::Fault> {
//! let store = Memory::default();
//! assert!(store.create("log/1", "first".into()).await?);
//! assert!(!store.create("log/1", "second".into()).await?);
//! assert_eq!(store.get("log/1").await?, Some("first".into()));
//! # Ok(()) }
//! ```

mod bucket;
pub mod envelope;
mod folder;
mod memory;
mod page;
mod place;
mod race;
pub mod remote;

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub use self::bucket::Bucket;
pub use self::folder::{Folder, Space};
pub use self::memory::Memory;
pub use self::page::Page;
pub use self::place::{PlaceError, open, open_to_serve};
pub use self::race::{RaceError, race, race_as};

/// The names of the objects that hold batches' bodies begin with this.
pub const BODIES: &str = "chain/bodies/";

/// A disk refuses a body that would leave less than this free, so that the log can go on and free the bodies that wait.
pub const RESERVE_BYTES: u64 = 192 << 20;

const DELETES_AT_ONCE: usize = 16;

/// Named objects. A name is a relative path, with `/` between its parts.
///
/// A write is atomic, is synced before it returns, and may land again later. A `get` sees every earlier write. Damage never
/// reads as absence.
#[async_trait]
pub trait Store: Send + Sync {
    /// Writes the object unless its name is taken. False if the name is taken, even by this call's earlier attempt.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault>;
    /// Writes the object, in place of any other of that name.
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault>;
    /// The object, if the name is taken.
    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault>;
    /// The whole name of every object at any depth under `prefix`, in order. The prefix is empty, or ends in `/`.
    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault>;
    /// The same, but it fails once the store has been silent for `silence_max`. A listing that goes on may take longer.
    async fn list_within(&self, prefix: &str, silence_max: Duration) -> Result<Vec<String>, Fault> {
        timeout(silence_max, self.list(prefix)).await.map_err(|_| Fault::silent_for(silence_max))?
    }
    /// The first names of that listing that lie in the page. A folder reads all its names to find them.
    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        let names = self.list_within(page.prefix, silence_max).await?;
        Ok(names.into_iter().filter(|name| page.spans(name)).take(page.names_max).collect())
    }
    /// Whether each of these names is taken. They are in order, and few others lie between them. The cost does not grow with
    /// what else the store holds.
    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        let Some(page) = Page::around(names) else { return Ok(Vec::new()) };
        let listed = self.list_page(page, silence_max).await?;
        Ok(names.iter().map(|name| listed.binary_search(name).is_ok()).collect())
    }
    /// Deletes the object, if there is one. A power cut may bring it back. A part of a body may take the others with it.
    async fn delete(&self, name: &str) -> Result<(), Fault>;

    /// Hands over a part of a body, as [`Store::create`] would. But a store may put off the sync until the next
    /// [`Store::commit`] of the part's folder, and may forget the part until then. If it shows such a part, a `create` or a `put`
    /// in that folder syncs the part too.
    async fn stage(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.create(name, bytes).await
    }
    /// Creates the `last` parts of the body in `folder`, and syncs them with those that were `staged` before this call.
    async fn commit(&self, folder: &str, staged: Vec<String>, last: Vec<(String, Bytes)>) -> Result<Committed, Fault> {
        commit_by_creates(self, folder, staged, last).await
    }
    /// As [`Store::put`], but a store may leave out the sync. A power cut may then undo the write, or damage the object.
    async fn jot(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.put(name, bytes).await
    }
    /// Deletes each of these objects. A store may do that with one write.
    async fn delete_all(&self, names: Vec<String>) -> Result<(), Fault> {
        let deletes = stream::iter(names).map(|name| async move { self.delete(&name).await });
        deletes.buffer_unordered(DELETES_AT_ONCE).try_collect().await
    }
}

/// [`Store::commit`], for a store that puts off no sync.
pub async fn commit_by_creates(
    store: &(impl Store + ?Sized),
    folder: &str,
    staged: Vec<String>,
    last: Vec<(String, Bytes)>,
) -> Result<Committed, Fault> {
    let creates = try_join_all(last.iter().map(|(name, bytes)| store.create(name, bytes.clone())));
    let list = async { if staged.is_empty() { Ok(Vec::new()) } else { store.list(folder).await } };
    let (are_new, held) = futures::try_join!(creates, list)?;
    Ok(Committed::new(are_new, staged, &held))
}

/// What a [`Store::commit`] has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// For each of the last parts, whether its name was free.
    pub are_new: Vec<bool>,
    /// The staged parts that the store has forgotten. All the others are durable.
    pub lacking: Vec<String>,
}

impl Committed {
    /// `held` lists the durable parts, in order.
    pub fn new(are_new: Vec<bool>, mut staged: Vec<String>, held: &[String]) -> Self {
        staged.retain(|name| held.binary_search(name).is_err());
        Self { are_new, lacking: staged }
    }
}

/// Something that answers calls: a mirror or a member, in this process or in another.
#[async_trait]
pub trait Endpoint: Send + Sync {
    /// A call that fails, or is dropped, may still be carried out later. Calls do not wait for each other.
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault>;

    /// The same, for a call that must not wait for a connection behind the usual ones, or must not make them wait.
    async fn call_in(&self, _lane: Lane, request: Bytes) -> Result<Bytes, Fault> {
        self.call(request).await
    }
}

/// Calls in different lanes share no connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Heartbeats and the log's entries, of which few are under way at once.
    Urgent,
    /// Any other small call.
    Usual,
    /// Large calls, and those that nobody waits for.
    Bulk,
}

/// Why a call failed. The text never holds an object's name, since bodies' names hold their hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    /// The store did not answer, or answered with an error.
    #[error("{0}")]
    Down(String),
    /// The store has no room for the object.
    #[error("its disk is full")]
    Full,
    /// The name is taken, but the object cannot be read.
    #[error("an object cannot be read")]
    Damaged,
}

impl Fault {
    /// The fault of a store that has not answered for so long.
    pub fn silent_for(time: Duration) -> Self {
        Fault::Down(format!("it has not answered in {} s", time.as_secs_f32()))
    }
}
