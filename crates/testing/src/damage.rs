//! A proptest strategy that damages bytes, for the tests of decoders. It knows no format.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;

/// Formats keep their lengths and counts near the front, so a third of all damage falls within this many bytes of it.
const FRONT_BYTES: usize = 450;

/// `bytes`, with one [`Damage`].
pub fn damaged(bytes: &[u8]) -> impl Strategy<Value = Bytes> + use<> {
    let bytes = bytes.to_vec();
    damage().prop_map(move |damage| damage.done_to(&bytes))
}

/// One change, for bytes that are not known yet.
pub fn damage() -> impl Strategy<Value = Damage> {
    let length = prop_oneof![1..10usize, Just(64), Just(usize::MAX)];
    let kind = prop_oneof![
        6 => (0..8u8).prop_map(|bit| Kind::Xor(1 << bit)),
        2 => (1..=u8::MAX).prop_map(Kind::Xor),
        2 => Just(Kind::Truncate),
        2 => any::<u8>().prop_map(Kind::Insert),
        4 => (prop_oneof![Just(0), Just(0xff)], length).prop_map(|(byte, length)| Kind::Fill { byte, length }),
        1 => Just(Kind::ZeroAll),
    ];
    let reach = prop_oneof![2 => Just(usize::MAX), 1 => Just(FRONT_BYTES)];
    (kind, any::<Index>(), reach).prop_map(|(kind, place, reach)| Damage { kind, place, reach })
}

/// One change to a string of bytes.
#[derive(Clone, Copy, Debug)]
pub struct Damage {
    kind: Kind,
    /// Where it falls, among the first `reach` bytes.
    place: Index,
    reach: usize,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Xor(u8),
    Truncate,
    Insert(u8),
    Fill { byte: u8, length: usize },
    ZeroAll,
}

impl Damage {
    /// A copy of `original` that always differs from it.
    ///
    /// # Panics
    /// If `original` is empty.
    pub fn done_to(self, original: &[u8]) -> Bytes {
        let mut bytes = original.to_vec();
        let at = self.place.index(bytes.len().min(self.reach));
        match self.kind {
            Kind::Xor(mask) => bytes[at] ^= mask,
            Kind::Truncate => bytes.truncate(at),
            Kind::Insert(byte) => bytes.insert(at, byte),
            Kind::Fill { byte, length } => bytes[at..].iter_mut().take(length).for_each(|old| *old = byte),
            Kind::ZeroAll => bytes.fill(0),
        }
        // Filling changes nothing in bytes that had that value already.
        if bytes == original {
            bytes[at] ^= 1;
        }
        bytes.into()
    }
}
