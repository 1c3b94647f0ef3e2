//! One slice of one batch under way: what each task needs, and what is kept from one task to the next.

use std::mem;

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::Projective;
use bytes::Bytes;
use tracing::debug_span;
use tutti_verifier::Rejected;

use super::memory::Lease;
use super::rounds::basis::OnDomain;
use super::rounds::product::{Product, product};
use super::rounds::quotient::high::{High, high};
use super::rounds::quotient::low::low;
use super::rounds::wires::Key;
use super::rounds::{Slice, opening};
use crate::challenges::{self, AfterProduct, AfterWires, SliceChallenges};
use crate::{Curve, SliceKey, Task, compressed};

/// One slice's witness, and whatever has been worked out from it so far.
///
/// Each result is kept with the challenges that it was made from, and is made again when a task brings others.
pub struct SliceRun<C: Curve> {
    slice: Slice<C::Scalar>,
    product: Option<Product<C::Scalar>>,
    quotient: Quotient<C::Scalar>,
    /// This field is declared last so that it is dropped last: the columns above must be freed before the lease gives
    /// up their room.
    lease: Lease<C::Scalar>,
}

/// How far a run's quotient has been computed, and how many columns of memory that takes. Each step consumes the result
/// of the one before, so going back means starting again. To *fold* is to add up the pieces with powers of `α`.
///
/// ```text
/// Missing ──QuotientHigh──▶ High ──QuotientLow──▶ Pieces ──Values or Opening──▶ Folded
/// 0 columns                 5                     5                             1
/// ```
enum Quotient<F: tutti_kernels::Scalar> {
    Missing,
    High(High<F>),
    Pieces { made_from: (AfterWires<F>, AfterProduct<F>), pieces: Vec<OnDomain<F>> },
    Folded { made_from: (AfterWires<F>, AfterProduct<F>), alpha: F, sum: OnDomain<F> },
}

/// Why a task cannot be run. The fault is the caller's or the leader's, never the batch's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum ComputeError {
    #[error("{task:?} needs the challenges of {needed} rounds, and {given} came; ask again with all of them")]
    MissingChallenges { task: Task, needed: usize, given: usize },
    #[error("a challenge is malformed ({0}); check that the coordinator runs the same version")]
    MalformedChallenge(#[from] Rejected),
    #[error("{task:?} needs this slice's key; fetch it first")]
    MissingKey { task: Task },
}

impl<C: Curve> SliceRun<C> {
    pub(super) fn new(slice: Slice<C::Scalar>, lease: Lease<C::Scalar>) -> Self {
        SliceRun { slice, product: None, quotient: Quotient::Missing, lease }
    }

    /// Runs any task, after whatever it [needs](Task::needs) that is missing, and returns its reply.
    ///
    /// `key` is this slice's, if the task [needs it](Task::needs_key). `challenges` holds this slice's bytes from each
    /// round that has ended. Those that the task does not need are ignored.
    pub fn run(&mut self, task: Task, key: Option<&SliceKey<C>>, challenges: &[Bytes]) -> Result<Bytes, ComputeError> {
        let shape = self.slice.fixed.shape;
        let _span = debug_span!("task", slice = self.slice.fixed.id, task = task.name()).entered();
        let needed = task.challenges_needed();
        let missing = ComputeError::MissingChallenges { task, needed, given: challenges.len() };
        let challenges = &SliceChallenges::decode(shape.rows_log2, challenges.get(..needed).ok_or(missing)?)?;
        let key = key.filter(|key| task.needs_key() && key.bases.len() == shape.rows());
        let shifted = |key: &SliceKey<C>| self.lease.shifted_key(self.slice.fixed.id, key.id);
        let key = key.map(|key| shifted(key).map_or(Key::Plain(&key.bases), Key::Shifted));
        let key = key.ok_or(ComputeError::MissingKey { task });

        Ok(match task {
            Task::Witness => Bytes::new(),
            Task::A => point::<C>(key?.commit_wire(&self.slice, 0)),
            Task::B => point::<C>(key?.commit_wire(&self.slice, 1)),
            Task::C => point::<C>(key?.commit_wire(&self.slice, 2)),
            Task::Product => challenges::encode([self.product(challenges).total]),
            Task::Z => point::<C>(key?.commit(&self.product(challenges).z)),
            Task::QuotientHigh => {
                self.high_pieces();
                Bytes::new()
            }
            Task::H3 => commit::<C>(key?, self.high_pieces().first()),
            Task::H4 => commit::<C>(key?, self.high_pieces().last()),
            Task::QuotientLow => {
                self.pieces(challenges);
                Bytes::new()
            }
            Task::H0 => commit::<C>(key?, self.pieces(challenges).first()),
            Task::H1 => commit::<C>(key?, self.pieces(challenges).get(1)),
            Task::H2 => commit::<C>(key?, self.pieces(challenges).get(2)),
            Task::Values => challenges::encode(self.values(challenges)),
            Task::Opening => point::<C>(key?.commit(&self.opening(challenges))),
        })
    }

    fn product(&mut self, challenges: &SliceChallenges<C::Scalar>) -> &Product<C::Scalar> {
        let after_wires = challenges.after_wires;
        self.product.take_if(|product| product.made_from != after_wires);
        let make = || debug_span!("product").in_scope(|| product(&self.slice, after_wires));
        self.product.get_or_insert_with(make)
    }

    /// `H_3` and `H_4`, or nothing if the gates are plain.
    fn high_pieces(&mut self) -> &[OnDomain<C::Scalar>] {
        if matches!(self.quotient, Quotient::Missing | Quotient::Folded { .. })
            && let Some(high) = self.take_high()
        {
            self.quotient = Quotient::High(high);
        }
        match &self.quotient {
            Quotient::High(high) => &high.pieces,
            Quotient::Pieces { pieces, .. } => &pieces[3..],
            Quotient::Missing | Quotient::Folded { .. } => &[],
        }
    }

    /// Takes the quotient's high part out of the run, or works it out. With plain gates there is none.
    fn take_high(&mut self) -> Option<High<C::Scalar>> {
        if let Quotient::High(high) = mem::replace(&mut self.quotient, Quotient::Missing) {
            return Some(high);
        }
        self.lease.set_folded(false);
        (!self.slice.tables().plain).then(|| {
            let _span = debug_span!("quotient_high").entered();
            high(&self.slice, &mut self.lease.cosets_for_high(&self.slice))
        })
    }

    /// All the quotient's pieces, from `H_0` on.
    fn pieces(&mut self, challenges: &SliceChallenges<C::Scalar>) -> &[OnDomain<C::Scalar>] {
        let wanted = (challenges.after_wires, challenges.after_product);
        if !matches!(self.quotient, Quotient::Pieces { made_from, .. } if made_from == wanted) {
            self.product(challenges);
            let high = self.take_high();
            let _span = debug_span!("quotient_low").entered();
            let mut cosets = self.lease.cosets_for_low(&self.slice, self.z());
            let pieces = low(&self.slice, &mut cosets, high, challenges.after_wires, challenges.after_product);
            drop(cosets);
            self.quotient = Quotient::Pieces { made_from: wanted, pieces };
        }
        let Quotient::Pieces { pieces, .. } = &self.quotient else { unreachable!("the pieces were just made") };
        pieces
    }

    fn values(&mut self, challenges: &SliceChallenges<C::Scalar>) -> [C::Scalar; 16] {
        // The values need no quotient, but now that alpha is known, one that is here can shrink.
        self.fold(challenges);
        self.product(challenges);
        let at_alpha = self.lease.at_alpha(&self.slice.fixed, challenges.alpha);
        opening::values(&self.slice, self.z(), &at_alpha, challenges)
    }

    fn opening(&mut self, challenges: &SliceChallenges<C::Scalar>) -> OnDomain<C::Scalar> {
        let wanted = ((challenges.after_wires, challenges.after_product), challenges.alpha);
        if !matches!(self.quotient, Quotient::Folded { made_from, alpha, .. } if (made_from, alpha) == wanted) {
            self.pieces(challenges);
            self.fold(challenges);
        }
        self.product(challenges);
        let Quotient::Folded { sum, .. } = &self.quotient else { unreachable!("the pieces were just folded") };
        let at_alpha = self.lease.at_alpha(&self.slice.fixed, challenges.alpha);
        opening::opening(&self.slice, self.z(), sum, &at_alpha, challenges)
    }

    /// Folds the quotient's pieces into one, if the run has those of these challenges.
    fn fold(&mut self, challenges: &SliceChallenges<C::Scalar>) {
        if let Quotient::Pieces { made_from, ref pieces } = self.quotient
            && made_from == (challenges.after_wires, challenges.after_product)
        {
            let sum = opening::fold(&self.slice, pieces, challenges.alpha);
            self.quotient = Quotient::Folded { made_from, alpha: challenges.alpha, sum };
            self.lease.set_folded(true);
        }
    }

    /// The running product that [`SliceRun::product`] made last.
    fn z(&self) -> &OnDomain<C::Scalar> {
        &self.product.as_ref().expect("the product was just made").z
    }
}

/// The commitment to a piece of the quotient. One that plain gates lack is zero.
fn commit<C: Curve>(key: Key<C::G1>, piece: Option<&OnDomain<C::Scalar>>) -> Bytes {
    point::<C>(piece.map(|piece| key.commit(piece)).unwrap_or_default())
}

fn point<C: Curve>(point: Projective<C::G1>) -> Bytes {
    compressed::compress::<C>(point.into_affine())
}
