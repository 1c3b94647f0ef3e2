//! The replies that a leader *forwards* to the standbys, so that the next leader need not have them computed again.
//!
//! Workers keep their replies for a new leader, but a third of the workers may be lost with the old one. A forwarded reply is only
//! a hint: `rounds::inherited` takes it if it fits, and drops it if the proof fails. journal/forwarding.md has the gains.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_protocol::{JobId, KeySetId, SliceId, Sum};

/// About the most memory that a standby gives them. A batch of 1,266 slices takes 3 MB.
const BYTES_MAX: usize = 256 << 20;

/// Tells whether two uploads have the same input for a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct InputDigest([u8; 16]);

impl InputDigest {
    pub fn of(input: &[u8]) -> InputDigest {
        InputDigest(*tutti_records::digest(input).first_chunk().expect("a hash is longer"))
    }
}

/// Some of one batch's replies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Replies {
    /// In the order in which they were accepted. One slice's own reply is a sum of one.
    pub sums: Vec<Sum>,
    /// Of the slices that had a reply before the batch was saved. If the client sends that upload again, it gets another job.
    pub inputs: BTreeMap<SliceId, InputDigest>,
}

impl Replies {
    fn bytes(&self) -> usize {
        let of_sum = |sum: &Sum| 2 * size_of::<Sum>() + sum.reply.len() + size_of_val(&sum.slices[..]);
        self.sums.iter().map(of_sum).sum::<usize>() + self.inputs.len() * 2 * size_of::<InputDigest>()
    }
}

/// One message from the leader to the standbys. It may be lost, or come twice.
#[derive(Serialize, Deserialize)]
pub(crate) struct Parcel {
    /// The batches whose replies are still worth keeping.
    pub live: BTreeSet<JobId>,
    pub news: Vec<(JobId, KeySetId, Replies)>,
}

impl Parcel {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("it is plain data").into()
    }
}

/// What a standby has been forwarded. When its term begins, it gives this to its scheduler in [`crate::Event::Inherited`].
#[derive(Clone, Debug, Default)]
pub struct Forwarded {
    /// Each with its keys, and the memory that it takes.
    batches: BTreeMap<JobId, (KeySetId, Replies, usize)>,
}

impl Forwarded {
    /// Takes the bytes of an [`Action::Forward`](crate::Action::Forward). Any others are ignored.
    pub fn add(&mut self, parcel: &[u8]) {
        let Ok(Parcel { live, news }) = postcard::from_bytes(parcel) else { return };
        self.batches.retain(|job, _| live.contains(job));
        let mut total: usize = self.batches.values().map(|(.., bytes)| bytes).sum();
        for (job, set, new) in news {
            let new_bytes = new.bytes();
            total += new_bytes;
            if total <= BYTES_MAX {
                let (_, replies, bytes) = self.batches.entry(job).or_insert((set, Replies::default(), 0));
                replies.sums.extend(new.sums);
                replies.inputs.extend(new.inputs);
                *bytes += new_bytes;
            }
        }
    }
}

/// The forwarded replies that a new leader has yet to use.
#[derive(Debug, Default)]
pub(crate) struct Inheritance {
    batches: BTreeMap<JobId, (KeySetId, Replies)>,
    /// For each input, a batch that had it.
    by_input: BTreeMap<(KeySetId, SliceId, InputDigest), JobId>,
}

impl Inheritance {
    pub fn new(forwarded: Forwarded) -> Inheritance {
        let mut inheritance = Inheritance::default();
        for (job, (set, replies, _)) in forwarded.batches {
            inheritance.by_input.extend(replies.inputs.iter().map(|(&slice, &digest)| ((set, slice, digest), job)));
            inheritance.batches.insert(job, (set, replies));
        }
        inheritance
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.batches.keys().copied()
    }

    pub fn retain(&mut self, is_kept: impl Fn(JobId) -> bool) {
        self.batches.retain(|&job, _| is_kept(job));
        self.by_input.retain(|_, job| self.batches.contains_key(job));
    }

    /// The replies of a batch that an earlier leader has saved.
    pub fn take(&mut self, job: JobId) -> Option<Replies> {
        self.batches.remove(&job).map(|(_, replies)| replies)
    }

    /// The replies of the earlier uploads that had any of these inputs.
    pub fn with_inputs(&self, set: KeySetId, inputs: &[(SliceId, InputDigest)]) -> impl Iterator<Item = &Replies> {
        let jobs = inputs.iter().filter_map(|&(slice, digest)| self.by_input.get(&(set, slice, digest)));
        BTreeSet::from_iter(jobs).into_iter().filter_map(|job| self.batches.get(job)).map(|(_, replies)| replies)
    }
}
