//! The steps that did not fit in a batch. They came from a pipe, so their file may have their only copy.
//!
//! A [`Transaction`] keeps the file, which has a step on each line. This module decides whether it may be replaced.

use std::collections::VecDeque;
use std::path::Path;

use ark_ff::{BigInteger, PrimeField};
use blake3::Hasher;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tutti_files::{LeftOverFiles, Transaction, json};

use super::inputs::is_output;
use super::json::{StepJson, TypedStep};
use super::step::STATE_IN_NAMES;
use crate::PackError;

pub(super) struct LeftOver {
    files: LeftOverFiles,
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
    /// Reads what `transaction` found in the file at `path`. It fails if that is anything but steps.
    pub fn read(path: &Path, transaction: &Transaction) -> Result<Self, PackError> {
        let files = LeftOverFiles::of(path);
        let step = |line: &[u8]| {
            let TypedStep(step) = serde_json::from_slice(line).ok()?;
            Some(step).filter(|step| !STATE_IN_NAMES.iter().any(|&name| step.contains_key(name)))
        };
        let lines = json::text(transaction.earlier()).split_inclusive(|&byte| byte == b'\n');
        // Only a file can show the next packer which steps must come again.
        let is_file = !path.exists() || path.is_file();
        let awaited: Option<VecDeque<_>> = if is_file { lines.map(step).collect() } else { None };
        let awaited = awaited.ok_or_else(|| PackError::NotLeftOver(path.into()))?;
        let origin = transaction.origin().map(serde_json::from_slice).transpose();
        let origin = origin.map_err(|_| PackError::NotLeftOver(files.origin.clone()))?;
        let origin = origin.filter(|_| !awaited.is_empty());
        Ok(LeftOver { files, origin, awaited, is_overtaken: false, input: Hasher::new(), lines: String::new() })
    }

    /// Sees the next steps, and takes out those that there is no room for.
    pub fn take_excess(&mut self, steps: &mut Vec<StepJson>, room: usize) {
        for (number, step) in steps.iter().enumerate() {
            let index = self.awaited.iter().position(|earlier| has_same_inputs(earlier, step));
            self.is_overtaken |= !self.awaited.is_empty() && index != Some(0);
            if let Some(index) = index {
                self.awaited.remove(index);
            }
            // A step's `batch_out` is of no use in another batch, so none keeps its outputs.
            let mut inputs = step.clone();
            inputs.retain(|name, _| !is_output(name));
            let line = format!("{}\n", Value::Object(inputs));
            self.input.update(line.as_bytes());
            if number >= room {
                self.lines += &line;
            }
        }
        steps.truncate(room);
    }

    /// Seals the batch that goes between these states, if no earlier step would be lost, and returns the batch.
    pub fn seal<F: PrimeField>(
        self,
        transaction: Transaction,
        last_part: &[u8],
        [start, end]: &[Vec<F>; 2],
    ) -> Result<Vec<u8>, PackError> {
        let origin = Origin { input: digest(self.input.clone(), start), end: digest(Hasher::new(), end) };
        self.check_all_came_again(&origin.input, &digest(Hasher::new(), start))?;
        Ok(transaction.seal(last_part, self.lines.as_bytes(), Some(&serde_json::to_vec(&origin)?))?)
    }

    /// `input` and `start` are digests of this batch, as in an [`Origin`].
    fn check_all_came_again(&self, input: &str, start: &str) -> Result<(), PackError> {
        let path = self.files.inputs.clone();
        match &self.origin {
            _ if !self.awaited.is_empty() => Err(PackError::LeftOut { path, steps: self.awaited.len() }),
            Some(origin) if origin.input == input => Ok(()),
            Some(origin) if origin.end != start => {
                Err(PackError::LeftByAnother { origin: self.files.origin.clone(), path })
            }
            _ if self.is_overtaken => Err(PackError::LeftOverNotFirst { path }),
            _ => Ok(()),
        }
    }
}

fn digest<F: PrimeField>(mut hasher: Hasher, state: &[F]) -> String {
    for value in state {
        hasher.update(&value.into_bigint().to_bytes_le());
    }
    hasher.finalize().to_string()
}

fn has_same_inputs(one: &StepJson, other: &StepJson) -> bool {
    one.keys().chain(other.keys()).all(|name| is_output(name) || one.get(name) == other.get(name))
}
