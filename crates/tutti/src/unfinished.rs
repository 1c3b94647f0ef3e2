//! What lets `tutti submit FILE` carry on after a kill: a note of its idempotency key, which lasts until it has answered.

use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tutti_client::{Batch, Client, Error, State, Status};
use tutti_keys::Hash;

use crate::private_folder;

const KEY_CHARS: usize = 32;

pub fn random_key() -> String {
    format!("{:0KEY_CHARS$x}", rand::random::<u128>())
}

/// It is locked while its command runs, so that a command which runs beside that one makes a batch of its own.
///
/// A run with another token may be for the same cluster, or for another. So it takes the key, but leaves the note. The
/// lines are the key, the hash of the token that made the note, and that of each other token which has had its answer.
pub struct Note {
    path: PathBuf,
    file: File,
    pub key: String,
    /// Whether an earlier run left the key.
    pub is_inherited: bool,
    /// This run's line, if another token made the note.
    guest: Option<String>,
}

impl Note {
    /// The note for sending `batch`, the contents of `file`. A file that has been written again is another batch, even with
    /// the same bytes. The note is in the user's cache, or else in the temporary folder.
    pub fn open(file: &Path, batch: &[u8], queue: &str, rewinds: bool, token: &str) -> Result<Self> {
        let submission = (file.canonicalize()?, file.metadata()?.modified()?, queue, rewinds);
        let name = Hash::of(format!("{submission:?} {}", Hash::of(batch)).as_bytes()).to_string();
        let holder = Hash::of(format!("{name} {}", token.trim()).as_bytes()).to_string();
        let cache = private_folder::cache().context("this user has no home folder");
        cache.and_then(|cache| Self::open_in(&cache.join("submit"), &name, &holder)).or_else(|_| {
            let user = rustix::process::geteuid().as_raw();
            Self::open_in(&std::env::temp_dir().join(format!("tutti-submit-{user}")), &name, &holder)
        })
    }

    fn open_in(folder: &Path, name: &str, holder: &str) -> Result<Self> {
        // The check of a private folder fails if an entry goes meanwhile, so the notes are one level down.
        let folder = private_folder::open(folder)?.join("unfinished");
        std::fs::create_dir_all(&folder)?;
        let mut number = 0;
        loop {
            let path = folder.join(format!("{name}-{number}"));
            let file = tutti_files::private::open(&path, File::options().read(true).write(true).create(true))?;
            match file.try_lock() {
                // Its command has just finished.
                Ok(()) if file.metadata()?.nlink() == 0 => {}
                Ok(()) => match Self::take(path, file, holder)? {
                    Some(note) => return Ok(note),
                    None => number += 1,
                },
                Err(TryLockError::WouldBlock) => number += 1,
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
    }

    /// There is none if `holder` has had its answer under that key. A new key outlasts a power cut.
    fn take(path: PathBuf, mut file: File, holder: &str) -> Result<Option<Self>> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let mut lines = text.lines();
        if let Some(key) = lines.next().filter(|key| key.len() == KEY_CHARS && hex::decode(key).is_ok()) {
            let guest = lines.next().is_some_and(|maker| maker != holder).then(|| holder.into());
            let is_answered = lines.any(|line| line == holder);
            return Ok((!is_answered).then(|| Note { path, file, key: key.into(), is_inherited: true, guest }));
        }
        let key = random_key();
        file.set_len(0)?;
        file.write_all_at(format!("{key}\n{holder}").as_bytes(), 0)?;
        file.sync_all()?;
        tutti_files::sync_folder(path.parent().expect("a note is in a folder"))?;
        Ok(Some(Note { path, file, key, is_inherited: false, guest: None }))
    }

    /// Call this once the user has the answer. The next run with this token then makes a new batch.
    pub fn finish(mut self) -> Result<()> {
        let folder = self.path.parent().expect("a note is in a folder");
        match &self.guest {
            Some(line) => write!(self.file, "\n{line}").and_then(|()| self.file.sync_all()),
            None => std::fs::remove_file(&self.path).and_then(|()| tutti_files::sync_folder(folder)),
        }
        .with_context(|| format!("cannot end the note {}", self.path.display()))
    }
}

/// What has become of an earlier run's batch.
pub enum Fate {
    /// It is proven or may yet be, with no rewind past it.
    Stands,
    /// It has failed, or was cancelled or rewound.
    Void,
    /// With the reason.
    Unknown(String),
}

/// The fate of a batch, as of `status`.
pub async fn fate(client: &Client, status: &Status, batch_id: u64) -> Result<Fate, Error> {
    let mut line = Line::new(status.circuit.as_ref().and_then(|circuit| circuit.state_length));
    for id in batch_id..=status.last_accepted {
        let Batch { state, cancelled, rewinds, .. } = match client.batch(id).await {
            Err(Error::Rejected { status: 410, .. }) | Ok(Batch { lost: true, .. }) => {
                return Ok(Fate::Unknown(format!("the outcome of batch {id} is gone")));
            }
            batch => batch?,
        };
        let is_void = cancelled || matches!(state, State::Failed { .. });
        if id == batch_id && is_void {
            return Ok(Fate::Void);
        }
        if id > batch_id && rewinds && !is_void {
            return Ok(Fate::Unknown(format!("batch {id} may rewind past it, and has no outcome yet")));
        }
        if let State::Published { public_inputs, .. } = state {
            line.add(&public_inputs);
        }
    }
    Ok(match line.state_length {
        _ if line.has_last_proof => Fate::Stands,
        Some(_) => Fate::Void,
        None => Fate::Unknown("the cluster does not say whether the later proofs go on from it".into()),
    })
}

/// A proof, and the later ones that go on from it.
struct Line {
    state_length: Option<u32>,
    ends: HashSet<Vec<String>>,
    has_last_proof: bool,
}

impl Line {
    fn new(state_length: Option<u32>) -> Self {
        Line { state_length, ends: HashSet::new(), has_last_proof: true }
    }

    fn add(&mut self, public_inputs: &[String]) {
        let (mut words, length) = (public_inputs.iter().cloned(), self.state_length.unwrap_or(0) as usize);
        let [start, end] = [(); 2].map(|()| Vec::from_iter(words.by_ref().take(length)));
        self.has_last_proof = self.ends.is_empty() || (self.state_length.is_some() && self.ends.contains(&start));
        if self.has_last_proof {
            self.ends.insert(end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_that_has_died_leaves_its_key() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Note::open_in(&dir.path().join("notes"), "batch", "token").unwrap();
        let (killed, beside) = (open(), open());
        assert_ne!(killed.key, beside.key);
        killed.file.unlock().unwrap();
        let again = open();
        assert!(again.is_inherited && again.key == killed.key);
        again.finish().unwrap();
        assert!(!open().is_inherited);
    }

    #[test]
    fn a_run_with_another_token_takes_a_key_once_and_leaves_it() {
        let dir = tempfile::tempdir().unwrap();
        let open = |token| Note::open_in(&dir.path().join("notes"), "batch", token).unwrap();
        let killed = open("live");
        killed.file.unlock().unwrap();
        for is_first in [true, false] {
            let other = open("staging");
            assert_eq!(other.key == killed.key, is_first);
            let lock = other.file.try_clone().unwrap();
            other.finish().unwrap();
            lock.unlock().unwrap();
        }
        assert_eq!(open("live").key, killed.key);
    }

    #[test]
    fn only_a_rewind_to_before_its_end_abandons_a_proof() {
        let stands = |state_length, proofs: &[[u8; 2]]| {
            let mut line = Line::new(state_length);
            proofs.iter().for_each(|words| line.add(&words.map(|word| word.to_string())));
            line.has_last_proof
        };
        assert!(stands(Some(1), &[[1, 2], [2, 3], [2, 4], [4, 5]]));
        assert!(!stands(Some(1), &[[1, 2], [2, 3], [1, 4], [4, 5]]));
        assert!(stands(Some(0), &[[1, 2], [7, 8]]));
        assert!(stands(None, &[[1, 2]]) && !stands(None, &[[1, 2], [2, 3]]));
    }
}
