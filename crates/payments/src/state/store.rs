//! A state's file: a redb database, in which each save is one transaction that writes only the tiles that changed.
//!
//! ```text
//! table `head`    one row: "tutti/s2"   the circuit and the curve, each padded with zeros to 16 bytes   domain: u128
//!                 the root   the payments hash   the tally   BLAKE3 of all that
//! table `low`     by its root's height·2^24 + index, each lowest tile that is not empty:
//!                 its nodes   for each leaf, two elements and each account's nonce: u32 and balance: u64   CRC-32C
//! table `high`    the other tiles, likewise. They are larger, and would make their neighbours' pages split
//! ```
//!
//! A tile's elements are as they are in memory: 2^256 times their values, little-endian. Its checksum starts from its
//! name and its root's value, so that a tile of another time, as in a copy that was made during a save, is damaged too.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::BufMut;
use redb::{
    Builder, ConcurrencyMode, Database, DatabaseError, ReadOnlyDatabase, ReadOnlyTable, ReadableDatabase,
    ReadableTable, TableDefinition,
};
use rustc_hash::FxHashMap;
use tutti_circuit::batch::Reader;

use super::pages::CheckedPages;
use super::tile::{Raw, Tile, is_lowest};
use super::{State, StateKind, Tally, bookkeeping};
use crate::rules::Rules;
use crate::tree::Place;
use crate::{Checkpoint, DEPTH, FileError, Funds, Leaf};

const MAGIC: &[u8; 8] = b"tutti/s2";
pub(super) const HEAD: TableDefinition<(), &[u8]> = TableDefinition::new("head");
pub(super) const TILES: [TableDefinition<u32, &[u8]>; 2] = [TableDefinition::new("high"), TableDefinition::new("low")];
/// A tile is read once and written once, so the database's cache is for its own inner pages.
const CACHE_BYTES: usize = 16 << 20;

/// A file's tiles, as they were when it was opened, whatever is saved there later.
pub(super) struct Store {
    path: PathBuf,
    tiles: [ReadOnlyTable<u32, &'static [u8]>; 2],
    /// A copy of a tree finds here what another copy has read.
    read: Mutex<FxHashMap<Place, Arc<Tile>>>,
    failure: OnceLock<redb::Error>,
}

impl Store {
    /// The tile below a node that has this value. If that cannot be read, [`Store::check`] fails from now on.
    pub fn tile<R: Rules>(&self, root: Place, value: Raw) -> Option<Arc<Tile>> {
        let known = || self.read.lock().expect("nothing panics with this lock");
        if let Some(tile) = known().get(&root) {
            return Some(tile.clone());
        }
        let tile = Arc::new(self.fetch::<R>(root, value)?);
        known().insert(root, tile.clone());
        Some(tile)
    }

    /// [`Store::tile`], from the file.
    pub fn fetch<R: Rules>(&self, root: Place, value: Raw) -> Option<Tile> {
        let tile = guarded(|| {
            decode::<R>(root, value, self.tiles[table::<R>(root)].get(key(root))?.ok_or_else(damaged)?.value())
                .ok_or_else(damaged)
        });
        tile.map_err(|error| self.failure.set(error)).ok()
    }

    pub fn check(&self) -> Result<(), FileError> {
        self.failure.get().map_or(Ok(()), |error| Err(read_error(&self.path, error)))
    }
}

/// What a state's file says of itself, and the way to its tiles.
pub(super) struct Opened {
    path: PathBuf,
    pub kind: StateKind,
    /// What follows the kind.
    head: Vec<u8>,
    tiles: [ReadOnlyTable<u32, &'static [u8]>; 2],
}

impl Opened {
    /// It changes the file only if a crash has cut a save short.
    pub fn new(path: &Path) -> Result<Self, FileError> {
        let open = || {
            let transaction = open_to_read(&builder(), path)?.begin_read()?;
            let head = transaction.open_table(HEAD)?.get_owned(())?.ok_or_else(damaged)?;
            let (kind, head) = split_head(head.value()).ok_or_else(damaged)?;
            let tiles = [transaction.open_table(TILES[0])?, transaction.open_table(TILES[1])?];
            Ok(Opened { path: path.into(), kind, head: head.to_vec(), tiles })
        };
        guarded(open).map_err(|error| read_error(path, &error))
    }

    /// Its kind must be `R`'s.
    pub fn into_state<R: Rules>(self) -> Result<State<R>, FileError> {
        let Opened { path, head, tiles, .. } = self;
        let mut head = Reader::new(&head);
        let mut fields = || {
            let domain = u128::from_be_bytes(*head.array().ok()?);
            Some((domain, head.scalar().ok()?, head.scalar().ok()?, Tally::read(&mut head)?))
        };
        let (domain, root, payments_hash, tally) = fields().ok_or_else(|| FileError::Damaged(path.clone()))?;
        let store = Store { path, tiles, read: Mutex::default(), failure: OnceLock::new() };
        Ok(State::stored(domain, tally, Checkpoint { root, payments_hash }, store))
    }
}

/// Checks every page that the database uses, by redb's own checksums.
///
/// redb checks them only while it keeps every writer out, so a save that comes meanwhile fails.
pub(super) fn check_pages(path: &Path) -> Result<(), FileError> {
    let mut reader = builder();
    reader.set_concurrency_mode(ConcurrencyMode::ExclusiveWriter).set_check_integrity_on_open(true);
    guarded(|| Ok(open_to_read(&reader, path)?.close()?)).map_err(|error| read_error(path, &error))
}

/// Fails if [`update`](super::write::update) would refuse the file for damage to the database's own pages.
pub(super) fn check_bookkeeping(path: &Path) -> Result<(), FileError> {
    guarded(|| Ok(bookkeeping::check(path)?)).map_err(|error| read_error(path, &error))
}

fn open_to_read(reader: &Builder, path: &Path) -> Result<ReadOnlyDatabase, DatabaseError> {
    let open = || reader.open_read_only_with_backend(CheckedPages::new(File::open(path)?));
    match open() {
        Err(DatabaseError::RepairAborted) => {
            open_to_write(path)?.close()?;
            open()
        }
        database => database,
    }
}

pub(super) fn open_to_write(path: &Path) -> Result<Database, DatabaseError> {
    bookkeeping::check(path)?;
    builder().create_with_backend(CheckedPages::new(File::options().read(true).write(true).open(path)?))
}

/// Readers never wait for a save, and a save never waits for them. Opening the file after a crash reads no tile.
pub(super) fn builder() -> Builder {
    let mut builder = Builder::new();
    builder.set_concurrency_mode(ConcurrencyMode::MultiWriter).set_cache_size(CACHE_BYTES);
    builder
}

pub(super) fn head<R: Rules>(state: &State<R>) -> Vec<u8> {
    let mut head = [&MAGIC[..], &StateKind::of::<R>().to_bytes()].concat();
    head.put_u128(state.domain);
    head.put_slice(state.checkpoint_words().as_flattened());
    state.tally.put(&mut head);
    head.extend(*blake3::hash(&head).as_bytes());
    head
}

fn split_head(head: &[u8]) -> Option<(StateKind, &[u8])> {
    let (head, digest) = head.split_last_chunk()?;
    let (kind, rest) = head.strip_prefix(MAGIC).filter(|_| blake3::hash(head) == *digest)?.split_first_chunk()?;
    Some((StateKind::from_bytes(kind)?, rest))
}

pub(super) fn table<R: Rules>((height, _): Place) -> usize {
    is_lowest::<R>(height).into()
}

pub(super) fn key((height, index): Place) -> u32 {
    (height as u32) << DEPTH | index
}

pub(super) fn encode<R: Rules>(root: Place, value: Raw, tile: &Tile) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_of_val(&*tile.nodes) + size_of_val(&*tile.leaves) + size_of::<u32>());
    tile.nodes.iter().for_each(|&node| bytes.extend(node.to_bytes()));
    for Leaf { keys, funds } in &tile.leaves {
        bytes.put_slice(keys.map(Raw::to_bytes).as_flattened());
        funds[..1 << R::LEAF_HEIGHT].iter().for_each(|funds| funds.put(&mut bytes));
    }
    bytes.put_u32(checksum(root, value, &bytes));
    bytes
}

fn decode<R: Rules>(root: Place, value: Raw, bytes: &[u8]) -> Option<Tile> {
    let (bytes, _) =
        bytes.split_last_chunk().filter(|&(bytes, &sum)| checksum(root, value, bytes).to_be_bytes() == sum)?;
    let element = |reader: &mut Reader| Raw::from_bytes::<R::Field>(reader.array().ok()?);
    let leaf = |reader: &mut Reader, _| {
        let mut leaf = Leaf { keys: [element(reader)?, element(reader)?], ..Leaf::default() };
        for funds in &mut leaf.funds[..1 << R::LEAF_HEIGHT] {
            *funds = Funds::read(reader)?;
        }
        Some(leaf)
    };
    Tile::new::<R, _>(root, &mut Reader::new(bytes), |reader, _| element(reader), leaf)
}

fn checksum(root: Place, value: Raw, bytes: &[u8]) -> u32 {
    [&value.to_bytes(), bytes].into_iter().fold(key(root), crc32c::crc32c_append)
}

/// A damaged page can make redb panic.
pub(super) fn guarded<T>(work: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, redb::Error> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(damaged()))
}

pub(super) fn damaged() -> redb::Error {
    redb::Error::Corrupted("the state is damaged".into())
}

fn read_error(path: &Path, error: &redb::Error) -> FileError {
    match error {
        redb::Error::Io(error) if !matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
            FileError::Read { path: path.into(), error: io::Error::new(error.kind(), error.to_string()) }
        }
        redb::Error::DatabaseAlreadyOpen => FileError::InUse(path.into()),
        _ => FileError::Damaged(path.into()),
    }
}
