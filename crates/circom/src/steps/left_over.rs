//! The file of the steps that did not fit in a batch. They came from a pipe, so it may have their only copy.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::inputs::is_output;
use super::json::StepJson;
use super::step::STATE_IN_NAMES;
use crate::PackError;

pub(super) struct LeftOver {
    /// After any symbolic links, so that a link stays a link.
    path: PathBuf,
    /// The steps in the file that have not come again yet.
    awaited: VecDeque<StepJson>,
    /// This batch's, one on each line.
    lines: String,
}

impl LeftOver {
    /// Fails if the file holds anything but steps, or if its last packer died at its seal.
    pub fn open(path: &Path) -> Result<Self, PackError> {
        let path = path.canonicalize().unwrap_or_else(|_| path.into());
        let sealing = sealing_path(&path);
        if sealing.exists() {
            return Err(PackError::DiedSealing { left_over: path, sealing });
        }
        match read(&path) {
            Ok(awaited) => Ok(LeftOver { path, awaited, lines: String::new() }),
            Err(error) => Err(PackError::LeftOver { path, error }),
        }
    }

    /// Sees the next steps, and takes out those that there is no room for.
    pub fn take_excess(&mut self, steps: &mut Vec<StepJson>, room: usize) {
        for step in steps.iter() {
            if let Some(index) = self.awaited.iter().position(|earlier| has_same_inputs(earlier, step)) {
                self.awaited.remove(index);
            }
        }
        for mut step in steps.split_off(steps.len().min(room)) {
            // A step's `batch_out` is of no use in another batch, so none keeps its outputs.
            step.retain(|name, _| !is_output(name));
            self.lines += &format!("{}\n", Value::Object(step));
        }
    }

    /// Seals the batch, and then replaces the file. Until then the new steps wait beside it, so a packer that fails or
    /// is killed at any moment loses neither those nor the earlier ones.
    pub fn seal_and_save(self, seal: impl FnOnce() -> Result<(), PackError>) -> Result<(), PackError> {
        let LeftOver { path, awaited, lines } = self;
        if !awaited.is_empty() {
            return Err(PackError::LeftOut { path, steps: awaited.len() });
        }
        if lines.is_empty() && path.metadata().is_ok_and(|file| file.len() == 0) {
            return seal();
        }
        let sealing = sealing_path(&path);
        create(&sealing, lines.as_bytes()).map_err(|error| PackError::LeftOver { path: path.clone(), error })?;
        seal().inspect_err(|_| _ = fs::remove_file(&sealing))?;
        let moved = fs::rename(&sealing, &path).and_then(|()| File::open(folder_of(&path))?.sync_all());
        moved.map_err(|error| PackError::LeftOverBehind { path, error })
    }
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
    steps.ok_or_else(|| io::Error::other("it holds something else; name another file"))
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

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."))
}
