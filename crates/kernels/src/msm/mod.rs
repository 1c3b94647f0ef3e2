//! Multi-scalar multiplication.
//!
//! Pippenger's method: a [`plan`] cuts the scalars into windows of signed [`digits`], and each point goes into the one
//! of a window's [`buckets`] that its digit names. The points are [`sort`]ed by bucket first, so all that is left is to
//! find the [`sums`] of many sets. With [`shifted`] copies of the points, several windows share one set of buckets.

mod bases;
mod buckets;
mod digits;
mod multiples;
mod plan;
mod shifted;
mod sort;
pub(crate) mod sums;

use std::iter;
use std::sync::atomic::{AtomicUsize, Ordering};

use ark_ec::short_weierstrass::Projective;
use ark_ff::{AdditiveGroup, PrimeField};
pub use bases::Bases;
use buckets::Buckets;
use digits::Digits;
use plan::{Plan, Windows};
use rayon::prelude::*;
pub use shifted::{ShiftedBases, Shifting};

use crate::interface::batch::Term;
use crate::interface::digits::BLOCK_LEN;
use crate::{Column, Group, backend};

/// A column's memory has room for this many terms a row.
const TERMS_PER_ROW: usize = 8;

/// Takes and touches the memory that one thread needs for MSMs of `len` points.
pub fn warm_msm<G: Group>(len: usize) {
    let (buckets, terms) = largest_task::<G>(len, rayon::current_num_threads());
    sums::warm::<G>(buckets, terms);
}

/// About how much memory that is, for one thread of a pool of `threads`. An MSM also borrows columns.
pub fn msm_thread_bytes<G: Group>(len: usize, threads: usize) -> usize {
    let (buckets, terms) = largest_task::<G>(len, threads);
    sums::thread_bytes::<G>(buckets, terms)
}

/// The most buckets and terms of a task, with or without shifted copies.
fn largest_task<G: Group>(len: usize, threads: usize) -> (usize, usize) {
    let even = Windows::even(G::ScalarField::MODULUS_BIT_SIZE as usize, len);
    let shifted = even.map(|windows| Plan::shifted(windows, windows.count, 1).task_buckets());
    (shifted.fold(plain_plan::<G>(len, threads).task_buckets(), usize::max), TERMS_PER_ROW * len)
}

fn plain_plan<G: Group>(len: usize, threads: usize) -> Plan {
    Plan::new(len, G::ScalarField::MODULUS_BIT_SIZE as usize, threads)
}

/// The sum of each point times its scalar. `points` holds as many copies of `copy_len` points as the plan reads.
///
/// `plan` is given the number of scalars, without the zeros at their end.
fn msm<G: Group>(
    points: &[G::Point],
    copy_len: usize,
    scalars: &[G::ScalarField],
    plan: impl FnOnce(usize) -> Plan,
) -> Projective<G> {
    let used = |scalars: &[G::ScalarField]| scalars.iter().rposition(|scalar| *scalar != G::ScalarField::ZERO);
    let blocks = scalars.par_chunks(BLOCK_LEN).enumerate();
    let len = blocks.filter_map(|(block, scalars)| Some(block * BLOCK_LEN + used(scalars)? + 1)).max().unwrap_or(0);
    assert!(len <= copy_len, "{len} scalars for {copy_len} points");
    let plan = plan(len);
    let digits = Digits::new(scalars, len, plan.windows, backend::kernels::<G>());
    let buckets = Buckets::<G> { points, copy_len, digits: &digits, plan: &plan };

    // Each thread sorts in a room of its own, and the rooms are cut from columns, which the pool has.
    let threads = rayon::current_num_threads().min(plan.tasks.len());
    let room_len = len.max(1) * plan.task_windows();
    let rows = scalars.len().max(room_len.div_ceil(TERMS_PER_ROW));
    let columns = threads.div_ceil(TERMS_PER_ROW * rows / room_len);
    let mut columns = Vec::from_iter((0..columns).map(|_| Column::<G::ScalarField>::stale(rows)));
    let memory = columns.iter_mut().map(|column| bytemuck::cast_slice_mut::<_, Term>(column.bytes_mut()));
    let rooms = Vec::from_iter(memory.flat_map(|terms| terms.chunks_exact_mut(room_len)).take(threads));

    // A thread takes tasks that nobody has begun. When there is none, it steals batches from those under way.
    let next_task = AtomicUsize::new(0);
    let work = |room: &mut [Term]| {
        let tasks = iter::from_fn(|| plan.tasks.get(next_task.fetch_add(1, Ordering::Relaxed)));
        Vec::from_iter(tasks.flat_map(|sets| sets.clone().zip(buckets.sums(sets.clone(), room))))
    };
    let parts: Vec<_> = rooms.into_par_iter().with_max_len(1).flat_map_iter(work).collect();
    let mut sums = vec![Projective::ZERO; plan.sets];
    parts.into_iter().for_each(|(set, sum)| sums[set] += sum);
    sums.iter().enumerate().rev().fold(Projective::ZERO, |higher, (set, sum)| {
        plan.windows.span(set).fold(higher, |higher, _| higher.double()) + sum
    })
}
