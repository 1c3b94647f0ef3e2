//! One batch's record in the undo log.
//!
//! ```text
//! checkpoint before   checkpoint after
//! only in `rollup`:   the tally before and after   how many keys: u32   (account: u32   its key before and after)*
//! (account: u32   (nonce: u32   balance: u64) before and after)*   BLAKE3 of all that
//! ```

use bytes::BufMut;
use rayon::prelude::*;
use tutti_circuit::batch::{Reader, to_word};

use crate::state::side;
use crate::{CheckpointWords, Funds, Overlay, Packable, State, Tally};

/// A batch's start, or its end.
#[derive(Clone, Copy)]
pub(super) enum Side {
    Before,
    After,
}

/// Each pair has a value before the batch, and after it.
pub(super) struct Record<R: Packable> {
    tallies: Option<[Tally; 2]>,
    keys: Vec<(u32, [R::Field; 2])>,
    funds: Vec<(u32, [Funds; 2])>,
}

pub(super) fn encode<R: Packable>(before: &State<R>, after: &State<R>) -> Vec<u8> {
    let states = [before, after];
    let indices = after.tree.leaves_unlike(&before.tree).into_par_iter();
    let leaves: Vec<_> = indices.map(|index| (index, states.map(|state| state.tree.leaf(index)))).collect();
    let accounts = leaves.iter().flat_map(|(index, leaves)| {
        (index << R::LEAF_HEIGHT..(index + 1) << R::LEAF_HEIGHT).map(move |account| (account, leaves))
    });

    let mut bytes = states.map(State::checkpoint_words).as_flattened().as_flattened().to_vec();
    if R::HAS_BRIDGE {
        states.iter().for_each(|state| state.tally.put(&mut bytes));
        let keys =
            accounts.clone().map(|(account, leaves)| (account, leaves.map(|leaf| leaf.keys[side::<R>(account)])));
        let keys = Vec::from_iter(keys.filter(|(_, [old, new])| old != new));
        bytes.put_u32(keys.len() as u32);
        for (account, keys) in keys {
            bytes.put_u32(account);
            bytes.put_slice(keys.map(to_word).as_flattened());
        }
    }
    let funds = accounts.map(|(account, leaves)| (account, leaves.map(|leaf| leaf.funds[side::<R>(account)])));
    for (account, funds) in funds.filter(|(_, [old, new])| old != new) {
        bytes.put_u32(account);
        funds.iter().for_each(|funds| funds.put(&mut bytes));
    }
    bytes.extend(*blake3::hash(&bytes).as_bytes());
    bytes
}

impl<R: Packable> Record<R> {
    /// `None` if the bytes are damaged.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (bytes, digest) = bytes.split_last_chunk()?;
        let reader =
            &mut Reader::new(bytes.get(2 * size_of::<CheckpointWords>()..).filter(|_| blake3::hash(bytes) == *digest)?);
        let mut record = Record { tallies: None, keys: Vec::new(), funds: Vec::new() };
        if R::HAS_BRIDGE {
            record.tallies = Some([Tally::read(reader)?, Tally::read(reader)?]);
            for _ in 0..reader.u32().ok()? {
                record.keys.push((reader.u32().ok()?, [reader.scalar().ok()?, reader.scalar().ok()?]));
            }
        }
        while !reader.rest().is_empty() {
            record.funds.push((reader.u32().ok()?, [Funds::read(reader)?, Funds::read(reader)?]));
        }
        Some(record)
    }

    /// `None` if the state lacks one of the accounts.
    pub fn apply(&self, when: Side, state: &mut Overlay<R>) -> Option<()> {
        state.read_ahead(self.funds.iter().map(|&(account, _)| account));
        state.tally = self.tallies.map_or(state.tally, |tallies| tallies[when as usize]);
        for &(account, keys) in &self.keys {
            state.leaf_mut(account)?.keys[side::<R>(account)] = keys[when as usize];
        }
        for &(account, funds) in &self.funds {
            state.leaf_mut(account)?.funds[side::<R>(account)] = funds[when as usize];
        }
        Some(())
    }
}
