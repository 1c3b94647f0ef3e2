//! One hash of all that a circuit's keys commit to.

use ark_ff::{BigInteger, PrimeField};

use crate::{Circuit, Layout, Link, RecentTemplates, Shape, Unavailable, catch_panic};

const LINKS_HASHED_AT_ONCE: usize = 1 << 12;

/// A hash of the field, the verifying key's header, the count of slices in use, and each of those slices' gates, copies
/// and links. Two circuits with the same digest have the same fixed columns, at each of their sizes.
///
/// A template that slices share is hashed once, so this takes a fraction of a second for 2^30 rows of payments.
pub fn digest<F: PrimeField>(circuit: &dyn Circuit<F>) -> Result<[u8; 32], Unavailable> {
    let Shape { rows_log2, slices, active, public_inputs } = circuit.shape();
    let mut hasher = blake3::Hasher::new_derive_key("tutti/v1/circuit");
    hasher.update(&F::MODULUS.to_bytes_le());
    hasher.update([rows_log2, slices, active, public_inputs].map(u32::to_le_bytes).as_flattened());

    let mut digests = RecentTemplates::new(circuit);
    for slice in 0..active {
        let Layout { template, links } = catch_panic(slice, || circuit.layout(slice))?;
        hasher.update(digests.get_or_insert_with(&template, || template.digest()));
        hash_links(&mut hasher, links);
    }
    for size in circuit.sizes().smaller() {
        hasher.update(&size.active.to_le_bytes());
        for slice in 0..size.active {
            let links = catch_panic(slice, || circuit.links_at(size.active, slice))?;
            hasher.update(&[links.is_some().into()]);
            hash_links(&mut hasher, links.unwrap_or_default());
        }
    }
    Ok(hasher.finalize().into())
}

fn hash_links(hasher: &mut blake3::Hasher, links: Vec<Link>) {
    hasher.update(&(links.len() as u64).to_le_bytes());
    let words = |&Link { cell, successor: (to_slice, to) }: &Link| {
        [cell.column, cell.row, to_slice, to.column, to.row].map(u32::to_le_bytes)
    };
    // BLAKE3 uses its vector lanes only on long inputs.
    for links in links.chunks(LINKS_HASHED_AT_ONCE) {
        hasher.update(Vec::from_iter(links.iter().map(words)).as_flattened().as_flattened());
    }
}
