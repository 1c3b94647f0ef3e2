//! A disk that is slow, fills up, hangs, and loses what was not synced.

use std::collections::BTreeMap;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use tutti_members::parts::{Blob, Disk};
use tutti_store::{Fault, Store};

use super::world::{Process, add, sleep_ms, world};

/// The bodies of the tests begin with this, and then have 20 digits. So a search finds each, wherever it is.
pub const BODY_MARK: &[u8] = b"body ";

#[derive(Clone, Default)]
pub struct Drive {
    pub files: BTreeMap<String, Bytes>,
    /// What each name stood for when the folder was last synced.
    unsynced_names: BTreeMap<String, Option<Bytes>>,
    /// What each file that was changed in place held when it was last synced.
    unsynced_bytes: BTreeMap<String, Bytes>,
    /// The part of the journal whose sync has failed. It can be read, but no later sync writes it.
    never_written: Option<Range<usize>>,
}

/// How a machine's disk behaves, whatever it holds.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Health {
    #[default]
    Well,
    /// It has less room than the reserve.
    Short,
    Full,
    Hung,
    /// Each read of a file fails.
    Unreadable,
    /// Only the writes of snapshots hang.
    HungOnSnapshots,
    /// The journal's next sync fails.
    FailsOneSync,
}

impl Drive {
    /// Loses all that is not synced, or any part of it.
    pub fn cut_power(&mut self) {
        let lost = [1.0, 0.5, 0.1][fastrand::usize(..3)];
        for (name, synced) in std::mem::take(&mut self.unsynced_bytes) {
            let Some(file) = self.files.get_mut(&name).filter(|file| file.len() >= synced.len()) else { continue };
            let (mut bytes, sector) = (file.to_vec(), fastrand::usize(1..64));
            for start in (0..bytes.len()).step_by(sector).filter(|_| fastrand::f64() < lost) {
                (start..file.len().min(start + sector)).for_each(|at| bytes[at] = *synced.get(at).unwrap_or(&0));
            }
            if fastrand::bool() {
                bytes.truncate(fastrand::usize(synced.len()..=bytes.len()));
            }
            *file = bytes.into();
        }
        for (name, before) in std::mem::take(&mut self.unsynced_names) {
            if fastrand::f64() < lost.max(0.5) {
                self.set(&name, before);
            }
        }
        self.unsynced_names.clear();
    }

    /// Flips a bit in, cuts short or deletes about so many of the files.
    pub fn damage(&mut self, share: f64) {
        self.unsynced_bytes.clear();
        self.files.retain(|_, bytes| {
            if bytes.is_empty() || fastrand::f64() >= share {
                return true;
            }
            let (mut damaged, at, kind) = (bytes.to_vec(), fastrand::usize(..bytes.len()), fastrand::u8(..4));
            if kind == 0 {
                damaged.truncate(at)
            } else {
                damaged[at] ^= 1 << fastrand::u8(..8)
            }
            *bytes = damaged.into();
            kind != 1
        });
    }

    /// The blobs in files of their own, at the top of the folder.
    pub fn blobs(&self) -> Vec<Blob> {
        self.files.keys().filter_map(|name| Blob::in_file(name)).collect()
    }

    pub fn journals(&self) -> impl Iterator<Item = &Bytes> {
        self.files.iter().filter(|(name, _)| *name == "journal" || name.starts_with("bodies-")).map(|(_, bytes)| bytes)
    }

    /// The marked bodies in the journals.
    pub fn bodies(&self) -> impl Iterator<Item = &[u8]> {
        self.journals().flat_map(|it| it.windows(BODY_MARK.len() + 20)).filter(|it| it.starts_with(BODY_MARK))
    }

    pub fn shelved(&self, blob: &Blob) -> Option<&Bytes> {
        self.files.get(&blob.shelved_file()).filter(|bytes| blob.matches(bytes))
    }

    pub fn has_sound(&self, blob: &Blob) -> bool {
        let has_file = |name: &String| self.files.get(name).is_some_and(|bytes| blob.matches(bytes));
        [blob.file(), blob.shelved_file()].iter().any(has_file)
            || self.journals().flat_map(|it| it.windows(blob.length())).any(|bytes| blob.matches(bytes))
    }

    /// Whether it has all that it takes itself to have on its shelf, and no damaged file there.
    pub fn has_sound_shelf(&self) -> bool {
        let root = self.files.get("shelf/whole").and_then(|whole| postcard::from_bytes(whole.get(8..)?).ok());
        let is_sound = |(name, bytes): (&String, &Bytes)| {
            name.rsplit_once('/').and_then(|(_, own)| Blob::in_file(own)).is_none_or(|blob| blob.matches(bytes))
        };
        super::oracle::shelved(self, &root.flatten()).is_some() && self.files.iter().all(is_sound)
    }

    fn change(&mut self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> Option<()> {
        let file = self.files.get_mut(name)?;
        self.unsynced_bytes.entry(name.into()).or_insert(file.clone());
        let mut bytes = file.to_vec();
        change(&mut bytes);
        *file = bytes.into();
        Some(())
    }

    fn set(&mut self, name: &str, bytes: Option<Bytes>) {
        let before = match bytes {
            Some(bytes) => self.files.insert(name.into(), bytes),
            None => self.files.remove(name),
        };
        self.never_written.take_if(|_| name == "journal");
        // If the former file comes back, it has only what was synced.
        let before = self.unsynced_bytes.remove(name).or(before);
        self.unsynced_names.entry(name.into()).or_insert(before);
    }
}

fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(folder, _)| folder)
}

impl Process {
    /// One step of the disk, which a dead process never finishes.
    async fn step<T>(self, name: &str, step: impl FnOnce(&mut Drive, Health) -> T) -> T {
        add("calls to disks", 1);
        sleep_ms(fastrand::u64(..=world(|w| w.disk_ms))).await;
        loop {
            match self.on_machine(|machine| machine.health) {
                Some(Health::HungOnSnapshots) if name.starts_with("snapshot-") => {}
                None if !self.is_suspended() => std::future::pending().await,
                Some(Health::Hung) | None => {}
                Some(health) => return self.on_machine(|machine| step(&mut machine.drive, health)).unwrap(),
            }
            sleep_ms(10).await;
        }
    }

    /// A machine's syncs take turns.
    async fn sync_with(self, name: &str, sync: impl FnOnce(&mut Drive)) {
        add("syncs", 1);
        if let Some(end) = self.on_machine(|machine| machine.take_turn_to_sync()).flatten() {
            tokio::time::sleep_until(end).await;
        }
        self.step(name, |drive, _| sync(drive)).await;
    }

    async fn sync_folder(self, folder: &str) {
        self.sync_with("", |drive| drive.unsynced_names.retain(|name, _| folder_of(name) != folder)).await;
    }
}

#[async_trait]
impl Store for Process {
    async fn create(&self, _: &str, _: Bytes) -> Result<bool, Fault> {
        unreachable!("a member only puts")
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        add("bytes written", bytes.len());
        self.sync_with(name, |_| ()).await;
        let write = |drive: &mut Drive, health| (health != Health::Full).then(|| drive.set(name, Some(bytes)));
        self.step(name, write).await.ok_or(Fault::Full)?;
        self.sync_folder(folder_of(name)).await;
        Ok(())
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.read(name, 0, u64::MAX).await
    }

    async fn list(&self, _: &str) -> Result<Vec<String>, Fault> {
        unreachable!("a listing of every file would grow with the ledger's age")
    }

    async fn delete(&self, _: &str) -> Result<(), Fault> {
        unreachable!("a member deletes several files at once")
    }
}

#[async_trait]
impl Disk for Process {
    fn files(&self) -> &dyn Store {
        self
    }

    async fn prepare(&self) -> Result<Vec<String>, Fault> {
        self.sync_folder("").await;
        let list = |drive: &mut Drive, _| Vec::from_iter(drive.files.keys().filter(|it| !it.contains('/')).cloned());
        let names = self.step("", list).await;
        add("bytes read", names.concat().len());
        Ok(names)
    }

    async fn read(&self, name: &str, offset: u64, length: u64) -> Result<Option<Bytes>, Fault> {
        let read = |drive: &mut Drive, health| (health != Health::Unreadable).then(|| drive.files.get(name).cloned());
        let file = self.step("", read).await.ok_or(Fault::Damaged)?;
        let part = file.map(|it| it.slice(it.len().min(offset as usize)..it.len().min((offset + length) as usize)));
        add("bytes read", part.as_ref().map_or(0, Bytes::len));
        Ok(part)
    }

    async fn append(&self, name: &str, at: u64, pieces: Vec<Bytes>, syncs: bool) -> Result<(), Fault> {
        let bytes = pieces.concat();
        add("bytes written", bytes.len());
        let write = |drive: &mut Drive, health| {
            let fitting = if health == Health::Full { fastrand::usize(..=bytes.len()) } else { bytes.len() };
            drive.files.get(name).filter(|file| file.len() as u64 == at).ok_or(Fault::Down("no such file".into()))?;
            drive.change(name, |file| file.extend(&bytes[..fitting]));
            if health == Health::Full { Err(Fault::Full) } else { Ok(()) }
        };
        self.step(name, write).await?;
        if syncs { Disk::sync(self, name).await } else { Ok(()) }
    }

    async fn sync(&self, name: &str) -> Result<(), Fault> {
        let fails = self.on_machine(|it| it.health == Health::FailsOneSync) == Some(true);
        let sync = |drive: &mut Drive| {
            let (synced, Some(file)) = (drive.unsynced_bytes.remove(name), drive.files.get(name)) else { return };
            drive.never_written =
                synced.filter(|_| fails).map(|it| it.len()..file.len()).or(drive.never_written.take());
            if let Some(range) = drive.never_written.clone() {
                let mut bytes = file.to_vec();
                bytes[range].fill(0);
                drive.unsynced_bytes.insert(name.into(), bytes.into());
            }
        };
        self.sync_with(name, sync).await;
        if fails {
            self.on_machine(|it| it.health = Health::Well);
            return Err(Fault::Down("the sync has failed".into()));
        }
        Ok(())
    }

    async fn erase(&self, name: &str, ranges: Vec<Range<u64>>) -> Result<(), Fault> {
        let erase = |file: &mut Vec<u8>| {
            let within = |at: u64| file.len().min(at as usize);
            for range in Vec::from_iter(ranges.iter().map(|range| within(range.start)..within(range.end))) {
                file[range].fill(0);
            }
        };
        self.step(name, |drive, _| drive.change(name, erase)).await;
        Ok(())
    }

    async fn link(&self, names: Vec<(String, String)>) -> Result<Vec<bool>, Fault> {
        let mut folders = std::collections::BTreeSet::new();
        let mut link = |drive: &mut Drive, (from, to): &(String, String)| {
            if let Some(bytes) = drive.files.get(from).cloned() {
                folders.insert(folder_of(to).to_owned());
                if !drive.files.contains_key(to) {
                    drive.set(to, Some(bytes));
                    drive.unsynced_bytes.extend(drive.unsynced_bytes.get(from).cloned().map(|it| (to.clone(), it)));
                }
            }
            drive.files.contains_key(to)
        };
        let are_there = self.step("", |drive, _| names.iter().map(|names| link(drive, names)).collect()).await;
        for folder in folders {
            self.sync_folder(&folder).await;
        }
        Ok(are_there)
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Fault> {
        self.step("", |drive, _| names.iter().for_each(|name| drive.set(name, None))).await;
        Ok(())
    }

    async fn free_bytes(&self) -> Result<u64, Fault> {
        let free = |_: &mut Drive, health| match health {
            Health::Full => 0,
            Health::Short => tutti_store::RESERVE_BYTES - 1,
            _ => 1 << 40,
        };
        Ok(self.step("", free).await)
    }
}
