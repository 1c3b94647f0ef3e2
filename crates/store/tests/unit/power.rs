//! Cuts the power at every sync of a real folder, and fails each sync in turn.
//!
//! Each sync records what it has made durable: a file's bytes, or a folder's names. What a cut leaves is built from those
//! records, and from any part of what has changed since.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::Folder;
use super::label::LABEL;
use crate::{Store, envelope};

type Inode = u64;
/// Each folder's names.
type Names = BTreeMap<Inode, BTreeMap<String, Inode>>;
type Objects = BTreeMap<String, Bytes>;

static DISKS: Mutex<Vec<(PathBuf, Arc<Mutex<Disk>>)>> = Mutex::new(Vec::new());

#[derive(Clone, Default)]
struct Files {
    names: Names,
    bytes: BTreeMap<Inode, Vec<u8>>,
}

/// One moment: what is durable, what the kernel shows, and which writes have been answered.
struct Moment {
    durable: Files,
    shown: Files,
    answered: Objects,
}

#[derive(Default)]
struct Disk {
    root: PathBuf,
    durable: Files,
    /// Every file stays open, so that no other gets its inode.
    open: BTreeMap<Inode, File>,
    /// As in Linux, the bytes of a failed sync are never written, though the next sync passes.
    spoiled: BTreeSet<Inode>,
    syncs: usize,
    failing_sync: Option<usize>,
    answered: Objects,
    moments: Option<Vec<Moment>>,
}

pub fn on_sync(file: &File) -> io::Result<()> {
    let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    let Some((_, disk)) = DISKS.lock().iter().find(|(root, _)| path.starts_with(root)).cloned() else { return Ok(()) };
    let (mut disk, inode) = (disk.lock(), file.metadata()?.ino());
    let shown = disk.record();
    disk.syncs += 1;
    if disk.failing_sync == Some(disk.syncs) {
        disk.spoiled.insert(inode);
        return Err(io::Error::other("this sync fails"));
    }
    let is_spoiled = disk.spoiled.contains(&inode);
    disk.durable.names.extend(shown.names.get(&inode).map(|names| (inode, names.clone())));
    disk.durable.bytes.extend(shown.bytes.get(&inode).filter(|_| !is_spoiled).map(|bytes| (inode, bytes.clone())));
    Ok(())
}

impl Disk {
    fn record(&mut self) -> Files {
        let mut shown = Files::default();
        self.read(&self.root.clone(), &mut shown);
        let moment = Moment { durable: self.durable.clone(), shown: shown.clone(), answered: self.answered.clone() };
        self.moments.iter_mut().zip([moment]).for_each(|(moments, moment)| moments.push(moment));
        shown
    }

    fn read(&mut self, path: &Path, into: &mut Files) -> Option<Inode> {
        let file = File::open(path).ok()?;
        let found = file.metadata().unwrap();
        self.open.insert(found.ino(), file);
        if found.is_dir() {
            let entries = fs::read_dir(path).ok()?.flatten();
            let names =
                entries.filter_map(|it| Some((it.file_name().into_string().ok()?, self.read(&it.path(), into)?)));
            let names = names.collect();
            into.names.insert(found.ino(), names);
            self.durable.names.entry(found.ino()).or_default();
        } else {
            into.bytes.insert(found.ino(), fs::read(path).ok()?);
        }
        Some(found.ino())
    }
}

impl Moment {
    /// Writes out what a cut leaves. Without dice, that is only what was synced.
    fn cut(&self, root: Inode, mut dice: Option<StdRng>) -> TempDir {
        let mut left = self.durable.clone();
        if let Some(dice) = &mut dice {
            let inodes = BTreeSet::from_iter(
                [&left, &self.shown].into_iter().flat_map(|it| it.names.values()).flat_map(|it| it.values().copied()),
            );
            inodes.into_iter().filter(|_| dice.random()).for_each(|inode| self.keep_names(inode, &mut left.names));
            for (inode, bytes) in
                self.shown.bytes.iter().filter(|(inode, it)| self.durable.bytes.get(inode) != Some(it))
            {
                let (mut bytes, at) = (bytes.clone(), dice.random_range(0..=bytes.len()));
                match dice.random_range(0..4) {
                    0 => continue,
                    1 => bytes.truncate(at),
                    2 => bytes[at / 2..at].fill(0),
                    _ => {}
                }
                left.bytes.insert(*inode, bytes);
            }
        }
        let dir = scratch();
        left.write_out(root, dir.path());
        dir
    }

    /// Gives a file the names that it has now, and so its folders too. A rename is kept whole, or not at all.
    fn keep_names(&self, inode: Inode, left: &mut Names) {
        left.values_mut().for_each(|names| names.retain(|_, it| *it != inode));
        for (&folder, names) in &self.shown.names {
            for (name, _) in names.iter().filter(|(_, it)| **it == inode) {
                left.entry(folder).or_default().insert(name.clone(), inode);
                self.keep_names(folder, left);
            }
        }
        // A file is replaced in one step.
        for (folder, names) in &self.durable.names {
            for (name, _) in names.iter().filter(|(_, it)| **it == inode) {
                let successor = self.shown.names.get(folder).and_then(|names| names.get(name));
                left.entry(*folder).or_default().extend(successor.map(|&it| (name.clone(), it)));
            }
        }
    }
}

impl Files {
    fn write_out(&self, inode: Inode, path: &Path) {
        let Some(names) = self.names.get(&inode) else {
            return fs::write(path, self.bytes.get(&inode).map_or(&[][..], |bytes| bytes)).unwrap();
        };
        fs::create_dir_all(path).unwrap();
        names.iter().for_each(|(name, &inode)| self.write_out(inode, &path.join(name)));
    }
}

fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

struct Rig {
    dir: TempDir,
    disk: Arc<Mutex<Disk>>,
    is_mirror: bool,
    folder: Folder,
}

impl Drop for Rig {
    fn drop(&mut self) {
        DISKS.lock().retain(|(root, _)| root != self.dir.path());
    }
}

fn open(root: &Path, is_mirror: bool) -> Folder {
    if is_mirror { Folder::of_mirror(root) } else { Folder::new(root) }
}

/// Every object holds its own name, so that any reader can tell whether it is whole.
fn object(name: &str) -> Bytes {
    envelope::wrap(name.repeat(9).as_bytes())
}

fn slot(number: usize) -> String {
    format!("chain/log/0/{number:04}")
}

fn parts(upload: usize, chunks: usize) -> Vec<String> {
    let folder = format!("chain/bodies/1-{upload}/");
    (0..chunks).map(|chunk| format!("{folder}{chunk:04}")).chain([format!("{folder}seal")]).collect()
}

impl Rig {
    fn new(is_mirror: bool) -> Rig {
        let dir = scratch();
        let disk = Arc::new(Mutex::new(Disk { root: dir.path().into(), ..Disk::default() }));
        DISKS.lock().push((dir.path().into(), disk.clone()));
        Rig { folder: open(dir.path(), is_mirror), dir, disk, is_mirror }
    }

    fn answer(&self, names: &[String]) {
        let mut disk = self.disk.lock();
        disk.answered.extend(names.iter().map(|name| (name.clone(), object(name))));
        disk.record();
    }

    /// Like the ledger, it repeats a write that fails.
    async fn create(&self, name: &str) {
        while self.folder.create(name, object(name)).await.is_err() {}
        self.answer(&[name.into()]);
    }

    async fn stage(&self, parts: &[String]) {
        for name in &parts[..parts.len() - 2] {
            while self.folder.stage(name, object(name)).await.is_err() {}
        }
    }

    async fn commit(&self, parts: &[String]) {
        let (staged, last) = parts.split_at(parts.len() - 2);
        let (folder, last) =
            (last[1].trim_end_matches("seal"), Vec::from_iter(last.iter().map(|it| (it.clone(), object(it)))));
        let lacking = loop {
            if let Ok(committed) = self.folder.commit(folder, staged.into(), last.clone()).await {
                break committed.lacking;
            }
        };
        self.answer(&Vec::from_iter(parts.iter().filter(|name| !lacking.contains(name)).cloned()));
        for name in lacking {
            self.create(&name).await;
        }
    }

    async fn delete(&self, names: &[String]) {
        self.disk.lock().answered.retain(|name, _| !names.contains(name));
        while self.folder.delete_all(names.into()).await.is_err() {}
    }

    /// Batches of both sizes, of which some wait and some are deleted, a body that the ledger completes, and a restart.
    async fn serve(&mut self, batches: usize) {
        self.create(LABEL).await;
        for batch in 0..batches {
            let parts = parts(batch, 1 + batch % 3);
            self.stage(&parts).await;
            if batch == 4 {
                self.folder = open(self.dir.path(), self.is_mirror);
            }
            if batch == 2 {
                let shown = self.folder.list("chain/bodies/1-2/").await.unwrap();
                self.create(&parts[3]).await;
                self.answer(&Vec::from_iter(shown.into_iter().filter(|_| self.disk.lock().failing_sync.is_none())));
            }
            self.commit(&parts).await;
            self.create(&slot(batch)).await;
            if batch > 2 && batch % 4 != 1 {
                self.delete(&parts).await;
            }
        }
    }

    /// A reader finds every answered write, and nothing torn. So does one that follows a new writer.
    async fn check(&self, moment: &Moment, dice: Option<StdRng>) {
        let dir = moment.cut(self.dir.path().metadata().unwrap().ino(), dice);
        for writer in [None, Some(self.is_mirror)] {
            if let Some(is_mirror) = writer {
                open(dir.path(), is_mirror).put("chain/eras/0", object("chain/eras/0")).await.unwrap();
            }
            let reader = Folder::new(dir.path());
            let mut listed = reader.list("").await.unwrap();
            listed.retain(|name| !name.ends_with("-staged"));
            assert!(
                moment.answered.keys().all(|name| listed.contains(name)),
                "{:?} {listed:?}",
                moment.answered.keys()
            );
            for name in listed {
                assert_eq!(reader.get(&name).await, Ok(Some(object(&name))), "{name}");
            }
        }
    }

    fn syncs_of(&self, work: impl Future<Output = ()>) -> impl Future<Output = usize> {
        let before = self.disk.lock().syncs;
        work.map(move |()| self.disk.lock().syncs - before)
    }
}

#[tokio::test]
async fn a_power_cut_at_any_sync_keeps_every_answered_write_and_tears_none() {
    // The mirror's run outlasts a lot of spares.
    for (is_mirror, batches) in [(false, 6), (true, 17)] {
        let mut rig = Rig::new(is_mirror);
        rig.disk.lock().moments = Some(Vec::new());
        rig.serve(batches).await;
        let moments = rig.disk.lock().moments.take().unwrap();
        for (number, moment) in (0..).zip(&moments) {
            let dice = (0..4).map(|cut| Some(StdRng::seed_from_u64(10 * number + cut)));
            join_all(dice.chain([None]).map(|dice| rig.check(moment, dice))).await;
        }
    }
}

#[tokio::test]
async fn a_failed_sync_is_never_repeated_into_a_success() {
    for is_mirror in [false, true] {
        for failing in 1.. {
            let mut rig = Rig::new(is_mirror);
            rig.disk.lock().failing_sync = Some(failing);
            rig.serve(6).await;
            rig.disk.lock().moments = Some(Vec::new());
            rig.answer(&[]);
            let moment = rig.disk.lock().moments.take().unwrap().remove(0);
            rig.check(&moment, None).await;
            if rig.disk.lock().syncs < failing {
                break;
            }
        }
    }
}

#[tokio::test]
async fn a_copied_file_whose_sync_fails_is_written_again() {
    let rig = Rig::new(false);
    fs::create_dir_all(rig.dir.path().join("chain/log/0")).unwrap();
    fs::write(rig.dir.path().join(slot(0)), object(&slot(0))).unwrap();
    rig.disk.lock().failing_sync = Some(1);
    rig.disk.lock().moments = Some(Vec::new());
    rig.create(&slot(1)).await;
    rig.answer(&[slot(0)]);
    let moment = rig.disk.lock().moments.take().unwrap().pop().unwrap();
    rig.check(&moment, None).await;
}

#[tokio::test]
async fn a_mirror_syncs_once_for_an_entry_and_once_for_a_body_of_any_size() {
    for (is_mirror, expected) in [(true, [1, 1, 1]), (false, [2, 4, 43])] {
        let mut rig = Rig::new(is_mirror);
        rig.serve(2).await;
        let body = async |parts: Vec<String>| {
            rig.stage(&parts).await;
            rig.commit(&parts).await;
        };
        let entry = rig.syncs_of(rig.create(&slot(2))).await;
        assert_eq!([entry, rig.syncs_of(body(parts(2, 1))).await, rig.syncs_of(body(parts(3, 40))).await], expected);
    }
}

#[tokio::test]
async fn a_first_write_syncs_as_few_files_beside_many_packs_as_beside_few() {
    let rig = Rig::new(false);
    let packs = rig.dir.path().join("chain/packs/0");
    fs::create_dir_all(&packs).unwrap();
    (0..300).for_each(|pack| fs::write(packs.join(pack.to_string()), "").unwrap());
    assert!(rig.syncs_of(rig.create(&slot(0))).await < 10);
}

#[tokio::test]
async fn bodies_that_are_written_at_once_share_the_sync_of_their_folders_names() {
    let (rig, bodies) = (Rig::new(false), [parts(0, 2), parts(1, 2)]);
    rig.disk.lock().moments = Some(Vec::new());
    rig.stage(&bodies[0]).await;
    rig.stage(&bodies[1]).await;
    rig.commit(&bodies[0]).await;
    assert_eq!(rig.syncs_of(rig.commit(&bodies[1])).await, 3);
    let moment = rig.disk.lock().moments.take().unwrap().pop().unwrap();
    rig.check(&moment, None).await;
}
