//! The file of a `payments` state as earlier versions wrote it. The first save replaces it by a [store](super::store).
//!
//! ```text
//! "tutti/s1"   the curve's name, padded with zeros to 16 bytes   chain id: u64   accounts: u32   the payments hash
//! (key's x   key's y   nonce: u32   balance: u64)*   the tree's nodes in use, from the leaves up   BLAKE3 of all that
//! ```

use std::fs::File;
use std::io::Read;
use std::path::Path;

use tutti_circuit::batch::{Reader, WORD_BYTES, from_word};

use super::tiles::Tree;
use super::{NAME_BYTES, State, StateKind, Tally, padded};
use crate::rules::Rules;
use crate::{DEPTH, FileError, Funds, KIND, Leaf};

const MAGIC: &[u8; 8] = b"tutti/s1";
const START_BYTES: usize = MAGIC.len() + NAME_BYTES;
const ACCOUNT_BYTES: usize = 2 * WORD_BYTES + 12;

/// The kind of the state at `path`, if its file is of this format.
pub(super) fn kind(path: &Path) -> Result<Option<StateKind>, FileError> {
    let mut start = Vec::new();
    let read = File::open(path).and_then(|file| file.take(START_BYTES as u64).read_to_end(&mut start));
    read.map_err(|error| FileError::Read { path: path.into(), error })?;
    Ok(start
        .strip_prefix(MAGIC)
        .and_then(|curve| StateKind::from_bytes(&[&padded(KIND), curve].concat().try_into().ok()?)))
}

/// `None` if the bytes are damaged. Their [`kind`] must be `R`'s.
pub(super) fn decode<R: Rules>(bytes: &[u8]) -> Option<State<R>> {
    let (bytes, digest) = bytes.split_last_chunk()?;
    let mut reader = Reader::new(bytes.get(START_BYTES..).filter(|_| blake3::hash(bytes) == *digest)?);
    let (chain_id, count, payments_hash) = (reader.u64().ok()?, reader.u32().ok()?, reader.scalar().ok()?);
    let accounts: &[[u8; ACCOUNT_BYTES]] = reader.bytes(count as usize * ACCOUNT_BYTES).ok()?.as_chunks().0;
    let level =
        |height: usize| Some(reader.bytes(accounts.len().div_ceil(1usize << height) * WORD_BYTES).ok()?.as_chunks().0);
    let levels: Vec<_> = (0..=DEPTH).map(level).collect::<Option<_>>()?;
    if !reader.rest().is_empty() || count > 1 << DEPTH {
        return None;
    }
    let node =
        |(height, index): (usize, u32)| levels[height].get(index as usize).map_or(Some(R::empty(height)), from_word);
    let leaf = |index: u32| {
        let Some(account) = accounts.get(index as usize) else { return Some(Leaf::default()) };
        let mut account = Reader::new(account);
        let keys = [account.scalar().ok()?, account.scalar().ok()?];
        Some(Leaf { keys, funds: [Funds::read(&mut account)?, Funds::default()] })
    };
    let tally = Tally { accounts: count, ..Tally::default() };
    Some(State::new(chain_id.into(), tally, Tree::of_nodes(node, leaf)?, payments_hash))
}
