//! What lets `tutti submit FILE` carry on after a kill: a note of its idempotency key, which lasts until it has answered.

use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tutti_client::api::KeyRole;
use tutti_client::{Batch, Client, Error, State, Status};
use tutti_keys::Hash;

use crate::private_folder;

const KEY_CHARS: usize = 32;
const NOTES: &str = "unfinished";

pub fn random_key() -> String {
    format!("{:0KEY_CHARS$x}", rand::random::<u128>())
}

/// It is locked while its command runs, so that a command which runs beside that one makes a batch of its own.
///
/// Each token has its own notes. Another token may be for the same cluster or not, so it *borrows* a killed run's key, once.
/// A note's lines are its key, and the hash of each token that has had that key.
pub struct Note {
    path: PathBuf,
    _lock: File,
    pub key: String,
    /// Whether an earlier run left the key.
    pub is_inherited: bool,
}

impl Note {
    /// The note for sending `batch`, the contents of `file`. A file that has been written again is another batch, even with
    /// the same bytes. The note is in the user's cache, or else in the temporary folder.
    ///
    /// `None` means that no earlier run has left a note, and that none can be kept. An error means that one may have been left.
    pub fn open(file: &Path, batch: &[u8], queue: &str, rewinds: bool, token: &str) -> Result<Option<Self>> {
        let path = match file.canonicalize() {
            // An open file need not have a name.
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            path => path?,
        };
        let submission = (path, file.metadata()?.modified()?, queue, rewinds);
        let name = Hash::of(format!("{submission:?} {}", Hash::of(batch)).as_bytes()).to_string();
        let holder = Hash::of(format!("{name} {token}").as_bytes()).to_string();
        let temporary = std::env::temp_dir().join(format!("tutti-submit-{}", rustix::process::geteuid().as_raw()));
        Self::open_in_either(private_folder::cache().map(|cache| cache.join("submit")), &temporary, &name, &holder)
    }

    /// The killed run may have had to use the second folder, though this run need not.
    fn open_in_either(first: Option<PathBuf>, second: &Path, name: &str, holder: &str) -> Result<Option<Self>> {
        let cannot_use = |folder: &Path| format!("cannot use the notes in {}", folder.display());
        let has_notes = |folder: &Path| has_notes(folder, name).with_context(|| cannot_use(folder));
        if has_notes(second)? {
            let note = notes_in(second).and_then(|folder| Self::inherit(&folder, name, holder));
            if let Some(note) = note.with_context(|| cannot_use(second))? {
                return Ok(Some(note));
            }
        }
        for folder in first.as_deref().into_iter().chain([second]) {
            let has_notes = has_notes(folder)?;
            match Self::open_in(folder, name, holder) {
                Ok(note) => return Ok(Some(note)),
                Err(error) if has_notes => return Err(error.context(cannot_use(folder))),
                Err(_) => {}
            }
        }
        Ok(None)
    }

    /// A killed run's note with this token, whichever runs were beside that one.
    fn inherit(folder: &Path, name: &str, holder: &str) -> Result<Option<Self>> {
        let found = find_left(folder, name, |file_name, _| file_name.contains(holder))?;
        Ok(found.map(|(path, file, text)| Note {
            path,
            _lock: file,
            key: text[..KEY_CHARS].into(),
            is_inherited: true,
        }))
    }

    fn open_in(folder: &Path, name: &str, holder: &str) -> Result<Self> {
        let folder = notes_in(folder)?;
        if let Some(note) = Self::inherit(&folder, name, holder)? {
            return Ok(note);
        }
        let mut number = 0;
        let (path, mut file) = loop {
            let path = folder.join(format!("{name}-{holder}-{number}"));
            let file = tutti_files::private::open(&path, File::options().read(true).write(true).create(true))?;
            match file.try_lock() {
                // Its command has just finished.
                Ok(()) if file.metadata()?.nlink() == 0 => {}
                Ok(()) => break (path, file),
                Err(TryLockError::WouldBlock) => number += 1,
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        };
        if let Some(text) = read_if_whole(&mut file)? {
            return Ok(Note { path, _lock: file, key: text[..KEY_CHARS].into(), is_inherited: true });
        }
        let lender = find_left(&folder, name, |file_name, text| !file_name.contains(holder) && !text.contains(holder))?;
        let text = lender.as_ref().map_or_else(random_key, |(.., text)| text.clone());
        // The key must outlast a power cut.
        file.set_len(0)?;
        file.write_all_at(format!("{text}\n{holder}").as_bytes(), 0)?;
        file.sync_all()?;
        tutti_files::sync_folder(&folder)?;
        let is_inherited = lender.is_some();
        if let Some((_, mut lender, _)) = lender {
            write!(lender, "\n{holder}")?;
            lender.sync_all()?;
        }
        Ok(Note { path, _lock: file, key: text[..KEY_CHARS].into(), is_inherited })
    }

    /// Call this once the user has the answer. The next run with this token then makes a new batch.
    pub fn finish(self) -> Result<()> {
        let folder = self.path.parent().expect("a note is in a folder");
        std::fs::remove_file(&self.path)
            .and_then(|()| tutti_files::sync_folder(folder))
            .with_context(|| format!("cannot delete {}", self.path.display()))
    }
}

/// The check of a private folder fails if an entry goes meanwhile, so the notes are one level down.
fn notes_in(folder: &Path) -> Result<PathBuf> {
    let folder = private_folder::open(folder)?.join(NOTES);
    std::fs::create_dir_all(&folder)?;
    Ok(folder)
}

/// Whether any run has a note of this `name` in the folder. No run has used a folder that is out of reach or another user's.
fn has_notes(folder: &Path, name: &str) -> std::io::Result<bool> {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    let is_ours = match folder.metadata() {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => false,
        found => found?.uid() == rustix::process::geteuid().as_raw(),
    };
    let entries = match is_ours.then(|| folder.join(NOTES).read_dir()) {
        None => return Ok(false),
        Some(Err(error)) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(false),
        Some(entries) => entries?.collect::<Result<Vec<_>, _>>()?,
    };
    Ok(entries.iter().any(|entry| entry.file_name().to_string_lossy().starts_with(name)))
}

/// A note's text, if it begins with a whole key.
fn read_if_whole(file: &mut File) -> Result<Option<String>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let has_key = bytes.get(..KEY_CHARS).is_some_and(|key| key.iter().all(u8::is_ascii_hexdigit));
    Ok(has_key.then(|| String::from_utf8_lossy(&bytes).into()))
}

/// A killed run's note of this `name` that is wanted, by its file's name and its text. It is locked.
fn find_left(
    folder: &Path,
    name: &str,
    is_wanted: impl Fn(&str, &str) -> bool,
) -> Result<Option<(PathBuf, File, String)>> {
    for entry in std::fs::read_dir(folder)? {
        let entry = entry?;
        let file_name = entry.file_name().to_string_lossy().into_owned();
        if !file_name.starts_with(name) || !is_wanted(&file_name, "") {
            continue;
        }
        let mut file = match File::options().read(true).append(true).open(entry.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => file?,
        };
        match file.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => continue,
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        if file.metadata()?.nlink() > 0
            && let Some(text) = read_if_whole(&mut file)?.filter(|text| is_wanted(&file_name, text))
        {
            return Ok(Some((entry.path(), file, text)));
        }
    }
    Ok(None)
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
    let mut keys = HashSet::new();
    for id in batch_id..=status.last_accepted {
        let Batch { state, cancelled, rewinds, key, .. } = match client.batch(id).await {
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
            keys.extend(key);
        }
    }
    Ok(match line.state_length {
        _ if line.has_last_proof => Fate::Stands,
        Some(_) if are_all_current(client, &keys).await? => Fate::Void,
        _ => Fate::Unknown("the cluster does not say whether the later proofs go on from it".into()),
    })
}

/// Whether these verifying keys are all of the queue's current set. Other keys may have a chain of their own, and a state
/// of another length, so their proofs show no rewind.
async fn are_all_current(client: &Client, keys: &HashSet<String>) -> Result<bool, Error> {
    let current = client.key_sets().await?.sets.into_iter().find(|set| set.role == KeyRole::Current);
    Ok(current.is_some_and(|set| keys.iter().all(|key| *key == set.key || set.smaller_keys.contains(key))))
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
        killed._lock.unlock().unwrap();
        let again = open();
        assert!(again.is_inherited && again.key == killed.key);
        again.finish().unwrap();
        assert!(!open().is_inherited);
    }

    #[test]
    fn a_run_finds_the_key_of_one_that_was_killed_beside_another_or_in_the_second_folder() {
        let dir = tempfile::tempdir().unwrap();
        let open = |first| Note::open_in_either(first, &dir.path().join("second"), "batch", "token").unwrap().unwrap();
        let first = || Some(dir.path().join("first"));
        let (beside, killed) = (open(first()), open(first()));
        beside.finish().unwrap();
        for killed in [killed, open(None)] {
            killed._lock.unlock().unwrap();
            let again = open(first());
            assert!(again.is_inherited && again.key == killed.key);
            again.finish().unwrap();
        }
        assert!(!open(first()).is_inherited);
    }

    #[test]
    fn a_note_that_cannot_be_opened_is_an_error_and_gets_no_new_key() {
        for is_in_first in [true, false] {
            let dir = tempfile::tempdir().unwrap();
            let (first, second) = (dir.path().join("first"), dir.path().join("second"));
            let open = |first| Note::open_in_either(first, &second, "batch", "token");
            let path = open(is_in_first.then(|| first.clone())).unwrap().unwrap().path;
            std::fs::remove_file(&path).unwrap();
            std::fs::create_dir(&path).unwrap(); // Not even root can open this for writing.
            assert!(open(Some(first)).is_err());
        }
    }

    #[test]
    fn a_run_with_no_folder_for_notes_goes_on_without_one() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let nowhere = file.path().join("notes");
        assert!(Note::open_in_either(Some(nowhere.clone()), &nowhere, "batch", "token").unwrap().is_none());
    }

    #[test]
    fn a_run_with_another_token_takes_a_key_once_and_leaves_it() {
        let dir = tempfile::tempdir().unwrap();
        let open = |token| Note::open_in(&dir.path().join("notes"), "batch", token).unwrap();
        let kill = |note: Note| note._lock.unlock().map(|()| note.key).unwrap();
        let key = kill(open("live"));
        assert_eq!(kill(open("staging")), key);
        for token in ["live", "staging"] {
            let again = open(token);
            assert_eq!(again.key, key);
            again.finish().unwrap();
            let next = open(token);
            assert!(!next.is_inherited);
            next.finish().unwrap();
        }
        // These two run side by side, and are both killed.
        let keys = [open("live"), open("staging")].map(kill);
        assert_eq!([open("staging").key, open("live").key], [&keys[1], &keys[0]].map(String::clone));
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
