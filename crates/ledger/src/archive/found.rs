//! What a read has found. A read that fails has found nothing: it is an `Err`, and what the object holds is *unknown*.
//! Nothing is erased, overwritten or called lost for an unknown.

use bytes::Bytes;
use serde::de::DeserializeOwned;

use super::{Fault, verify_checksum};

/// The answer of a read that worked.
#[must_use]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found<T> {
    Sound(T),
    /// There is no such object.
    Absent,
    /// The object has other bytes than were written. The text names it.
    Damaged(String),
}

impl<T: DeserializeOwned> Found<T> {
    /// Opens what [`super::append_checksum`] made for `path`.
    pub(super) fn open(path: &str, object: Option<Bytes>) -> Self {
        match object.map(|object| verify_checksum(path, &object)) {
            None => Self::Absent,
            Some(Ok(value)) => Self::Sound(value),
            Some(Err(_)) => Self::Damaged(format!("{path} does not match its checksum")),
        }
    }
}

impl<T> Found<T> {
    /// For a caller that cannot go on past damage.
    pub fn unless_damaged(self) -> Result<Option<T>, Fault> {
        match self {
            Self::Sound(value) => Ok(Some(value)),
            Self::Absent => Ok(None),
            Self::Damaged(what) => Err(Fault::Damaged(what)),
        }
    }
}
