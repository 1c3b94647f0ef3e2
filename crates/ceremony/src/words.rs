//! The two kinds of word that a record shows to people.

use std::fmt;
use std::str::FromStr;

use tutti_verifier::encoding::{WORD_BYTES, Word};

/// A ceremony's title or a contributor's name. Anyone can write any name, and a stranger's may be any 32 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name(pub Word);

impl FromStr for Name {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.is_empty() || text.len() > WORD_BYTES || text.contains(char::is_control) {
            return Err("give from 1 to 32 bytes of text, on one line");
        }
        let mut word = [0; WORD_BYTES];
        word[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Name(word))
    }
}

impl fmt::Display for Name {
    /// Escapes whatever could move a terminal's cursor, and so fake another line of a listing.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = String::from_utf8_lossy(&self.0);
        f.pad(&text.trim_end_matches('\0').escape_debug().to_string().replace("\\'", "'"))
    }
}

/// A keccak256 hash: a contribution's fingerprint, or the digest of a table or a strip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hash(pub Word);

impl FromStr for Hash {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let word = hex::FromHex::from_hex(text.strip_prefix("0x").unwrap_or(text));
        word.map(Hash).map_err(|_| "a fingerprint has 64 hex digits")
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}
