//! Reads stored objects out of their envelopes, and encodes what they hold.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use tutti_store::envelope::{Opened, open, wrap, wrap_pieces};
use tutti_store::{Fault, Store};

/// What a copy has under a name.
pub enum Stored {
    Absent,
    Damaged,
    Readable(Opened),
}

impl Stored {
    pub fn readable(self) -> Option<Opened> {
        if let Stored::Readable(opened) = self { Some(opened) } else { None }
    }
}

pub async fn get(store: &dyn Store, name: &str) -> Result<Stored, Fault> {
    match store.get(name).await {
        Ok(None) => Ok(Stored::Absent),
        Ok(Some(bytes)) => Ok(open(bytes).map_or(Stored::Damaged, Stored::Readable)),
        Err(Fault::Damaged) => Ok(Stored::Damaged),
        Err(fault) => Err(fault),
    }
}

pub async fn is_taken(store: &dyn Store, name: &str) -> Result<bool, Fault> {
    Ok(!matches!(get(store, name).await?, Stored::Absent))
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("the ledger's types can be encoded").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
