//! One slice's replies, decoded.

use tutti_verifier::Point;
use tutti_verifier::encoding::{Reader, WORD_BYTES};

use crate::identity::Values;
use crate::{Curve, Task, compressed};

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
    pub fn new() -> Self {
        Reply { points: Default::default(), product: Default::default(), values: Default::default() }
    }

    pub fn point(&self, task: Task) -> Point<C> {
        self.points[task as usize]
    }

    /// Decodes each slice's bytes for one task into its reply. Returns, by slice, whether they were well formed.
    pub fn decode_all(replies: &mut [Self], task: Task, bytes: &[&[u8]]) -> Vec<bool> {
        fn store<T>(place: &mut T, decoded: Option<T>) -> bool {
            decoded.map(|value| *place = value).is_some()
        }
        let reader = |bytes, words| Reader::new(bytes, words * WORD_BYTES, "a reply").ok();
        let values = |bytes| reader(bytes, 16)?.scalars().ok().map(Values::from);
        let product = |bytes| reader(bytes, 1)?.scalar().ok();
        let replies = replies.iter_mut();
        match task {
            Task::Values => replies.zip(bytes).map(|(reply, bytes)| store(&mut reply.values, values(bytes))).collect(),
            Task::Product => {
                replies.zip(bytes).map(|(reply, bytes)| store(&mut reply.product, product(bytes))).collect()
            }
            _ => {
                let points = compressed::decompress::<C>(bytes);
                replies.zip(points).map(|(reply, point)| store(&mut reply.points[task as usize], point)).collect()
            }
        }
    }
}
