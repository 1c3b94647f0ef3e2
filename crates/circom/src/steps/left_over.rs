//! The file of the steps that did not fit in a batch. They came from a pipe, so it may have their only copy.
//!
//! ```text
//! FILE           the steps, one on each line
//! FILE.origin    which batch left them over
//! FILE.sealing   the next steps, while their batch is being sealed
//! FILE.lock      held by the packer that is using these
//! ```

use std::collections::VecDeque;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use ark_ff::{BigInteger, PrimeField};
use blake3::Hasher;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::inputs::is_output;
use super::json::StepJson;
use super::step::STATE_IN_NAMES;
use crate::PackError;

/// As many as Linux follows.
const LINKS_MAX: usize = 40;

pub(super) struct LeftOver {
    /// After any symbolic links, so that a link stays a link.
    path: PathBuf,
    /// `None` if the file is empty, or was written by hand or by an older release.
    origin: Option<Origin>,
    /// The steps in the file that have not come again yet.
    awaited: VecDeque<StepJson>,
    /// Whether another step has come before one of those.
    is_overtaken: bool,
    /// Of all this batch's steps, whether they fit or not.
    input: Hasher,
    /// This batch's, one on each line.
    lines: String,
    _lock: Lock,
}

/// The batch that left some steps over, in digests. Steps have no identity, so equal ones of another batch would pass
/// for them. They can come again only in the same input, or first in a batch that starts where this one ended.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Origin {
    /// Of its steps, and its first state.
    input: String,
    /// Of its last state.
    end: String,
}

impl LeftOver {
    /// Fails if the file holds anything but steps, if another packer has it, or if its last packer died at its seal.
    pub fn open(path: &Path) -> Result<Self, PackError> {
        let path = path.canonicalize().unwrap_or_else(|_| follow_links(path));
        let lock = Lock::take(&path)?;
        let sealing = sealing_path(&path);
        if sealing.exists() {
            return Err(PackError::DiedSealing { left_over: path, sealing });
        }
        let awaited = read(&path).map_err(cannot_use(&path))?;
        let origin = Origin::read(&origin_path(&path)).map_err(cannot_use(&origin_path(&path)))?;
        let origin = origin.filter(|_| !awaited.is_empty());
        let (input, lines) = (Hasher::new(), String::new());
        Ok(LeftOver { path, origin, awaited, is_overtaken: false, input, lines, _lock: lock })
    }

    /// Sees the next steps, and takes out those that there is no room for.
    pub fn take_excess(&mut self, steps: &mut Vec<StepJson>, room: usize) -> Result<(), PackError> {
        for (number, step) in steps.iter().enumerate() {
            let index = self.awaited.iter().position(|earlier| has_same_inputs(earlier, step));
            self.is_overtaken |= !self.awaited.is_empty() && index != Some(0);
            if let Some(index) = index {
                self.awaited.remove(index);
            }
            // A step's `batch_out` is of no use in another batch, so none keeps its outputs.
            let mut inputs = step.clone();
            inputs.retain(|name, _| !is_output(name));
            let inputs = Value::Object(inputs);
            let line = format!("{inputs}\n");
            self.input.update(line.as_bytes());
            if number >= room {
                if let Some(value) = first_float(&inputs) {
                    return Err(PackError::Number {
                        place: "a value of a step that does not fit".into(),
                        value: value.to_string(),
                    });
                }
                self.lines += &line;
            }
        }
        steps.truncate(room);
        Ok(())
    }

    /// Seals the batch that goes between these states, and then replaces the file. Until then the new steps wait beside
    /// it, so a packer that fails or is killed at any moment loses neither those nor the earlier ones.
    pub fn seal_and_save<F: PrimeField>(
        self,
        [start, end]: &[Vec<F>; 2],
        seal: impl FnOnce() -> Result<(), PackError>,
    ) -> Result<(), PackError> {
        let path = &self.path;
        let origin = Origin { input: digest(self.input.clone(), start), end: digest(Hasher::new(), end) };
        self.check_all_came_again(&origin.input, &digest(Hasher::new(), start))?;
        let (sealing, origin_path) = (sealing_path(path), origin_path(path));
        if self.lines.is_empty() && path.metadata().is_ok_and(|file| file.len() == 0) {
            let _ = fs::remove_file(origin_path);
            return seal();
        }
        create(&sealing, self.lines.as_bytes()).map_err(cannot_use(path))?;
        // After a kill the new origin suits either file, since the same input has the earlier steps too.
        let saved = origin.write(&origin_path).map_err(cannot_use(&origin_path));
        saved.and_then(|()| seal()).inspect_err(|_| {
            let _ = self.origin.as_ref().map_or_else(|| fs::remove_file(&origin_path), |old| old.write(&origin_path));
            let _ = fs::remove_file(&sealing);
        })?;
        let moved = fs::rename(&sealing, path).and_then(|()| File::open(folder_of(path))?.sync_all());
        moved.map_err(|error| PackError::LeftOverBehind { path: path.clone(), error })?;
        if self.lines.is_empty() {
            let _ = fs::remove_file(origin_path);
        }
        Ok(())
    }

    /// `input` and `start` are digests of this batch, as in an [`Origin`].
    fn check_all_came_again(&self, input: &str, start: &str) -> Result<(), PackError> {
        let path = self.path.clone();
        match &self.origin {
            _ if !self.awaited.is_empty() => Err(PackError::LeftOut { path, steps: self.awaited.len() }),
            Some(origin) if origin.input == input => Ok(()),
            Some(origin) if origin.end != start => Err(PackError::LeftByAnother { origin: origin_path(&path), path }),
            _ if self.is_overtaken => Err(PackError::LeftOverNotFirst { path }),
            _ => Ok(()),
        }
    }
}

impl Origin {
    fn read(path: &Path) -> io::Result<Option<Self>> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => serde_json::from_slice(&bytes?).map_err(|_| holds_something_else()),
        }
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        create(path, &serde_json::to_vec(self)?)
    }
}

/// Keeps other packers out. It has a file of its own, since the file of steps is replaced.
struct Lock(File);

impl Lock {
    /// It does not wait: a packer's input is made from the file as it was, so it would be out of date by then.
    fn take(left_over: &Path) -> Result<Self, PackError> {
        let path = left_over.with_added_extension("lock");
        let file = File::options().create(true).append(true).open(&path).map_err(cannot_use(left_over))?;
        match file.try_lock() {
            Ok(()) => Ok(Lock(file)),
            Err(TryLockError::WouldBlock) => Err(PackError::LeftOverInUse { path: left_over.into() }),
            Err(TryLockError::Error(error)) => Err(cannot_use(&path)(error)),
        }
    }
}

impl Drop for Lock {
    /// Closing is not enough, since a child that another thread is starting has the file open too.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

fn digest<F: PrimeField>(mut hasher: Hasher, state: &[F]) -> String {
    for value in state {
        hasher.update(&value.into_bigint().to_bytes_le());
    }
    hasher.finalize().to_string()
}

fn cannot_use(path: &Path) -> impl FnOnce(io::Error) -> PackError {
    move |error| PackError::LeftOver { path: path.into(), error }
}

fn holds_something_else() -> io::Error {
    io::Error::other("it holds something else; name another file")
}

fn read(path: &Path) -> io::Result<VecDeque<StepJson>> {
    let step = |line: &[u8]| {
        let step = serde_json::from_slice::<StepJson>(line).ok();
        step.filter(|step| !STATE_IN_NAMES.iter().any(|&name| step.contains_key(name)))
    };
    let steps = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Some(VecDeque::new()),
        Err(error) => return Err(error),
        Ok(file) if file.is_file() => fs::read(path)?.split_inclusive(|&byte| byte == b'\n').map(step).collect(),
        Ok(_) => None,
    };
    steps.ok_or_else(holds_something_else)
}

/// An integer that is too large for 64 bits is read as a float, and has lost its last digits.
fn first_float(value: &Value) -> Option<&Value> {
    match value {
        Value::Array(values) => values.iter().find_map(first_float),
        Value::Object(fields) => fields.values().find_map(first_float),
        _ => value.is_f64().then_some(value),
    }
}

fn has_same_inputs(one: &StepJson, other: &StepJson) -> bool {
    one.keys().chain(other.keys()).all(|name| is_output(name) || one.get(name) == other.get(name))
}

/// Writes a file in one step, durably. Only its owner may read it, since steps have private inputs.
fn create(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(folder_of(path))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder_of(path))?.sync_all()
}

fn sealing_path(path: &Path) -> PathBuf {
    path.with_added_extension("sealing")
}

fn origin_path(path: &Path) -> PathBuf {
    path.with_added_extension("origin")
}

/// Where `path` leads if it is a symbolic link, even if nothing is there yet.
fn follow_links(path: &Path) -> PathBuf {
    let target = |link: &PathBuf| Some(folder_of(link).join(link.read_link().ok()?));
    std::iter::successors(Some(path.to_owned()), target)
        .take(1 + LINKS_MAX)
        .last()
        .expect("the path itself is the first")
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."))
}
