//! How the members refer to bytes that travel outside Raft.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Numbers the blobs of a term's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    pub term: u64,
    pub number: u64,
}

/// The bytes of one attempt to write. At most one entry names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Blob {
    pub(crate) serial: Serial,
    pub(crate) length: u64,
    pub(crate) checksum: u32,
}

impl Blob {
    pub(crate) fn of(serial: Serial, bytes: &[u8]) -> Self {
        Self { serial, length: bytes.len() as u64, checksum: crc32c::crc32c(bytes) }
    }

    /// Whether these are the blob's bytes.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        *self == Self::of(self.serial, bytes)
    }

    /// How many bytes it has.
    pub fn length(&self) -> usize {
        self.length as usize
    }

    /// The name of its file.
    pub fn file(&self) -> String {
        format!("blob-{:x}-{:x}-{:x}-{:x}", self.serial.term, self.serial.number, self.length, self.checksum)
    }

    /// The name of its file once it is on the shelf. Blobs of about the same age share a folder.
    pub fn shelved_file(&self) -> String {
        format!("shelf/{:x}-{:x}/{}", self.serial.term, self.serial.number >> 20, self.file())
    }

    /// The blob in the file of that name.
    pub fn in_file(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix("blob-")?.split('-').map(|part| u64::from_str_radix(part, 16).ok());
        let serial = Serial { term: parts.next()??, number: parts.next()?? };
        let blob = Self { serial, length: parts.next()??, checksum: parts.next()??.try_into().ok()? };
        (blob.file() == name).then_some(blob)
    }
}

/// A blob, and the name under which it is found. A page is found under the first name below it.
pub type Named = (Arc<str>, Blob);

/// An object, or a page, on the shelf. A page is a list of lines of the height below its own, in the order of their names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// The object's name, or the first name below the page.
    pub name: Arc<str>,
    /// The object's bytes, or the page's.
    pub blob: Blob,
    /// The call that wrote the object.
    pub call: u64,
    /// 0 for an object.
    pub height: u8,
}
