//! One slice of one batch under way: what each task needs, and what is kept from one task to the next.

mod quotient;
mod size;

use std::sync::Arc;

use ark_ec::CurveGroup;
use ark_ec::short_weierstrass::Projective;
use bytes::Bytes;
use tracing::debug_span;
use tutti_circuit::{Circuit, Unavailable};
use tutti_verifier::Rejected;

use self::quotient::{Of, Quotient, residue_at_alpha};
use self::size::RunSize;
use super::memory::at_alpha::AtAlpha;
use super::memory::loaded::Lease;
use super::rounds::basis::OnDomain;
use super::rounds::opening::Evaluated;
use super::rounds::product::{Product, product};
use super::rounds::quotient::{LOW_COSETS, Polynomial};
use super::rounds::{Slice, opening};
use crate::challenges::{self, SliceChallenges};
use crate::pieces::PARTS;
use crate::{Curve, SliceKey, Task, compressed};

/// One slice's witness, its running product, and whatever the budget lets it cache.
///
/// Each result is kept with the challenges that it was made from, and is made again when a task brings others.
pub struct SliceRun<C: Curve> {
    slice: Slice<C::Scalar>,
    product: Option<Product<C::Scalar>>,
    quotient: Quotient<C::Scalar>,
    at_alpha: Option<WithAlpha<C::Scalar>>,
    size: RunSize<C::Scalar>,
    /// This field is declared last so that it is dropped last: the columns above must be freed before the lease gives
    /// up their room.
    lease: Lease<C::Scalar>,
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
    #[error("this slice is in no size of {active} slices; check that the coordinator has the same keys")]
    UnknownSize { active: u32 },
    #[error("this slice's links at the batch's size cannot be loaded: {0}")]
    MissingLinks(#[from] Unavailable),
}

impl<C: Curve> SliceRun<C> {
    pub(super) fn new(circuit: Arc<dyn Circuit<C::Scalar>>, slice: Slice<C::Scalar>, lease: Lease<C::Scalar>) -> Self {
        let size = RunSize::whole(circuit, lease.slice.clone());
        SliceRun { slice, product: None, quotient: Quotient::default(), at_alpha: None, size, lease }
    }

    /// Runs any task, after whatever it [needs](Task::needs) that is missing, and returns its reply.
    ///
    /// `key` is this slice's, if the task [needs it](Task::needs_key). `challenges` holds this slice's bytes from each
    /// round that has ended. Those that the task does not need change no reply.
    pub fn run(&mut self, task: Task, key: Option<&SliceKey<C>>, challenges: &[Bytes]) -> Result<Bytes, ComputeError> {
        let shape = self.slice.fixed.shape;
        let _span = debug_span!("task", slice = self.slice.fixed.id, task = task.name()).entered();
        let needed = task.challenges_needed();
        let missing = ComputeError::MissingChallenges { task, needed, given: challenges.len() };
        let is_low_due = challenges.len() >= Task::QuotientLow.challenges_needed();
        let challenges = &SliceChallenges::decode(shape.rows_log2, challenges.get(..needed).ok_or(missing)?)?;
        let key = key.filter(|key| key.bases.len() == shape.rows()).ok_or(ComputeError::MissingKey { task });
        if task.needs_key() {
            key.clone()?;
        }
        if needed > 0 {
            self.set_size(challenges.smaller_size)?;
            self.make_product(challenges);
        }
        let of = Of { slice: &self.slice, loaded: &self.lease.slice };
        let product = || self.product.as_ref().expect("the product was just made");
        let is_plain = self.slice.tables().plain;

        Ok(match task {
            Task::Witness => Bytes::new(),
            Task::A => point::<C>(key?.commit_wire(of.slice, of.loaded, 0)),
            Task::B => point::<C>(key?.commit_wire(of.slice, of.loaded, 1)),
            Task::C => point::<C>(key?.commit_wire(of.slice, of.loaded, 2)),
            Task::Product => challenges::encode([product().total]),
            Task::Z => point::<C>(key?.commit(&product().z)),
            Task::QuotientHigh if is_plain => Bytes::new(),
            Task::H3 | Task::H4 if is_plain => point::<C>(Projective::default()),
            Task::QuotientHigh => {
                self.quotient.high(of, is_low_due);
                Bytes::new()
            }
            Task::WireCosets => {
                // A slice that is not at home has yet to cache its own `S`, which `QuotientLow` would do after the seal.
                if of.loaded.has_ample_memory() {
                    of.loaded.fill_caches();
                }
                (0..3).for_each(|wire| self.quotient.extend(of, Polynomial::Wire(wire), None));
                Bytes::new()
            }
            Task::ProductCosets => {
                self.quotient.extend(of, Polynomial::Product, Some(&product().z));
                Bytes::new()
            }
            Task::QuotientLow => {
                self.quotient.residues(of, product(), challenges.after_product);
                Bytes::new()
            }
            Task::R1 | Task::R2 | Task::R3 | Task::H3 | Task::H4 => {
                let part = PARTS.iter().position(|&part| part == task).expect("these tasks commit to the parts");
                let commitment = match part.checked_sub(LOW_COSETS) {
                    Some(index) => key?.commit(&self.quotient.high(of, is_low_due)[index]),
                    None => key?.commit(&self.quotient.residues(of, product(), challenges.after_product)[part]),
                };
                self.quotient.on_committed(of, part);
                point::<C>(commitment)
            }
            Task::Values => challenges::encode(self.values(challenges)),
            Task::Opening => point::<C>(key?.commit(&self.opening(challenges))),
        })
    }

    fn make_product(&mut self, challenges: &SliceChallenges<C::Scalar>) {
        if self.product.as_ref().is_some_and(|product| product.made_from == challenges.after_wires) {
            return;
        }
        let _span = debug_span!("product").entered();
        (self.product, self.at_alpha) = (None, None);
        self.quotient.forget_product();
        self.product = Some(product(&self.slice, challenges.after_wires));
    }

    fn values(&mut self, challenges: &SliceChallenges<C::Scalar>) -> [C::Scalar; 16] {
        let of = Of { slice: &self.slice, loaded: &self.lease.slice };
        // The values need no quotient, but now that alpha is known, one that is here can shrink.
        self.quotient.fold(of, challenges.after_product, challenges.alpha);
        let (_, evaluated) = self.evaluate(challenges.alpha);
        opening::values(&self.slice, &evaluated, challenges)
    }

    fn opening(&mut self, challenges: &SliceChallenges<C::Scalar>) -> OnDomain<C::Scalar> {
        let of = Of { slice: &self.slice, loaded: &self.lease.slice };
        let kept = self.quotient.fold(of, challenges.after_product, challenges.alpha);
        // This is a run's last task, unless a round is repeated.
        self.quotient = Quotient::default();
        let (at_alpha, evaluated) = self.evaluate(challenges.alpha);
        let of = Of { slice: &self.slice, loaded: &self.lease.slice };
        let product = self.product.as_ref().expect("the product was just made");
        let folded =
            kept.unwrap_or_else(|| Arc::new(residue_at_alpha(of, product, challenges.after_product, &at_alpha)));
        opening::opening(of.slice, product, &folded, (&evaluated, &of.loaded.lagranges(&at_alpha)), challenges)
    }

    fn evaluate(&mut self, alpha: C::Scalar) -> WithAlpha<C::Scalar> {
        self.at_alpha.take_if(|(at_alpha, _)| at_alpha.alpha != alpha);
        let (loaded, product) = (&self.lease.slice, self.product.as_ref().expect("the product was just made"));
        let evaluate = || {
            let at_alpha = loaded.at_alpha(alpha);
            let lagranges = loaded.lagranges(&at_alpha);
            let of_template = at_alpha.values(self.slice.tables(), &lagranges);
            (at_alpha, opening::evaluate(&self.slice, &product.z, &lagranges, of_template))
        };
        self.at_alpha.get_or_insert_with(evaluate).clone()
    }
}

/// What a run shares with others at an `α`, and its own values there.
type WithAlpha<F> = (Arc<AtAlpha<F>>, Evaluated<F>);

fn point<C: Curve>(point: Projective<C::G1>) -> Bytes {
    compressed::compress::<C>(point.into_affine())
}
