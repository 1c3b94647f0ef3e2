//! Checks that a circuit's links leave its cells a permutation. Keys for any other links prove nothing.

use std::hash::{BuildHasher, RandomState};

use ark_ff::PrimeField;

use crate::{Cell, Circuit, Layout, Link, RecentTemplates, Unavailable};

/// Checks that at each size, every cell has one successor and one predecessor.
///
/// A link takes a cell's successor away, so another link must lead there. The two lists of cells are compared by the sums of
/// their hashes, which takes no memory for the links of other slices.
pub fn check_links<F: PrimeField>(circuit: &dyn Circuit<F>) -> Result<(), Unavailable> {
    let (shape, sizes, hasher) = (circuit.shape(), circuit.sizes(), RandomState::new());
    let wrong = |what: String| Err(Unavailable(format!("the circuit's links are wrong: {what}; fix its `layout`")));
    let exists = |cell: Cell| cell.column < 3 && cell.row < 1 << shape.rows_log2;
    let (mut templates, mut balances) = (RecentTemplates::new(circuit), vec![0_u64; sizes.len()]);
    for slice in 0..shape.active {
        let Layout { template, links: in_whole } = circuit.layout(slice)?;
        for (size, balance) in sizes.iter().zip(&mut balances).filter(|(size, _)| slice < size.active) {
            let own = if size.active < shape.active { circuit.links_at(size.active, slice)? } else { None };
            let mut links = own.unwrap_or_else(|| in_whole.clone());
            links.sort_unstable_by_key(|link| link.cell);
            if let Some(pair) = links.windows(2).find(|pair| pair[0].cell == pair[1].cell) {
                return wrong(format!("two start at {} of slice {slice}", pair[0].cell));
            }
            let successors = templates.get_or_insert_with(&template, || template.successors(shape.rows_log2));
            for Link { cell, successor: (to_slice, to) } in links {
                if !exists(cell) || !exists(to) || to_slice >= size.active {
                    return wrong(format!("one in row {} of slice {slice} names a cell that there is not", cell.row));
                }
                let displaced = (slice, successors[cell.index(shape.rows_log2) as usize]);
                let [gained, lost] = [(to_slice, to.index(shape.rows_log2)), displaced].map(|it| hasher.hash_one(it));
                *balance = balance.wrapping_add(gained).wrapping_sub(lost);
            }
        }
    }
    match sizes.iter().zip(balances).find(|&(_, balance)| balance != 0) {
        Some((size, _)) => wrong(format!("with {} slices, they do not close into cycles", size.active)),
        None => Ok(()),
    }
}
