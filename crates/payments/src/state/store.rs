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
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::BufMut;
use rayon::prelude::*;
use redb::backends::FileBackend;
use redb::{
    Builder, ConcurrencyMode, Database, DatabaseError, ReadOnlyDatabase, ReadOnlyTable, ReadableDatabase,
    ReadableTable, TableDefinition, WriteTransaction,
};
use rustc_hash::FxHashMap;
use tutti_circuit::batch::Reader;
use tutti_files::Access;

use super::pages::CheckedPages;
use super::tiles::{Raw, Tile, Tree, is_lowest};
use super::{State, StateKind, Tally, bookkeeping};
use crate::rules::{Leaf, Rules};
use crate::tree::Place;
use crate::{DEPTH, FileError, Funds};

const MAGIC: &[u8; 8] = b"tutti/s2";
const HEAD: TableDefinition<(), &[u8]> = TableDefinition::new("head");
const TILES: [TableDefinition<u32, &[u8]>; 2] = [TableDefinition::new("high"), TableDefinition::new("low")];
/// A tile is read once and written once, so the database's cache is for its own inner pages.
const CACHE_BYTES: usize = 16 << 20;
/// So many tiles are encoded while the last so many are put in the database.
const TILES_AT_ONCE: usize = 1024;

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
        Ok(State::new(domain, tally, Tree::stored(root, store), payments_hash))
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

/// Fails if [`update`] would refuse the file for damage to the database's own pages.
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

fn open_to_write(path: &Path) -> Result<Database, DatabaseError> {
    bookkeeping::check(path)?;
    builder().create_with_backend(CheckedPages::new(File::options().read(true).write(true).open(path)?))
}

/// Makes a new file in the place of whatever is at `path`.
pub(super) fn create<R: Rules>(path: &Path, state: &State<R>) -> Result<(), FileError> {
    let fill = |file: &File| {
        let write = || {
            let database = builder().create_with_backend(FileBackend::new(file.try_clone()?))?;
            let transaction = database.begin_write()?;
            put(&transaction, &Tree::empty(), state)?;
            transaction.commit()?;
            Ok(database.close()?)
        };
        guarded(write).map_err(io_error)
    };
    let written = tutti_files::replace_with(path, Access::Usual, fill);
    state.check()?;
    written.map_err(|error| FileError::Write { path: path.into(), error })
}

/// Takes a file that holds a state of the same kind to `state`, from wherever it is. [`State::write_once`] has the rest.
pub(super) fn update<R: Rules>(
    path: &Path,
    state: &State<R>,
    likely: Option<&State<R>>,
    may_commit: impl FnOnce() -> bool,
) -> Result<(), FileError> {
    let write_error = |error| match error {
        redb::Error::Corrupted(_) => FileError::Damaged(path.into()),
        redb::Error::Io(error) if error.kind() == ErrorKind::InvalidData => FileError::Damaged(path.into()),
        error => FileError::Write { path: path.into(), error: io_error(error) },
    };
    let database = guarded(|| Ok(open_to_write(path)?)).map_err(write_error)?;
    // No other save can come between this and the commit.
    let transaction = guarded(|| Ok(database.begin_write()?)).map_err(write_error)?;
    let old = Opened::new(path)?.into_state::<R>()?;
    let old = likely.filter(|likely| likely.checkpoint() == old.checkpoint()).unwrap_or(&old);
    let written = guarded(|| {
        put(&transaction, &old.tree, state)?;
        if may_commit() { Ok(transaction.commit()?) } else { Ok(transaction.abort()?) }
    });
    old.check().and(state.check())?;
    written.map_err(write_error)
}

fn put<R: Rules>(transaction: &WriteTransaction, old: &Tree<R>, state: &State<R>) -> Result<(), redb::Error> {
    let tree = &state.tree;
    let mut unlike = tree.tiles_unlike(old);
    unlike.sort();
    for (number, definition) in TILES.into_iter().enumerate() {
        let roots = Vec::from_iter(unlike.iter().copied().filter(|&root| table::<R>(root) == number));
        let mut table = transaction.open_table(definition)?;
        let last = table.last()?.map(|(key, _)| key.value());
        let (among, beyond) = roots.split_at(roots.partition_point(|&root| Some(key(root)) <= last));
        for_each_encoded(tree, among, |key, bytes| match bytes {
            Some(bytes) => table.insert(key, bytes).map(drop),
            None => table.remove(key).map(drop),
        })?;
        // A cursor fills its pages, and is several times quicker.
        let mut end = table.upper_bound_mut(Bound::<u32>::Unbounded)?;
        for_each_encoded(tree, beyond, |key, bytes| bytes.map_or(Ok(()), |bytes| end.insert_before(key, bytes)))?;
        end.close()?;
    }
    transaction.open_table(HEAD)?.insert((), &head(state)[..])?;
    old.check().and(tree.check()).map_err(|_| damaged())
}

/// Gives `put` each tile's key, and its bytes unless it is empty. Other threads encode the tiles that come next.
fn for_each_encoded<R: Rules, E>(
    tree: &Tree<R>,
    roots: &[Place],
    mut put: impl FnMut(u32, Option<&[u8]>) -> Result<(), E>,
) -> Result<(), E> {
    let encode = |&root: &Place| {
        let value = tree.node(root);
        (key(root), (value != R::empty(root.0)).then(|| encode::<R>(root, Raw::of(value), tree.tile(root))))
    };
    let mut encoded: Vec<(_, Option<Vec<_>>)> = Vec::new();
    for roots in roots.chunks(TILES_AT_ONCE).chain([&[][..]]) {
        let mut next = Vec::new();
        rayon::in_place_scope(|scope| {
            scope.spawn(|_| roots.par_iter().map(encode).collect_into_vec(&mut next));
            encoded.iter().try_for_each(|(key, bytes)| put(*key, bytes.as_deref()))
        })?;
        encoded = next;
    }
    Ok(())
}

/// Readers never wait for a save, and a save never waits for them. Opening the file after a crash reads no tile.
fn builder() -> Builder {
    let mut builder = Builder::new();
    builder.set_concurrency_mode(ConcurrencyMode::MultiWriter).set_cache_size(CACHE_BYTES);
    builder
}

fn head<R: Rules>(state: &State<R>) -> Vec<u8> {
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

fn table<R: Rules>((height, _): Place) -> usize {
    is_lowest::<R>(height).into()
}

fn key((height, index): Place) -> u32 {
    (height as u32) << DEPTH | index
}

fn encode<R: Rules>(root: Place, value: Raw, tile: &Tile) -> Vec<u8> {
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
fn guarded<T>(work: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, redb::Error> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(damaged()))
}

fn damaged() -> redb::Error {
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

fn io_error(error: redb::Error) -> io::Error {
    match error {
        redb::Error::Io(error) => error,
        error => io::Error::other(error.to_string()),
    }
}
