//! The hash that names a file and checks it.

use std::fmt;
use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize};

/// Small enough that what is read is still in the processor's cache when it is hashed.
const READ_BYTES_MAX: usize = 256 << 10;

/// A BLAKE3 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hash(#[serde(with = "hex")] pub [u8; 32]);

impl Hash {
    /// The hash of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Hash(blake3::hash(bytes).into())
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

/// Hashes all that is read or written through it.
pub(crate) struct Hashed<T> {
    pub inner: T,
    hasher: blake3::Hasher,
}

impl<T> Hashed<T> {
    pub fn new(inner: T) -> Self {
        Hashed { inner, hasher: blake3::Hasher::new() }
    }

    pub fn hash(&self) -> Hash {
        Hash(self.hasher.finalize().into())
    }
}

impl<T: Read> Read for Hashed<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let room = buffer.len().min(READ_BYTES_MAX);
        self.inner.read(&mut buffer[..room]).inspect(|&count| _ = self.hasher.update(&buffer[..count]))
    }
}

impl<T: Write> Write for Hashed<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.inner.write(bytes).inspect(|&count| _ = self.hasher.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
