//! From what an operator types to a store.

use std::fmt::Display;
use std::sync::Arc;

use object_store::ObjectStore;
use object_store::path::Path;

use crate::{Bucket, Folder, Store};

/// Why a place names no store.
#[derive(Debug, thiserror::Error)]
pub enum PlaceError {
    /// It is empty, or a shell would have changed it, or it is half a URL.
    #[error("`{0}` is neither a folder's whole path nor s3://BUCKET/PREFIX")]
    Mistyped(String),
    /// It is a URL of another kind. That may hold a password, so it is not repeated.
    #[error("an archive or a backup is a folder or s3://BUCKET/PREFIX; give a server's address as AWS_ENDPOINT")]
    OtherScheme,
    /// The bucket's client could not be made.
    #[error("{0}")]
    Client(String),
}

/// The store in a folder, or at `s3://BUCKET/PREFIX`. Nothing is read or made yet. `client_of` makes a URL's client, as
/// `tutti_keys::open_object_store` does.
pub fn open<E: Display>(
    place: &str,
    client_of: impl FnOnce(&str) -> Result<(Arc<dyn ObjectStore>, Path), E>,
) -> Result<Arc<dyn Store>, PlaceError> {
    open_with(place, client_of, |root| Folder::new(root))
}

/// The same, for a coordinator, whose first write may be a takeover.
pub fn open_to_serve<E: Display>(
    place: &str,
    client_of: impl FnOnce(&str) -> Result<(Arc<dyn ObjectStore>, Path), E>,
) -> Result<Arc<dyn Store>, PlaceError> {
    open_with(place, client_of, |root| Folder::new(root).syncing_ahead())
}

fn open_with<E: Display>(
    place: &str,
    client_of: impl FnOnce(&str) -> Result<(Arc<dyn ObjectStore>, Path), E>,
    folder_at: fn(&str) -> Folder,
) -> Result<Arc<dyn Store>, PlaceError> {
    match place.split_once("://") {
        None if place.is_empty() || place.starts_with('~') || place.starts_with("s3:") => {
            Err(PlaceError::Mistyped(place.into()))
        }
        None => Ok(Arc::new(folder_at(place))),
        Some(("s3", "")) => Err(PlaceError::Mistyped(place.into())),
        Some(("s3", _)) => {
            let (client, prefix) = client_of(place).map_err(|error| PlaceError::Client(error.to_string()))?;
            Ok(Arc::new(Bucket::new(client, prefix)))
        }
        Some(_) => Err(PlaceError::OtherScheme),
    }
}
