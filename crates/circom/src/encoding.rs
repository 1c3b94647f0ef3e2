//! The bytes of the assets: postcard, with field elements as little-endian numbers of as few bytes as they need.
//!
//! Keys outlive releases, so a change to any type that is stored needs a new `FORMAT` in `circuit.rs`.

use ark_ff::{BigInteger, PrimeField};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tutti_circuit::{Assets, Gate, Unavailable};

pub(crate) fn encode(item: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(item).expect("these types have a postcard form")
}

/// Reads an asset, or as much of its start as `T` takes. It has matched its hash, so it is as setup wrote it, and its
/// indices need no checks.
pub(crate) fn load<T: DeserializeOwned>(assets: &Assets, name: &str) -> Result<T, Unavailable> {
    postcard::from_bytes(&assets.read(name)?)
        .map_err(|error| Unavailable(format!("cannot decode the circuit's file `{name}`: {error}")))
}

/// A field element from little-endian bytes, if it is reduced.
pub(crate) fn element<F: PrimeField>(bytes: &[u8]) -> Option<F> {
    let mut number = F::BigInt::default();
    for (index, chunk) in bytes.chunks(8).enumerate() {
        let mut limb = [0; 8];
        limb[..chunk.len()].copy_from_slice(chunk);
        *number.as_mut().get_mut(index)? = u64::from_le_bytes(limb);
    }
    F::from_bigint(number)
}

/// A field element that serde can store.
#[derive(Clone, Copy)]
pub(crate) struct Stored<F>(pub F);

impl<F: PrimeField> Serialize for Stored<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let number = self.0.into_bigint();
        serializer.serialize_bytes(&number.to_bytes_le()[..number.num_bits().div_ceil(8) as usize])
    }
}

impl<'de, F: PrimeField> Deserialize<'de> for Stored<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        element(<&[u8]>::deserialize(deserializer)?).map(Stored).ok_or_else(|| D::Error::custom("not in the field"))
    }
}

/// For `#[serde(with = "gates")]`.
pub(crate) mod gates {
    use super::*;

    pub fn serialize<F: PrimeField, S: Serializer>(gates: &[Gate<F>], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(gates.iter().map(|gate| gate.selectors().map(Stored)))
    }

    pub fn deserialize<'de, F: PrimeField, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Gate<F>>, D::Error> {
        let gates = Vec::<[Stored<F>; 7]>::deserialize(deserializer)?;
        Ok(gates.into_iter().map(|selectors| selectors.map(|Stored(q)| q).into()).collect())
    }
}

/// Numbers the distinct items that it is given, in the order in which they first come.
pub(crate) struct Numbering<T> {
    pub items: Vec<T>,
    numbers: rustc_hash::FxHashMap<T, u32>,
}

impl<T: Copy + Eq + std::hash::Hash> Numbering<T> {
    pub fn new() -> Self {
        Numbering { items: Vec::new(), numbers: Default::default() }
    }

    pub fn number(&mut self, item: T) -> u32 {
        *self.numbers.entry(item).or_insert_with(|| {
            self.items.push(item);
            self.items.len() as u32 - 1
        })
    }
}
