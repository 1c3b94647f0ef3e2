//! The tokens by which workers join, and the coordinators' list of them.
//!
//! The list is `coordinator/join-tokens`. Each line has a token's BLAKE3 hash and a note, so reading the list lets nobody
//! in. The last line is `end`: a list that was half copied would otherwise shut a fleet out.

use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use super::error::Error;
use super::files::{read, write_private};

const LIST: &str = "coordinator/join-tokens";
const LAST_LINE: &str = "end";
/// Tells a join token from an API token, for people and for scanners of secrets.
const TOKEN_PREFIX: &str = "tutti-join-";
const TOKEN_BYTES: usize = 32;
const ID_PREFIX: &str = "join-token-";
const ID_BYTES: usize = 6;

/// The secret that lets a machine become a worker. Its `Debug` shows only its id.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinToken([u8; TOKEN_BYTES]);

impl JoinToken {
    /// The token that `text` spells, if it spells one.
    pub fn parse(text: &[u8]) -> Option<Self> {
        hex::FromHex::from_hex(text.strip_prefix(TOKEN_PREFIX.as_bytes())?).ok().map(JoinToken)
    }

    /// Whether `text` has half a token or more in it, as after a careless paste. Such a text must be shown to nobody.
    pub fn is_in(text: &str) -> bool {
        let has_digits = |rest: &str| rest.bytes().take_while(u8::is_ascii_hexdigit).count() >= TOKEN_BYTES;
        text.to_ascii_lowercase().split(TOKEN_PREFIX).skip(1).any(has_digits)
    }

    /// Reads a file that holds one token. No error quotes the file, since a damaged token is still a secret.
    pub fn read(file: &Path) -> Result<Self, Error> {
        if Self::is_in(&file.to_string_lossy()) {
            return Err(Error::Refused("give the name of a file that holds the join token, not the token".into()));
        }
        let unusable = |why: &str| Error::Refused(format!("cannot use the join token in {}: {why}", file.display()));
        let text = tutti_files::text::read(file).map_err(|error| unusable(&error.to_string()))?;
        match text.trim() {
            "" => Err(unusable("the file is empty")),
            text => Self::parse(text.as_bytes()).ok_or_else(|| {
                unusable(&format!(
                    "the file must hold only what `tutti credentials add-join-token` printed, which is `{TOKEN_PREFIX}` \
                     and {} hex digits",
                    2 * TOKEN_BYTES
                ))
            }),
        }
    }

    /// The secret, as a token's file holds it.
    pub fn reveal(&self) -> String {
        format!("{TOKEN_PREFIX}{}", hex::encode(self.0))
    }

    /// The name by which the token is listed and withdrawn. The id is no secret.
    pub fn id(&self) -> String {
        id_of(&self.hash())
    }

    /// Whether `name` is spelled exactly as an id is.
    pub fn is_id(name: &str) -> bool {
        let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
        name.strip_prefix(ID_PREFIX).is_some_and(|digits| digits.len() == 2 * ID_BYTES && digits.bytes().all(is_digit))
    }

    /// Whether `name` is an id, or a mistyped one. Ids are revoked as workers' names are, so no worker has such a name.
    pub fn resembles_id(name: &str) -> bool {
        let name = name.trim().to_ascii_lowercase();
        name.strip_prefix(ID_PREFIX).is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
    }

    fn hash(&self) -> blake3::Hash {
        blake3::hash(&self.0)
    }
}

impl fmt::Debug for JoinToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.id())
    }
}

/// Every join token that a coordinator accepts, unless the ledger has revoked it: its hash, and its note.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JoinTokens(Vec<(blake3::Hash, String)>);

impl JoinTokens {
    /// Reads the list from the credentials in `dir`. Credentials that have never had a join token have no such file.
    pub fn load(dir: &Path) -> Result<Self, Error> {
        Self::default().reload(dir)
    }

    /// Reads the list again. Once it has held a token, a file that is missing is an error: it may be being replaced.
    pub(crate) fn reload(&self, dir: &Path) -> Result<Self, Error> {
        let path = dir.join(LIST);
        if self.0.is_empty() && matches!(path.try_exists(), Ok(false)) {
            return Ok(Self::default());
        }
        let parse = |text: &str| {
            let mut lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
            match lines.next_back() {
                Some(LAST_LINE) => lines.map(parse_line).collect(),
                _ => Err(format!("it is cut short, since its last line is not `{LAST_LINE}`")),
            }
        };
        read(&path, parse).map(JoinTokens)
    }

    /// Writes the list in place of the one in `dir`.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let lines = String::from_iter(self.0.iter().map(|(hash, note)| format!("{hash} {note}\n")));
        write_private(&dir.join(LIST), &format!("{lines}{LAST_LINE}\n"))
    }

    /// Makes a token, lists it with today's date and `note`, and returns it. It cannot be recovered from the list.
    pub fn add(&mut self, note: &str) -> Result<JoinToken, Error> {
        if note.contains(char::is_control) {
            return Err(Error::Refused("a token's note must be one line of printable text".into()));
        }
        let token = JoinToken(rand::random());
        let dated = format!("{} {note}", OffsetDateTime::now_utc().date());
        self.0.push((token.hash(), dated.trim_end().into()));
        Ok(token)
    }

    /// Takes a token off the list.
    pub fn remove(&mut self, id: &str) -> Result<(), Error> {
        if !self.has_id(id) {
            return Err(Error::Refused("no join token has that id; `tutti credentials show` lists them".into()));
        }
        self.0.retain(|(hash, _)| id_of(hash) != id);
        Ok(())
    }

    /// Each token's id and note.
    pub fn notes(&self) -> impl Iterator<Item = (String, &str)> {
        self.0.iter().map(|(hash, note)| (id_of(hash), note.as_str()))
    }

    pub(crate) fn has_id(&self, id: &str) -> bool {
        self.notes().any(|(listed, _)| listed == id)
    }

    pub(crate) fn contains(&self, token: &JoinToken) -> bool {
        let hash = token.hash(); // Hashes compare in constant time.
        self.0.iter().any(|(listed, _)| *listed == hash)
    }
}

fn id_of(hash: &blake3::Hash) -> String {
    format!("{ID_PREFIX}{}", hex::encode(&hash.as_bytes()[..ID_BYTES]))
}

fn parse_line(line: &str) -> Result<(blake3::Hash, String), String> {
    let (hash, note) = line.split_once(' ').unwrap_or((line, ""));
    Ok((hash.parse().map_err(|_| "each line must start with a hash of 64 hex digits")?, note.into()))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_token_file_reads_however_it_was_saved_or_says_why_not() {
        let dir = tempfile::tempdir().unwrap();
        let token = JoinTokens::default().add("").unwrap().reveal();
        let read = |bytes: &[u8]| {
            fs::write(dir.path().join("token"), bytes).unwrap();
            JoinToken::read(&dir.path().join("token"))
        };
        for (before, after) in [("", ""), ("", "\n"), ("", "\r\n"), ("\u{feff}", "\r\n"), (" \n", " \n\n")] {
            assert_eq!(read(format!("{before}{token}{after}").as_bytes()).unwrap().reveal(), token);
        }
        let wide = Vec::from_iter(format!("\u{feff}{token}").encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(read(&wide).unwrap().reveal(), token);
        for (result, cause) in [
            (read(&wide[2..]), "UTF-8"),
            (read(b"\n"), "empty"),
            (read(&token.as_bytes()[..70]), "64 hex digits"),
            (read(format!("{token}\n{token}\n").as_bytes()), "must hold only"),
            (JoinToken::read(Path::new(&token)), "not the token"),
            (JoinToken::read(Path::new(&format!("\"{token}\""))), "not the token"),
        ] {
            let error = result.unwrap_err().to_string();
            assert!(error.contains(cause) && !error.contains(&token[20..40]), "{error}");
        }
    }

    #[test]
    fn a_list_that_is_cut_short_or_missing_is_never_taken_for_a_shorter_one() {
        let dir = tempfile::tempdir().unwrap();
        let mut list = JoinTokens::load(dir.path()).unwrap();
        for note in ["the far end", ""] {
            list.add(note).unwrap();
        }
        assert!(list.reload(dir.path()).is_err());
        list.save(dir.path()).unwrap();
        assert_eq!(JoinTokens::load(dir.path()).unwrap(), list);
        let whole = fs::read(dir.path().join(LIST)).unwrap();
        for length in 0..whole.len() - 1 {
            fs::write(dir.path().join(LIST), &whole[..length]).unwrap();
            assert!(JoinTokens::load(dir.path()).is_err(), "{length}");
        }
    }
}
