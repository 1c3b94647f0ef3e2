//! Linear equations on how far each wire of a second witness is from the first's.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use ark_ff::{AdditiveGroup, Field, PrimeField};
use num_bigint::BigUint;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use crate::cut::tests::system::Wire;
use crate::parts::Fr;

/// A sum of wires' changes, with no factor of zero.
pub type Form = BTreeMap<Wire, Fr>;

/// Adds `factor` times `other`.
pub fn add_to(form: &mut Form, factor: Fr, other: &Form) {
    for (&wire, &weight) in other {
        let sum = form.remove(&wire).unwrap_or_default() + factor * weight;
        form.extend((sum != Fr::ZERO).then_some((wire, sum)));
    }
}

/// `−1/slope`. Most slopes are 1 or −1, which need no inversion.
pub fn minus_inverse(slope: Fr) -> Fr {
    if slope.square() == Fr::ONE { -slope } else { -slope.inverse().unwrap() }
}

/// The wires that cannot change if all these forms are zero: those that are zero in a random solution.
pub fn unmoved(mut forms: Vec<Form>) -> Vec<Wire> {
    let mut uses = FxHashMap::<Wire, BTreeSet<usize>>::default();
    for (index, form) in forms.iter().enumerate() {
        form.keys().for_each(|&wire| _ = uses.entry(wire).or_default().insert(index));
    }
    // The shortest form first, and its rarest wire, so that the others stay short.
    let mut shortest =
        BinaryHeap::from_iter(forms.iter().enumerate().map(|(index, form)| Reverse((form.len(), index))));
    let mut pivots = Vec::new();
    while let Some(Reverse((length, index))) = shortest.pop() {
        if length == 0 || forms[index].len() != length {
            continue;
        }
        let mut form = std::mem::take(&mut forms[index]);
        form.keys().for_each(|wire| _ = uses.get_mut(wire).unwrap().remove(&index));
        let pivot = *form.keys().min_by_key(|wire| uses[wire].len()).unwrap();
        let slope = form.remove(&pivot).unwrap();
        let scale = if form.is_empty() { Fr::ZERO } else { minus_inverse(slope) };
        for other in uses.remove(&pivot).unwrap() {
            let factor = forms[other].remove(&pivot).unwrap() * scale;
            add_to(&mut forms[other], factor, &form);
            for wire in form.keys() {
                let uses = uses.get_mut(wire).unwrap();
                if forms[other].contains_key(wire) {
                    uses.insert(other)
                } else {
                    uses.remove(&other)
                };
            }
            shortest.push(Reverse((forms[other].len(), other)));
        }
        pivots.push((pivot, scale, form));
    }

    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut random = || Fr::from(u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64()));
    let mut changes = FxHashMap::default();
    for (pivot, scale, form) in pivots.iter().rev() {
        let sum: Fr =
            form.iter().map(|(&wire, weight)| *changes.entry(wire).or_insert_with(&mut random) * weight).sum();
        changes.insert(*pivot, sum * scale);
    }
    pivots.into_iter().map(|(pivot, ..)| pivot).filter(|pivot| changes[pivot] == Fr::ZERO).collect()
}

/// Cuts a form into parts that must each be zero if it is, given that each wire moves by an integer of at most its `span`.
///
/// If the form cannot reach the modulus, it is zero as an integer. Its light terms are then zero by themselves if they
/// cannot reach what all the heavier terms are multiples of.
pub fn parts(form: &Form, span: impl Fn(Wire) -> u8) -> Vec<Form> {
    let size = |weight: Fr| BigUint::from(weight.min(-weight));
    let mut terms = Vec::from_iter(form.iter().map(|(&wire, &weight)| (size(weight), wire)));
    terms.sort();
    let mut reach: BigUint = terms.iter().map(|(size, wire)| size * span(*wire)).sum();
    if reach >= Fr::MODULUS.into() {
        return Vec::new();
    }
    let (mut parts, mut part, mut divisor) = (Vec::new(), Form::new(), BigUint::ZERO);
    for (mut size, wire) in terms.into_iter().rev() {
        part.insert(wire, form[&wire]);
        reach -= &size * span(wire);
        while size != BigUint::ZERO {
            (divisor, size) = (size.clone(), divisor % size);
        }
        if reach < divisor {
            parts.push(std::mem::take(&mut part));
        }
    }
    parts
}
