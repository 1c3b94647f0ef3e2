//! The slices' replies, decoded.

use std::ops::Deref;

use ark_ec::short_weierstrass::Projective;
use bytes::Bytes;
use rayon::prelude::*;
use tutti_protocol::{SliceId, first_of_sum, whole_groups};
use tutti_verifier::Point;
use tutti_verifier::encoding::{Reader, WORD_BYTES};

use crate::identity::Values;
use crate::{Curve, Task, compressed};

/// How many replies a thread decodes at a time.
const JOB_REPLIES: usize = 256;

/// What one slice has sent so far. What it has not sent is zero.
#[derive(Clone)]
pub(super) struct Reply<C: Curve> {
    /// By task.
    points: [Point<C>; Task::ALL.len()],
    /// `p_i`.
    pub product: C::Scalar,
    pub values: Values<C::Scalar>,
}

impl<C: Curve> Reply<C> {
    fn new() -> Self {
        Reply { points: Default::default(), product: Default::default(), values: Default::default() }
    }

    pub fn point(&self, task: Task) -> Point<C> {
        self.points[task as usize]
    }
}

/// Every active slice's replies. Each is decoded once, and its point added to its task's sum, until other bytes replace it.
pub(super) struct Replies<C: Curve> {
    slices: Vec<Reply<C>>,
    /// By task, then by slice: the bytes that `slices` holds decoded. They are empty until well-formed ones have come.
    bytes: [Vec<Bytes>; Task::ALL.len()],
    sums: [Projective<C::G1>; Task::ALL.len()],
}

impl<C: Curve> Replies<C> {
    pub fn new(slices: usize) -> Self {
        let bytes = std::array::from_fn(|_| vec![Bytes::new(); slices]);
        Replies { slices: vec![Reply::new(); slices], bytes, sums: Default::default() }
    }

    pub fn sum(&self, task: Task) -> Projective<C::G1> {
        self.sums[task as usize]
    }

    /// The smallest groups of slices whose points' sums are known.
    pub fn whole_groups(&self) -> Vec<Vec<SliceId>> {
        whole_groups(self.len() as u32, self.bytes.iter().flat_map(|of_task| (0..).zip(of_task)))
    }

    /// Whether these very bytes are what a slice's reply was decoded from.
    pub fn has(&self, task: Task, slice: usize, bytes: &[u8]) -> bool {
        let held = &*self.bytes[task as usize][slice];
        !bytes.is_empty() && (std::ptr::eq(held, bytes) || held == bytes)
    }

    /// Takes one task's replies of some slices. Returns the slices whose bytes are malformed, and leaves those as they were.
    pub fn decode(&mut self, task: Task, replies: &[(usize, Bytes)]) -> Vec<usize> {
        fn words(bytes: &[u8], count: usize) -> Option<Reader<'_>> {
            Reader::new(bytes, count * WORD_BYTES, "a reply").ok()
        }
        let each = replies.par_iter().with_min_len(JOB_REPLIES);
        match task {
            Task::Values => {
                let values = each.map(|(_, bytes)| words(bytes, 16)?.scalars().ok().map(Values::from)).collect();
                self.store(task, replies, values, |reply, values| reply.values = values)
            }
            Task::Product => {
                let products = each.map(|(_, bytes)| words(bytes, 1)?.scalar().ok()).collect();
                self.store(task, replies, products, |reply, product| reply.product = product)
            }
            _ => {
                let infinity = vec![0; compressed::point_bytes::<C>()];
                let is_in_sum = |bytes: &Bytes| task.is_summable() && first_of_sum(bytes).is_some();
                let bytes =
                    Vec::from_iter(replies.iter().map(|(_, it)| if is_in_sum(it) { &*infinity } else { &**it }));
                let points: Vec<_> = bytes.par_chunks(JOB_REPLIES).flat_map_iter(compressed::decompress::<C>).collect();
                let sums = points.par_chunks(JOB_REPLIES).map(|job| job.iter().flatten().sum::<Projective<C::G1>>());
                let mut sum = self.sum(task) + sums.sum::<Projective<C::G1>>();
                let replace =
                    |reply: &mut Reply<C>, point| sum -= std::mem::replace(&mut reply.points[task as usize], point);
                let malformed = self.store(task, replies, points, replace);
                self.sums[task as usize] = sum;
                malformed
            }
        }
    }

    fn store<T>(
        &mut self,
        task: Task,
        replies: &[(usize, Bytes)],
        decoded: Vec<Option<T>>,
        mut set: impl FnMut(&mut Reply<C>, T),
    ) -> Vec<usize> {
        let mut malformed = Vec::new();
        for ((slice, bytes), decoded) in replies.iter().zip(decoded) {
            let Some(decoded) = decoded else {
                malformed.push(*slice);
                continue;
            };
            set(&mut self.slices[*slice], decoded);
            self.bytes[task as usize][*slice] = bytes.clone();
        }
        malformed
    }
}

impl<C: Curve> Deref for Replies<C> {
    type Target = [Reply<C>];
    fn deref(&self) -> &[Reply<C>] {
        &self.slices
    }
}
