//! Writes a state to its [file](super::store): all of it, or in one transaction the tiles that have changed.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::path::Path;

use rayon::prelude::*;
use redb::backends::FileBackend;
use redb::{ReadableTable, WriteTransaction};
use tutti_files::Access;

use super::State;
use super::store::{HEAD, Opened, TILES, builder, damaged, encode, guarded, head, key, open_to_write, table};
use super::tile::Raw;
use super::tiles::Tree;
use crate::FileError;
use crate::rules::Rules;
use crate::tree::Place;

/// So many tiles are encoded while the last so many are put in the database.
const TILES_AT_ONCE: usize = 1024;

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

fn io_error(error: redb::Error) -> io::Error {
    match error {
        redb::Error::Io(error) => error,
        error => io::Error::other(error.to_string()),
    }
}
