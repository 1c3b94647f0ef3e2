//! Objects in a bucket of S3, or of any store that honours `If-None-Match: *`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tokio::time::timeout;

use crate::{Fault, Page, Store};

/// A server that checks its own disks begins its answer, and breaks it off at the damage. A link does not break off so many
/// answers in a row at the same byte.
const READS_OF_DAMAGE: usize = 4;
/// A server that lists in no order does not give so many names in order by chance.
const NAMES_THAT_SHOW_ORDER: usize = 32;

/// The objects under one prefix of a bucket.
pub struct Bucket {
    client: Arc<dyn ObjectStore>,
    prefix: Path,
}

impl Bucket {
    /// The objects under `prefix`. Nothing is sent yet.
    pub fn new(client: Arc<dyn ObjectStore>, prefix: Path) -> Self {
        Self { client, prefix }
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split_terminator('/').map(Into::into)).collect()
    }
}

#[async_trait]
impl Store for Bucket {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        match self.client.put_opts(&self.path(name), bytes.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            // `object_store` gives this error for a 409 too, which only says that another write was under way.
            Err(Error::AlreadyExists { source, .. })
                if matches!(source.downcast_ref(), Some(Error::Precondition { .. } | Error::NotModified { .. })) =>
            {
                Ok(false)
            }
            Err(Error::AlreadyExists { .. }) => match self.client.head(&self.path(name)).await {
                Ok(_) => Ok(false),
                Err(Error::NotFound { .. }) => Err(Fault::Down("the bucket reports a conflict of writes".into())),
                Err(error) => Err(down(&error, name)),
            },
            Err(error) => Err(down(&error, name)),
        }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.client.put(&self.path(name), bytes.into()).await.map(drop).map_err(|error| down(&error, name))
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        let mut broke_off_at = None;
        for _ in 0..READS_OF_DAMAGE {
            let mut pieces = match self.client.get(&self.path(name)).await {
                Ok(found) => found.into_stream(),
                Err(Error::NotFound { .. }) => return Ok(None),
                Err(error) => return Err(down(&error, name)),
            };
            let mut bytes = Vec::new();
            let error = loop {
                match pieces.next().await {
                    Some(Ok(piece)) => bytes.extend_from_slice(&piece),
                    Some(Err(error)) => break error,
                    None => return Ok(Some(bytes.into())),
                }
            };
            if *broke_off_at.get_or_insert(bytes.len()) != bytes.len() {
                return Err(down(&error, name));
            }
        }
        Err(Fault::Damaged)
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.list_within(prefix, Duration::MAX).await
    }

    async fn list_within(&self, prefix: &str, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.list_page(Page::all(prefix), silence_max).await
    }

    /// A server gives about 1,000 names in each answer, and each answer has the whole limit. Some servers ignore the offset, and
    /// some list in no order, so that only the listing's end shows which names come first.
    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        let mut listing = match page.after {
            "" => self.client.list(Some(&self.path(page.prefix))),
            after => self.client.list_with_offset(Some(&self.path(page.prefix)), &self.path(after)),
        };
        let (mut names, mut previous, mut in_order) = (BTreeSet::new(), String::new(), Some(0));
        while let Some(found) =
            timeout(silence_max, listing.next()).await.map_err(|_| Fault::silent_for(silence_max))?
        {
            let location = found.map_err(|error| down(&error, page.prefix))?.location;
            let Some(parts) = location.prefix_match(&self.prefix) else { continue };
            let name = Path::from_iter(parts).to_string();
            in_order = in_order.filter(|_| name > previous).map(|count| count + 1);
            // A console makes an empty object for a folder, and `object_store` drops the slash that ends its name.
            if name.len() > page.prefix.len() && page.spans(&name) {
                names.insert(name.clone());
            }
            if names.len() > page.names_max {
                names.pop_last();
            }
            if in_order >= Some(NAMES_THAT_SHOW_ORDER) && (names.len() == page.names_max || page.ends_before(&name)) {
                break;
            }
            previous = name;
        }
        Ok(Vec::from_iter(names))
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        match self.client.delete(&self.path(name)).await {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(down(&error, name)),
        }
    }
}

/// The error, less the object's name, which the client and the server both repeat.
fn down(error: &Error, name: &str) -> Fault {
    let spellings = [name.to_owned(), name.replace('/', "%2F")].into_iter().filter(|name| !name.is_empty());
    Fault::Down(spellings.fold(error.to_string(), |text, name| text.replace(&name, "…")))
}
