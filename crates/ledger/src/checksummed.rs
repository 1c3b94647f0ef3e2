//! Keeping a value in memory under a checksum, for one that lies there long and then decides something for good.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::schema::{decode, encode};

/// A value with its checksum, like one in the store.
#[derive(Clone, PartialEq, Eq)]
pub struct Checksummed<T> {
    bytes: Bytes,
    value: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Checksummed<T> {
    pub fn new(value: &T) -> Self {
        Self { bytes: encode(value), value: PhantomData }
    }

    /// `None` if it has been damaged.
    pub fn get(&self) -> Option<T> {
        decode("", &self.bytes).ok()
    }

    #[cfg(test)]
    pub fn flip_a_bit_in(&mut self, byte: usize) {
        let mut bytes = self.bytes.to_vec();
        bytes[byte] ^= 1;
        self.bytes = bytes.into();
    }
}

impl<T: Serialize + DeserializeOwned + Default> Default for Checksummed<T> {
    fn default() -> Self {
        Self::new(&T::default())
    }
}
