//! A *bundle*: the parts of one body in one file, so that one sync serves them all.
//!
//! ```text
//! | the parts, as they came | an envelope with the index | that envelope's length, twice |
//! ```
//!
//! One bad bit spoils one part at most, since the envelope mends the index, and one of the lengths stays right.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;

use rustix::fs::Advice;
use serde::{Deserialize, Serialize};

use crate::envelope;

/// A bundle's name in its body's folder, and its name until it is synced. Like a chunk's, they begin with an offset.
pub const BUNDLE: &str = "000000000000-bundle";
pub const STAGED: &str = "000000000000-staged";

const LENGTH_BYTES: usize = 4;
/// It has room for ten times the parts of the largest body.
const INDEX_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Index {
    /// The body's folder, so that a bundle is known under any name.
    pub folder: String,
    parts: Vec<Part>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Part {
    /// Its name in the folder.
    name: String,
    offset: u64,
    length: u64,
}

impl Index {
    pub fn new(folder: &str) -> Self {
        Self { folder: folder.into(), parts: Vec::new() }
    }

    /// Fails with [`ErrorKind::InvalidData`] unless the file ends in an index.
    pub fn of(file: &File) -> io::Result<Self> {
        let end = file.metadata()?.len().checked_sub(2 * LENGTH_BYTES as u64).ok_or(ErrorKind::InvalidData)?;
        for &length in read_at(file, end, 2 * LENGTH_BYTES as u64)?.as_chunks::<LENGTH_BYTES>().0 {
            let length = u64::from(u32::from_le_bytes(length));
            if length <= end.min(INDEX_BYTES_MAX)
                && let Some(opened) = envelope::open(read_at(file, end - length, length)?.into())
                && let Ok(index) = postcard::from_bytes(&opened.payload)
            {
                return Ok(index);
            }
        }
        Err(ErrorKind::InvalidData.into())
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.parts.iter().map(|part| &*part.name)
    }

    pub fn has(&self, name: &str) -> bool {
        self.names().any(|it| it == name)
    }

    pub fn read(&self, file: &File, name: &str) -> io::Result<Option<Vec<u8>>> {
        let part = self.parts.iter().find(|part| part.name == name);
        part.map(|part| read_at(file, part.offset, part.length)).transpose()
    }

    /// Whether every part has reached the file whole. A power cut may keep the index, and lose what came before it.
    pub fn is_whole_in(&self, file: &File) -> io::Result<bool> {
        for part in &self.parts {
            if envelope::open(read_at(file, part.offset, part.length)?.into()).is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Adds a part to the file, unless it has one of that name.
    pub fn append(&mut self, file: &File, name: &str, bytes: &[u8]) -> io::Result<bool> {
        if self.has(name) {
            return Ok(false);
        }
        let (offset, length) = (self.end(), bytes.len() as u64);
        file.write_all_at(bytes, offset)?;
        self.parts.push(Part { name: name.into(), offset, length });
        Ok(true)
    }

    /// Has the kernel begin to write the last part, so that the sync finds little left to do. Pages that it is writing stay
    /// in its memory.
    pub fn begin_writeback(&self, file: &File) {
        if let Some(part) = self.parts.last() {
            let _only_advice = rustix::fs::fadvise(file, part.offset, NonZeroU64::new(part.length), Advice::DontNeed);
        }
    }

    /// Ends the file with this index.
    pub fn finish(&self, file: &File) -> io::Result<()> {
        let index = envelope::wrap(&postcard::to_stdvec(self).map_err(io::Error::other)?);
        let length = (index.len() as u32).to_le_bytes();
        let tail = [&index[..], &length, &length].concat();
        file.write_all_at(&tail, self.end())?;
        // A write that failed may have left more.
        file.set_len(self.end() + tail.len() as u64)
    }

    fn end(&self) -> u64 {
        self.parts.last().map_or(0, |part| part.offset + part.length)
    }
}

fn read_at(file: &File, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, offset).map_err(super::files::as_damage)?;
    Ok(bytes)
}
