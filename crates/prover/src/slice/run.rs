//! One slice of one batch under way: what each piece needs, and what is kept from one piece to the next.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ark_ec::CurveGroup;
use ark_ff::Zero;
use bytes::Bytes;
use tutti_kernels::Column;
use tutti_verifier::domain::vanishing;
use tutti_verifier::{Challenges, Point, Rejected, encoding};
use tutti_work::{Piece, Round};

use super::commitment::Commitment;
use super::product::{self, Product};
use super::quotient::Tenant;
use super::stage::{PASS_COST, Pace, Stage};
use super::{Slice, opening};
use crate::told::{self, Carrying, Mixing, Weighting};
use crate::{Curve, SliceKey};

/// How many MSMs a run keeps under way: the one in hand, and one that filled a wait until it was interrupted.
const MSMS_UNDER_WAY_MAX: usize = 2;

/// One slice's witness, and whatever has been worked out from it so far.
pub struct SliceRun<C: Curve> {
    slice: Arc<Slice<C::Scalar>>,
    /// The challenges that the stages and MSMs below were begun with.
    challenges: Vec<Bytes>,
    product: Stage<Arc<Product<C::Scalar>>>,
    quotient: Tenant<C::Scalar>,
    msms: Vec<(Piece, Commitment<C::G1>)>,
    msm_count: Arc<AtomicU64>,
}

/// Why a request cannot be answered. It is the asker's fault, never the batch's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum ComputeError {
    #[error("{piece:?} needs the challenges of {needed} rounds, and {given} came; ask again with all of them")]
    MissingChallenges { piece: Piece, needed: usize, given: usize },
    #[error("a challenge is malformed ({0}); check that the coordinator runs the same version")]
    MalformedChallenge(#[from] Rejected),
    #[error("{piece:?} needs this slice's key; fetch it first")]
    MissingKey { piece: Piece },
}

/// The challenges that a piece needs, decoded. Those of later rounds are zero.
struct Told<F> {
    mixing: Mixing<F>,
    carrying: Carrying<F>,
    alpha: F,
    weighting: Weighting<F>,
}

impl<C: Curve> SliceRun<C> {
    pub(super) fn new(slice: Slice<C::Scalar>, msm_count: Arc<AtomicU64>) -> Self {
        let slice = Arc::new(slice);
        let quotient = Tenant::new(slice.clone());
        SliceRun { slice, challenges: Vec::new(), product: Stage::Waiting, quotient, msms: Vec::new(), msm_count }
    }

    /// Computes any piece, in any order, doing only what that piece needs.
    ///
    /// `key` is this slice's; [`Piece::Values`] and [`Piece::Audit`] need none. `challenges` holds this slice's
    /// bytes from each finished round. Where they differ from an earlier call's, what depended on them is dropped.
    ///
    /// `pace` hears each step's nominal cost, in MSMs, after the step. If it breaks, this returns `None`, and a later
    /// call goes on from there. Only where memory runs short is work that was put aside dropped to make room.
    pub fn compute(
        &mut self,
        piece: Piece,
        key: Option<&SliceKey<C>>,
        challenges: &[Bytes],
        pace: &mut dyn FnMut(f32) -> ControlFlow<()>,
    ) -> Result<Option<Bytes>, ComputeError> {
        let (needed, given) = (piece.challenges_needed(), challenges.len());
        let challenges = challenges.get(..needed).ok_or(ComputeError::MissingChallenges { piece, needed, given })?;
        let told = self.decode(challenges)?;
        self.adopt(challenges);
        let flow = match piece {
            Piece::Audit => ControlFlow::Continue(told::encode([product::audit(&self.slice, told.mixing)])),
            Piece::Values => self.values(&told, pace),
            Piece::H3 | Piece::H4 if self.slice.tables().plain => {
                ControlFlow::Continue(encoding::points::<C>([Point::<C>::identity()]).into())
            }
            _ => {
                let key = key.filter(|key| key.bases.len() == self.slice.shape.rows());
                self.commit(piece, key.ok_or(ComputeError::MissingKey { piece })?, &told, pace)
            }
        };
        Ok(flow.continue_value())
    }

    fn decode(&self, challenges: &[Bytes]) -> Result<Told<C::Scalar>, Rejected> {
        let [alpha] = challenges.get(2).map(|bytes| told::decode(bytes)).transpose()?.unwrap_or_default();
        if vanishing::<C::Scalar>(self.slice.shape.rows_log2, alpha).is_zero() {
            return Err(Rejected::ChallengeOnDomain);
        }
        Ok(Told {
            mixing: challenges.first().map(|bytes| Mixing::decode(bytes)).transpose()?.unwrap_or_default(),
            carrying: challenges.get(1).map(|bytes| Carrying::decode(bytes)).transpose()?.unwrap_or_default(),
            alpha,
            weighting: challenges.get(3).map(|bytes| Weighting::decode(bytes)).transpose()?.unwrap_or_default(),
        })
    }

    /// Drops all that was begun with other challenges than these.
    fn adopt(&mut self, challenges: &[Bytes]) {
        let agreed = self.challenges.iter().zip(challenges).take_while(|(old, new)| old == new).count();
        if agreed == challenges.len() {
            return;
        }
        self.challenges = challenges.to_vec();
        self.msms.retain(|(piece, _)| piece.challenges_needed() <= agreed);
        if agreed < Piece::Z.challenges_needed() {
            self.product = Stage::Waiting;
        }
        if agreed < Piece::H0.challenges_needed() {
            self.quotient.visit().forget_challenges();
        }
    }

    fn commit(&mut self, piece: Piece, key: &SliceKey<C>, told: &Told<C::Scalar>, pace: &mut Pace) -> Reply {
        let index = match self.msms.iter().position(|(under_way, _)| *under_way == piece) {
            Some(index) => index,
            None => {
                if piece.round() >= Round::Quotient {
                    // A worker never interrupts rounds 1 and 2 for these, so their MSMs here are no longer wanted.
                    self.msms.retain(|(other, _)| other.round() >= Round::Quotient);
                }
                self.msms.drain(..self.msms.len().saturating_sub(MSMS_UNDER_WAY_MAX - 1));
                let msm = self.start_msm(piece, told, pace)?;
                self.msms.push((piece, msm));
                self.msms.len() - 1
            }
        };
        let msm = &mut self.msms[index].1;
        let sum = loop {
            let (cost, sum) = msm.step(&key.bases);
            let flow = pace(cost);
            match sum {
                Some(sum) => break sum,
                None => flow?,
            }
        };
        self.msms.remove(index);
        self.msm_count.fetch_add(1, Ordering::Relaxed);
        let mut reply = encoding::points::<C>([sum.into_affine()]);
        if piece == Piece::Z {
            reply.extend(encoding::word(self.product(told, pace)?.total));
        }
        ControlFlow::Continue(reply.into())
    }

    fn start_msm(
        &mut self,
        piece: Piece,
        told: &Told<C::Scalar>,
        pace: &mut Pace,
    ) -> ControlFlow<(), Commitment<C::G1>> {
        let after = |first: Piece| piece as usize - first as usize;
        ControlFlow::Continue(match piece {
            Piece::A | Piece::B | Piece::C => Commitment::to_wire(&self.slice, after(Piece::A)),
            Piece::Z => Commitment::to(&self.product(told, pace)?.z),
            Piece::H0 | Piece::H1 | Piece::H2 => Commitment::to(&self.low(told, pace)?[after(Piece::H0)]),
            Piece::H3 | Piece::H4 => {
                Commitment::to(self.quotient.occupy().high(pace)?.as_ref().map_or(&[], |high| &high[after(Piece::H3)]))
            }
            Piece::Opening => Commitment::to(&self.opening(told, pace)?),
            Piece::Values | Piece::Audit => unreachable!("{piece:?} is no commitment"),
        })
    }

    fn product(&mut self, told: &Told<C::Scalar>, pace: &mut Pace) -> ControlFlow<(), Arc<Product<C::Scalar>>> {
        let stage = self.product.begin(|meter| product::product(self.slice.clone(), told.mixing, meter));
        stage.advance(pace).map_continue(|product| product.clone())
    }

    fn low(&mut self, told: &Told<C::Scalar>, pace: &mut Pace) -> ControlFlow<(), Arc<[Column<C::Scalar>; 3]>> {
        let product = self.product(told, pace)?;
        let mut quotient = self.quotient.occupy();
        if self.slice.room.is_short() && !quotient.is_done() {
            self.msms.clear();
        }
        quotient.low(product, (told.mixing, told.carrying), pace)
    }

    fn values(&mut self, told: &Told<C::Scalar>, pace: &mut Pace) -> Reply {
        let Told { mixing: Mixing { eta, gamma }, carrying, alpha, .. } = *told;
        let challenges = Challenges { eta, gamma, lambda: carrying.lambda, alpha, ..Default::default() };
        let product = self.product(told, pace)?;
        let values = opening::values(&self.slice, &product.z, &challenges, carrying);
        let _too_late_to_break = pace(3.0 * PASS_COST);
        ControlFlow::Continue(told::encode(values))
    }

    fn opening(&mut self, told: &Told<C::Scalar>, pace: &mut Pace) -> ControlFlow<(), Column<C::Scalar>> {
        let (slice, product, low) = (self.slice.clone(), self.product(told, pace)?, self.low(told, pace)?);
        let high = self.quotient.occupy().high(pace)?;
        let quotient: Vec<_> = low.iter().chain(high.iter().flat_map(|high| &**high)).collect();
        let at = (told.carrying.w, told.alpha);
        let f = opening::linearised(&slice, &product.z, &quotient, at, &told.weighting);
        let opening = opening::opening(&slice, &f, &product.z, at);
        // A break here would lose the column. The MSM keeps it, and can break after its first step.
        let _too_soon_to_break = pace(3.0 * PASS_COST);
        ControlFlow::Continue(opening)
    }
}

/// A piece's bytes, or a break.
type Reply = ControlFlow<(), Bytes>;
