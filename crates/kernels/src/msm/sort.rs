//! A counting sort of additions by their targets.

use crate::buffer::{Reusable, prefetch};
use crate::interface::batch::{LANES, Term};
use crate::interface::digits::Addition;

/// The most additions that are handed over at a time.
pub(super) const RUN_LEN: usize = 256;

static BOUNDS: Reusable<Vec<u32>> = Reusable::new();

/// Sorts the terms of some additions into `terms`, and lends `work` the bounds and terms of each target's set.
///
/// `list` is called twice, and hands over the same additions each time, in runs.
pub(super) fn by_target<T>(
    targets: usize,
    list: impl Fn(&mut dyn FnMut(&[Addition])),
    terms: &mut [Term],
    work: impl FnOnce(&[u32], &[Term]) -> T,
) -> T {
    BOUNDS.borrow(|bounds| {
        bounds.clear();
        bounds.resize(targets + 1, 0);
        let bounds = &mut bounds[..];
        list(&mut |additions| count(additions, bounds));
        // Each count becomes its set's end, and filling the set moves that to its start.
        let mut end = 0;
        for bound in bounds.iter_mut() {
            end += *bound;
            *bound = end;
        }
        list(&mut |additions| place(additions, bounds, terms));
        work(bounds, terms)
    })
}

#[inline(never)]
fn count(additions: &[Addition], counts: &mut [u32]) {
    for_each_target(additions, |_, target| counts[target] += 1);
}

/// The places are found and prefetched first, so that the stores do not each wait for memory.
#[inline(never)]
fn place(additions: &[Addition], ends: &mut [u32], terms: &mut [Term]) {
    let mut places = [0; RUN_LEN];
    for_each_target(additions, |index, target| {
        ends[target] -= 1;
        places[index % RUN_LEN] = ends[target];
        prefetch(terms.as_ptr().wrapping_add(ends[target] as usize));
    });
    for (additions, places) in additions.chunks(LANES).zip(places.as_chunks::<LANES>().0) {
        for (addition, place) in additions.iter().zip(*places) {
            terms[place as usize] = addition.term;
        }
    }
}

/// Some clouds forbid a load to pass an earlier store of unknown address, so several targets are read before any store.
#[inline(always)]
fn for_each_target(additions: &[Addition], mut visit: impl FnMut(usize, usize)) {
    let (groups, rest) = additions.as_chunks::<LANES>();
    for (first, group) in (0..).step_by(LANES).zip(groups) {
        for (lane, target) in group.map(|addition| addition.target).into_iter().enumerate() {
            visit(first + lane, target as usize);
        }
    }
    (LANES * groups.len()..).zip(rest).for_each(|(index, addition)| visit(index, addition.target as usize));
}
