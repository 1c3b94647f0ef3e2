//! How an upload's query asks for a rewind.

use hex::FromHex;
use serde::Serialize;

/// A longer state goes by its digest, since servers and gateways bound a request's line. Many allow 4 KiB.
const SPELT_WORDS_MAX: usize = 32;
const DIGEST_PREFIX: &str = "blake3:";

/// Whether a batch may start from any state, and not only from the one where the last proof ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub enum Rewind {
    /// The batch fails in its turn unless it starts where the last proof ended.
    #[default]
    No,
    /// The batch may start anywhere, whatever that leaves behind.
    Yes,
    /// The batch may start anywhere, but is saved only if the last proof ends at the state with these words, or if the
    /// chain has no proof.
    From(Vec<[u8; 32]>),
    /// The same, for the state whose words have this BLAKE3 digest.
    FromDigest([u8; 32]),
}

impl Rewind {
    /// Reads the value of `rewind-from`.
    pub fn from_words(words: &str) -> Result<Self, &'static str> {
        match words.strip_prefix(DIGEST_PREFIX) {
            Some(digest) => FromHex::from_hex(digest).map(Rewind::FromDigest).or(Err("a digest has 64 hex digits")),
            None => parse_state(words).map(Rewind::From),
        }
    }

    /// The digest of the state at which the chain must end, if one is named.
    pub fn chain_end(&self) -> Option<[u8; 32]> {
        match self {
            Rewind::No | Rewind::Yes => None,
            Rewind::From(state) => Some(blake3::hash(state.as_flattened()).into()),
            Rewind::FromDigest(digest) => Some(*digest),
        }
    }

    /// The query that asks for this.
    pub fn to_query(&self) -> String {
        match (self, self.chain_end()) {
            (Rewind::From(state), _) if state.len() <= SPELT_WORDS_MAX => format!("rewind-from={}", spell_state(state)),
            (_, Some(digest)) => format!("rewind-from={DIGEST_PREFIX}{}", hex::encode(digest)),
            (_, None) => format!("rewind={}", *self == Rewind::Yes),
        }
    }
}

impl From<bool> for Rewind {
    fn from(rewinds: bool) -> Self {
        if rewinds { Rewind::Yes } else { Rewind::No }
    }
}

/// A state's words as a receipt spells them, with commas between.
pub fn spell_state(state: &[[u8; 32]]) -> String {
    Vec::from_iter(state.iter().map(|word| format!("0x{}", hex::encode(word)))).join(",")
}

/// The inverse of [`spell_state`].
pub fn parse_state(words: &str) -> Result<Vec<[u8; 32]>, &'static str> {
    let word = |text: &str| <[u8; 32]>::from_hex(text.strip_prefix("0x")?).ok();
    let state: Option<_> = words.split(',').map(word).collect();
    state.ok_or("name a state by its words as a receipt spells them, each 0x and 64 hex digits, with commas between")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_of_any_length_is_named_in_a_short_query() {
        for words in [1, SPELT_WORDS_MAX, SPELT_WORDS_MAX + 1, 1499] {
            let rewind = Rewind::From(vec![[7; 32]; words]);
            let query = rewind.to_query();
            let read = Rewind::from_words(query.strip_prefix("rewind-from=").unwrap()).unwrap();
            assert!(query.len() < 4000 && read.chain_end() == rewind.chain_end() && read.to_query() == query);
        }
    }
}
