//! How an upload's query asks for a rewind.

use hex::FromHex;
use serde::Serialize;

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
}

impl Rewind {
    /// Reads the value of `rewind-from`.
    pub fn from_words(words: &str) -> Result<Self, &'static str> {
        parse_state(words).map(Rewind::From)
    }

    /// The query that asks for this.
    pub fn to_query(&self) -> String {
        match self {
            Rewind::No => "rewind=false".into(),
            Rewind::Yes => "rewind=true".into(),
            Rewind::From(state) => format!("rewind-from={}", spell_state(state)),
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
