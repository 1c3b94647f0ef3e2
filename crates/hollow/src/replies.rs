//! Replies that add up to a valid proof of [`Level`](crate::circuit::Level), at a few microseconds each.
//!
//! A proof holds only the sum of each task's points over the slices. So slice 0 sends that whole sum, which takes one
//! multiplication. To make the leader decode and add as much as it would for a real fleet, every even slice adds a
//! random point, and the odd slice after it takes that point away again. The 16 values are each slice's true ones.

use std::hash::{BuildHasher, RandomState};

use anyhow::Result;
use ark_bn254::Fr;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field};
use bytes::Bytes;
use tutti_circuit::SliceId;
use tutti_circuit::batch::Reader;
use tutti_kernels::{Bases, dot};
use tutti_prover::compressed::compress;
use tutti_prover::{Bn254, CoordinatorKey, Round, Task};
use tutti_verifier::domain::{column_shifts, delta, powers, root_of_unity};
use tutti_verifier::encoding::words;

use crate::circuit::{gate, scalar, scale_of, wire_scales, wires};

type Point = tutti_verifier::Point<Bn254>;

/// Enough that a worker seldom sends one point twice, which its link would shorten.
const RANDOM_POINTS: usize = 1 << 14;
/// Where the weights of `Sa`, `Sb` and `Sc` are among the challenges of the last round.
const SIGMA_WEIGHTS: std::ops::Range<usize> = 7..10;

pub struct Replies {
    /// The commitments to the three wires, at a scale of 1.
    wires: [Point; 3],
    /// The commitment to the column that is 1 in each active slice.
    ones: Point,
    /// `δ·μ^i`, for each slice.
    labels: Vec<Fr>,
    /// Each random point, with its encoding and that of its negative.
    random_points: Vec<(Point, [Bytes; 2])>,
    picker: RandomState,
}

impl Replies {
    pub fn new(key: &CoordinatorKey<Bn254>) -> Self {
        let shape = key.shape();
        let weights = Bases::from_points(&Vec::from_iter(key.slice_weights()));
        let commit = |value: &dyn Fn(SliceId) -> Fr| weights.msm(&Vec::from_iter((0..shape.active).map(value)));
        let logs = Vec::from_iter((0..RANDOM_POINTS).map(|_| scalar(&mut rand::rng())));
        let points = Bases::multiples_of_generator(&logs);
        let encoded = |point: Point| (point, [point, -point].map(compress::<Bn254>));
        let (ys, delta) = (powers(root_of_unity::<Fr>(shape.slices.ilog2())), delta::<Fr>());
        Replies {
            wires: [0, 1, 2].map(|wire| commit(&|slice| wires(slice, Fr::ONE)[wire]).into_affine()),
            ones: commit(&|_| Fr::ONE).into_affine(),
            labels: ys.take(shape.active as usize).map(|y| delta * y).collect(),
            random_points: (0..RANDOM_POINTS).map(|k| encoded(points.point(k))).collect(),
            picker: RandomState::new(),
        }
    }

    /// A task's reply, which is the same on every worker.
    pub fn of(&self, slice: SliceId, task: Task, input: &[u8], challenges: &[Bytes]) -> Result<Bytes> {
        let scale = scale_of(input)?;
        Ok(match task {
            Task::Product => words([Fr::ONE]).into(),
            Task::Values => {
                let alpha: Fr = Reader::new(&challenges[Round::Quotient as usize]).scalar()?;
                let sigmas = column_shifts::<Fr>().map(|shift| shift * alpha + self.labels[slice as usize]);
                let (z, z_next, h) = (Fr::ONE, Fr::ONE, Fr::ZERO);
                words([&gate().selectors()[..], &sigmas, &wires(slice, scale), &[z, z_next, h]].concat()).into()
            }
            _ if task.needs_key() => {
                let pick = self.picker.hash_one((scale, slice / 2, task)) as usize;
                let (point, encodings) = &self.random_points[pick % RANDOM_POINTS];
                match slice {
                    0 => compress::<Bn254>((self.sum(task, scale, challenges)? + point).into_affine()),
                    _ => encodings[slice as usize % 2].clone(),
                }
            }
            _ => Bytes::new(),
        })
    }

    /// What all the slices' points for a task must add up to.
    fn sum(&self, task: Task, scale: Fr, challenges: &[Bytes]) -> Result<Point> {
        let wire = |wire: usize| (self.wires[wire] * wire_scales(scale)[wire]).into_affine();
        Ok(match task {
            Task::A => wire(0),
            Task::B => wire(1),
            Task::C => wire(2),
            Task::Z => self.ones,
            // Only the `u^s·X` of each `S` has a quotient, which is a constant.
            Task::Opening => {
                let weights = Reader::new(&challenges[Round::Values as usize]).scalars::<Fr>(SIGMA_WEIGHTS.end)?;
                (self.ones * dot(&weights[SIGMA_WEIGHTS], &column_shifts())).into_affine()
            }
            // Every piece of the quotient in X is zero.
            _ => Point::zero(),
        })
    }
}
