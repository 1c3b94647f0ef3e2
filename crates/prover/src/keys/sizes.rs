//! The coordinator's keys for all of a circuit's sizes. Each list here has one item for each size, the smallest first.

use tutti_circuit::{AtSize, Circuit, SliceId, Unavailable};

use super::{CoordinatorKey, FixedColumns, PublicPowers, Secrets, SliceCommitments, SliceKey};
use crate::Curve;

impl<C: Curve> SliceCommitments<C> {
    /// A slice's commitments at each size. Only a size that changes its links takes more MSMs. For a size at which the
    /// slice is idle, the item means nothing.
    pub fn at_each_size(
        circuit: &dyn Circuit<C::Scalar>,
        slice: SliceId,
        key: &SliceKey<C>,
    ) -> Result<Vec<Self>, Unavailable> {
        let in_whole = FixedColumns::new(circuit, slice)?.commit(key);
        let commit = |size: &AtSize<_>| {
            let differs = slice < size.shape().active && size.other_links(slice)?.is_some();
            Ok(if differs { FixedColumns::new(size, slice)?.commit(key) } else { in_whole })
        };
        AtSize::all(circuit).iter().map(commit).collect()
    }
}

impl<C: Curve> CoordinatorKey<C> {
    /// [`CoordinatorKey::generate`], for each size.
    pub fn generate_each_size(
        secrets: &Secrets<C>,
        circuit: &dyn Circuit<C::Scalar>,
    ) -> Result<Vec<Self>, Unavailable> {
        let keys: Result<_, _> = AtSize::all(circuit).iter().map(|size| Self::generate(secrets, size)).collect();
        keys.map(Self::into_one_set)
    }

    /// [`CoordinatorKey::from_commitments`] for each size, from each slice's [`SliceCommitments::at_each_size`].
    pub fn each_size_from_commitments(
        circuit: &dyn Circuit<C::Scalar>,
        by_slice: &[Vec<SliceCommitments<C>>],
        powers: &PublicPowers<C>,
    ) -> Vec<Self> {
        let key = |(index, size): (usize, &AtSize<_>)| {
            let active = by_slice[..size.shape().active as usize].iter().map(|by_size| by_size[index]);
            Self::from_commitments(&size.shape(), &Vec::from_iter(active), powers)
        };
        Self::into_one_set(AtSize::all(circuit).iter().enumerate().map(key).collect())
    }

    /// A batch's tasks are ordered before its size is known, so every size takes the whole circuit's replies.
    fn into_one_set(mut keys: Vec<Self>) -> Vec<Self> {
        let (whole, smaller) = keys.split_last_mut().expect("a circuit has a size");
        for key in smaller {
            key.plain = whole.plain;
            key.is_smaller_size = true;
        }
        keys
    }
}
