//! Which data still has a sound copy, found without the ledger's help.
//!
//! Each body, seed, outcome and revoked name is a *tag*, such as `<<body 7>>`. The ledger stores such bytes as they are, so a
//! place has a copy exactly if its undamaged bytes contain the tag.

use std::collections::BTreeSet;

use bytes::Bytes;
use tutti_ledger::{BatchId, Seed};

/// Stands for the queue's record.
pub const KEYS: &str = "<<keys>>";

pub fn body(batch: u64) -> String {
    format!("<<body {batch}>>")
}

pub fn seed_tag(job: u64) -> String {
    format!("<<seed {job:23}>>")
}

pub fn seed(job: u64) -> Seed {
    Seed::insecure(seed_tag(job).into_bytes().try_into().expect("the tag has 32 bytes"))
}

/// A batch's record has this as the state that it starts from.
pub fn record(job: u64, batch: u64) -> String {
    format!("<<record {job:10} {batch:10}>>")
}

/// The placeholder that a restore gives to a lost id.
pub fn lost(id: BatchId) -> Bytes {
    format!("lost {id}").into()
}

pub fn is_proof(outcome: &[u8]) -> bool {
    Outcome::parse(outcome).is_some_and(|outcome| outcome.verdict.is_proof())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A proof with the seed that was drawn at the upload.
    Proof,
    /// A proof with a random seed that was drawn later.
    ProofWithNewSeed,
    /// A proof with zeros, or with another batch's seed.
    ProofWithKnownSeed,
    Cancelled,
    /// A failure that says that a ledger which was lost may have proven the batch.
    InDoubt,
}

impl Verdict {
    const ALL: [Verdict; 5] =
        [Self::Proof, Self::ProofWithNewSeed, Self::ProofWithKnownSeed, Self::Cancelled, Self::InDoubt];

    pub fn is_proof(self) -> bool {
        !matches!(self, Self::Cancelled | Self::InDoubt)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub job: u64,
    pub verdict: Verdict,
}

impl Outcome {
    pub fn tag(self) -> String {
        format!("<<outcome {} {}>>", self.job, self.verdict as usize)
    }

    pub fn parse(bytes: &[u8]) -> Option<Outcome> {
        let (job, verdict) =
            str::from_utf8(bytes).ok()?.strip_prefix("<<outcome ")?.strip_suffix(">>")?.split_once(' ')?;
        Some(Outcome { job: job.parse().ok()?, verdict: *Verdict::ALL.get(verdict.parse::<usize>().ok()?)? })
    }
}

/// The tags in some places.
#[derive(Clone, Default)]
pub struct Copies(BTreeSet<String>);

impl Copies {
    pub fn scan(&mut self, bytes: &[u8]) {
        for text in String::from_utf8_lossy(bytes).split_inclusive(">>") {
            self.0.extend(text.rfind("<<").map(|start| text[start..].to_owned()));
        }
    }

    pub fn and(mut self, other: &Copies) -> Copies {
        self.0.extend(other.0.iter().cloned());
        self
    }

    pub fn without_unsaved_bodies(mut self) -> Copies {
        let batch_in =
            |tag: &String| tag.strip_prefix("<<record ")?.strip_suffix(">>")?.rsplit(' ').next()?.parse().ok();
        let saved = BTreeSet::from_iter(self.0.iter().filter_map(batch_in).map(body));
        self.0.retain(|tag| !tag.starts_with("<<body ") || saved.contains(tag));
        self
    }

    pub fn has(&self, tag: &str) -> bool {
        self.0.contains(tag)
    }

    pub fn has_outcome(&self, job: u64) -> bool {
        Verdict::ALL.into_iter().any(|verdict| self.has(&Outcome { job, verdict }.tag()))
    }

    /// Whether this upload of a batch has an outcome here, or all that it takes to prove it.
    pub fn can_conclude(&self, job: u64, batch: u64) -> bool {
        self.has_outcome(job)
            || [KEYS.into(), record(job, batch), body(batch), seed_tag(job)].iter().all(|tag| self.has(tag))
    }
}
