//! A disk that is slow, fills up, hangs, and loses what was not synced.

use std::collections::BTreeMap;

use async_trait::async_trait;
use bytes::Bytes;
use tutti_members::parts::{Blob, Disk};
use tutti_store::{Fault, Store};

use super::world::{Process, sleep_ms, world};

#[derive(Clone, Default)]
pub struct Drive {
    pub files: BTreeMap<String, Bytes>,
    /// What each name stood for when the folder was last synced.
    unsynced_names: BTreeMap<String, Option<Bytes>>,
    /// How many bytes at the journal's end are not synced.
    unsynced_tail: usize,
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
}

impl Drive {
    pub fn cut_power(&mut self) {
        if let Some(journal) = self.files.get_mut("journal").filter(|_| self.unsynced_tail > 0) {
            let mut bytes = journal.to_vec();
            bytes[journal.len() - fastrand::usize(..=self.unsynced_tail)..].fill(0);
            bytes.truncate(journal.len() - fastrand::usize(..=self.unsynced_tail));
            *journal = bytes.into();
        }
        self.unsynced_tail = 0;
        for (name, before) in std::mem::take(&mut self.unsynced_names) {
            if fastrand::bool() {
                self.set(&name, before);
            }
        }
        self.unsynced_names.clear();
    }

    /// Flips a bit in, cuts short or deletes about so many of the files.
    pub fn damage(&mut self, share: f64) {
        self.unsynced_tail = 0;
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

    pub fn blobs(&self) -> Vec<Blob> {
        self.files.keys().filter_map(|name| Blob::in_file(name)).collect()
    }

    pub fn has_sound(&self, blob: &Blob) -> bool {
        self.files.get(&blob.file()).is_some_and(|bytes| blob.matches(bytes))
    }

    fn set(&mut self, name: &str, bytes: Option<Bytes>) {
        let before = match bytes {
            Some(bytes) => self.files.insert(name.into(), bytes),
            None => self.files.remove(name),
        };
        self.unsynced_names.entry(name.into()).or_insert(before);
        if name == "journal" {
            self.unsynced_tail = 0;
        }
    }
}

impl Process {
    /// One step of the disk, which a dead process never finishes.
    async fn step<T>(self, name: &str, step: impl FnOnce(&mut Drive, Health) -> T) -> T {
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
}

#[async_trait]
impl Store for Process {
    async fn create(&self, _: &str, _: Bytes) -> Result<bool, Fault> {
        unreachable!("a member only puts")
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        let write = |drive: &mut Drive, health| (health != Health::Full).then(|| drive.set(name, Some(bytes)));
        self.step(name, write).await.ok_or(Fault::Full)?;
        self.prepare().await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        let read = |drive: &mut Drive, health| (health != Health::Unreadable).then(|| drive.files.get(name).cloned());
        self.step("", read).await.ok_or(Fault::Damaged)
    }

    async fn list(&self, _: &str) -> Result<Vec<String>, Fault> {
        Ok(self.step("", |drive, _| drive.files.keys().cloned().collect()).await)
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.step("", |drive, _| drive.set(name, None)).await;
        Ok(())
    }
}

#[async_trait]
impl Disk for Process {
    fn files(&self) -> &dyn Store {
        self
    }

    async fn prepare(&self) -> Result<(), Fault> {
        self.step("", |drive, _| drive.unsynced_names.clear()).await;
        Ok(())
    }

    async fn append(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        let write = |drive: &mut Drive, health| {
            let fitting = if health == Health::Full { fastrand::usize(..=bytes.len()) } else { bytes.len() };
            let file = drive.files.get_mut(name).ok_or(Fault::Down("no such file".into()))?;
            *file = [file, &bytes[..fitting]].concat().into();
            drive.unsynced_tail += fitting;
            if health == Health::Full { Err(Fault::Full) } else { Ok(()) }
        };
        self.step(name, write).await?;
        self.step(name, |drive, _| drive.unsynced_tail = 0).await;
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
