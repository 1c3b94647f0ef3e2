//! Every test of this program runs twice: with no archive, and with one.
//!
//! A test opens its ledgers with [`open`]. [`every_test_passes_with_an_archive_too`] runs the program again with
//! `TUTTI_TEST_ARCHIVE=1`, and [`open`] then gives each store an archive. Set that variable to run one test in that way.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use tutti_ledger::objects::MemoryObjects;
use tutti_ledger::store::{Key, MemoryStore, Store, Transaction};
use tutti_ledger::{Archive, BackupError, BatchId, Error, LastIds, Ledger, Options, Term};

use crate::common;

const VARIABLE: &str = "TUTTI_TEST_ARCHIVE";
const IN_ARCHIVE: &str = "in the archive: ";

#[test]
fn every_test_passes_with_an_archive_too() {
    if !has_archive() {
        let run = Command::new(std::env::current_exe().unwrap()).env(VARIABLE, "1").output().unwrap();
        let [out, errors] = [&run.stdout, &run.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(run.status.success(), "with {VARIABLE}=1:\n{out}{errors}");
    }
}

/// What the handles on one ledger have in common.
enum Disks {
    Store(Weak<dyn Store>),
    Folder(PathBuf),
}

// Each test has a thread of its own.
thread_local! {
    static ARCHIVES: RefCell<Vec<(Disks, Arc<MemoryObjects>)>> = RefCell::default();
    static HAS_ARCHIVE: Cell<bool> = Cell::new(std::env::var_os(VARIABLE).is_some());
}

pub fn has_archive() -> bool {
    HAS_ARCHIVE.get()
}

/// Gives the calling test no archive in either run.
pub fn no_archive_since(_reason: &str) {
    HAS_ARCHIVE.set(false);
}

/// Gives the calling test an archive in both runs.
pub fn with_archive_since(_reason: &str) {
    HAS_ARCHIVE.set(true);
}

pub fn open(store: Arc<dyn Store>, options: Options) -> Ledger {
    open_beside(store.clone(), store, options)
}

/// A handle on `store`, with the archive of `owner`. That is the store that it wraps, or that it replaces.
pub fn open_beside(owner: Arc<dyn Store>, store: Arc<dyn Store>, options: Options) -> Ledger {
    with_archive_of(Disks::Store(Arc::downgrade(&owner)), Ledger::new(store, options))
}

pub fn open_embedded(dir: &Path) -> Result<Ledger, Error> {
    open_embedded_beside(dir, dir)
}

pub fn open_embedded_beside(owner: &Path, dir: &Path) -> Result<Ledger, Error> {
    Ok(with_archive_of(Disks::Folder(owner.into()), Ledger::embedded(dir)?))
}

fn with_archive_of(disks: Disks, ledger: Ledger) -> Ledger {
    match has_archive() {
        true => ledger.with_archive(Archive::new(archive_of(disks), "ARCHIVE", lost, common::is_proof)),
        false => ledger,
    }
}

fn archive_of(disks: Disks) -> Arc<MemoryObjects> {
    ARCHIVES.with_borrow_mut(|archives| {
        let known = archives.iter().position(|(other, _)| match (other, &disks) {
            (Disks::Store(other), Disks::Store(own)) => other.ptr_eq(own),
            (Disks::Folder(other), Disks::Folder(own)) => other == own,
            _ => false,
        });
        archives.extend(known.is_none().then(|| (disks, Arc::default())));
        archives[known.unwrap_or(archives.len() - 1)].1.clone()
    })
}

fn lost(_: BatchId) -> Bytes {
    "lost".into()
}

/// How many outcomes are pruned at a time. An archive takes only whole files of them.
pub fn pruning_unit() -> u64 {
    if has_archive() { 64 } else { 1 }
}

/// The entries of `owner`, which has them in `memory`, and the files of its archive.
pub fn snapshot(owner: Arc<dyn Store>, memory: &MemoryStore) -> Vec<(Key, Bytes)> {
    let files = archive_of(Disks::Store(Arc::downgrade(&owner))).all().clone();
    let files = files.into_iter().map(|(path, file)| (format!("{IN_ARCHIVE}{path}"), file));
    memory.scan("a".into().."z".into(), usize::MAX).into_iter().chain(files).collect()
}

/// Puts both back to a [`snapshot`], or empties both. If only the store went back, the archive would simply be replayed.
pub fn put_back(owner: Arc<dyn Store>, memory: &MemoryStore, mut puts: Vec<(Key, Bytes)>) {
    let files = puts.extract_if(.., |(key, _)| key.starts_with(IN_ARCHIVE));
    let files = files.map(|(key, file)| (key[IN_ARCHIVE.len()..].to_owned(), file)).collect();
    *archive_of(Disks::Store(Arc::downgrade(&owner))).all() = files;
    memory.apply(Transaction { puts, ..Transaction::default().delete("a".into().."z".into()) });
}

/// As `tutti ledger restore` does, with `--new-archive` if the archive is empty.
pub async fn restore(ledger: &Ledger, backup: Option<&Path>, last_ids: &LastIds) -> Result<(), BackupError> {
    ledger.restore(backup, last_ids, lost).await?;
    if has_archive() && ledger.is_archive_empty().await? {
        ledger.forget_archive().await?;
    }
    Ok(())
}

/// Only a ledger that is bound has a place in an archive, so this binds one that needs it.
pub async fn bound(ledger: Ledger) -> Ledger {
    if has_archive() && ledger.identity().await.is_err() {
        ledger.bind([1; 32]).await.unwrap();
    }
    ledger
}

/// As [`common::lead`], for a ledger that may not be [`bound`].
pub async fn lead(ledger: &Ledger, name: &str, address: &str) -> Term {
    common::lead(&bound(ledger.clone()).await, name, address).await
}
