//! The bytes that a resumed upload leaves out, since this coordinator holds them.

use bytes::Bytes;
use tutti_api::{ContentDigest, ContentHasher};

/// A body's first bytes, which are known to be its client's. An upload that is not resumed has none.
#[derive(Default)]
pub(crate) struct Prefix {
    pub(super) pieces: Vec<Bytes>,
    /// Both have been given the pieces.
    pub(super) hasher: blake3::Hasher,
    pub(super) content_hasher: ContentHasher,
}

impl Prefix {
    /// The first `length` bytes of these chunks, if they have the digest that the client gives. It blocks.
    pub fn of(chunks: Vec<Bytes>, length: u64, digest: ContentDigest) -> Option<Prefix> {
        let mut prefix = Prefix::default();
        for mut piece in chunks {
            piece.truncate((length - prefix.len()).try_into().ok()?);
            prefix.hasher.update(&piece);
            // This hash comes second, so that it sees any bit that flipped before the first.
            prefix.content_hasher.update(&piece);
            prefix.pieces.extend((!piece.is_empty()).then_some(piece));
        }
        (prefix.len() == length && prefix.content_hasher.digest() == digest).then_some(prefix)
    }

    pub fn len(&self) -> u64 {
        self.hasher.count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_ends_anywhere_in_what_is_held_and_has_its_clients_digest() {
        let of = |length, text: &str| {
            let prefix = Prefix::of(vec!["one".into(), "two".into()], length, ContentDigest::of(text.as_bytes()));
            prefix.map(|prefix| prefix.pieces.concat())
        };
        for text in ["", "on", "one", "onet", "onetwo"] {
            assert_eq!(of(text.len() as u64, text), Some(text.into()));
        }
        assert_eq!([of(7, "onetwo"), of(6, "onetwO"), of(3, "onetwo"), of(u64::MAX, "")], [None, None, None, None]);
    }
}
