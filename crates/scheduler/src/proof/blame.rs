//! Telling a wrong worker from an invalid batch.
//!
//! When two workers disagree, either may be wrong. So nobody is convicted then: what each said is kept, the slice is
//! redone, and the verified proof settles it. A batch fails only when the coordinator's own check finds it invalid.

use std::collections::BTreeMap;

use bytes::Bytes;
use tutti_work::{Piece, Pieces, Round, SliceId};

use super::{Phase, Proof};
use crate::cluster::{Author, Cluster, WorkerId};
use crate::{Action, Note, Order, Outcome, Tag};

/// The most that is kept of replaced and conflicting replies, for each slice of the batch.
const STATEMENTS_PER_SLICE_MAX: usize = 64;

/// The most doubts remembered for a slice. Beyond that the oldest are forgiven.
const DOUBTS_MAX: usize = 64;

/// The evidence on a batch that has gone wrong.
#[derive(Debug, Default)]
pub(super) struct Inquiry {
    statements: Vec<Statement>,
    /// The coordinator's own checks, by slice. `None` is the whole batch. One that fails ends the proof.
    checks: BTreeMap<Option<SliceId>, Check>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Check {
    Ordered,
    Passed,
}

/// A reply that is not in the proof.
#[derive(Debug, PartialEq)]
struct Statement {
    author: Author,
    slice: SliceId,
    piece: Piece,
    tag: Option<Tag>,
    bytes: Bytes,
}

impl Proof {
    /// A worker says that the slice's input is invalid. While the coordinator checks, another worker tries the slice.
    pub fn take_refusal(&mut self, worker: WorkerId, slice: SliceId, cluster: &mut Cluster) {
        let slot = &mut self.slots[slice as usize];
        slot.remove_runner(worker, cluster);
        if !slot.was_refused_by(worker) {
            slot.refusals.push(cluster.author(worker));
        }
        self.order_check(Some(slice), cluster);
        self.judge(cluster);
        self.cover(slice, cluster);
    }

    pub fn take_check(&mut self, slice: Option<SliceId>, result: Result<(), String>, cluster: &mut Cluster) {
        if let Err(reason) = result {
            self.outcome.get_or_insert(Outcome::Failure(reason));
            return;
        }
        self.inquiry.checks.insert(slice, Check::Passed);
        self.judge(cluster);
    }

    pub(super) fn is_being_checked(&self) -> bool {
        self.inquiry.checks.values().any(|&check| check == Check::Ordered)
    }

    /// Nobody can take a slice. If it is an audit that nobody can do, the coordinator gives its own opinion.
    pub(super) fn seek_second_opinion(&mut self, cluster: &mut Cluster) {
        if self.phase == Phase::Auditing {
            self.order_check(None, cluster);
        }
    }

    /// A second copy of a piece came in. If it differs, one of the two will be convicted.
    pub(super) fn compare(&mut self, author: Author, slice: SliceId, piece: Piece, bytes: Bytes) {
        if self.slots[slice as usize].replies[piece as usize] != bytes {
            self.record(author, slice, piece, bytes);
        }
    }

    /// These pieces are not even encodings, which needs no second opinion.
    pub(super) fn reject(&mut self, pieces: &[(SliceId, Piece)], cluster: &mut Cluster) {
        for &(slice, piece) in pieces {
            let slot = &mut self.slots[slice as usize];
            let author = slot.authors[piece as usize];
            slot.drop_pieces(piece.into(), cluster);
            self.convicts.push((author, format!("its piece {piece:?} of slice {slice} was malformed")));
            self.doubt(author.worker, slice, cluster);
        }
        let round = pieces.iter().map(|(_, piece)| piece.round()).fold(self.round, Round::min);
        self.open_round(round, cluster);
    }

    /// A worker has been proven wrong, so what else it gave is redone now and not when this proof fails to verify.
    pub fn distrust(&mut self, author: Author, cluster: &mut Cluster) {
        let mut dropped = Pieces::NONE;
        for slot in self.slots.iter_mut().filter(|_| self.outcome.is_none()) {
            let given =
                (slot.have - Piece::Audit).iter().filter(|&piece| slot.authors[piece as usize] == author).collect();
            slot.drop_pieces(given, cluster);
            dropped = dropped | given;
        }
        if let Some(round) = dropped.iter().map(Piece::round).find(|&round| round <= self.round) {
            self.open_round(round, cluster);
        }
    }

    /// Has other workers redo these slices.
    pub(super) fn dispute(&mut self, slices: &[SliceId], cluster: &mut Cluster) {
        for &slice in slices {
            let slot = &self.slots[slice as usize];
            let (have, replies, by_piece) = (slot.have, slot.replies.clone(), slot.authors);
            let mut authors = Vec::new();
            for piece in (have - Piece::Audit).iter() {
                self.record(by_piece[piece as usize], slice, piece, replies[piece as usize].clone());
                authors.push(by_piece[piece as usize].worker);
            }
            authors.sort_unstable();
            authors.dedup();
            authors.into_iter().for_each(|author| self.doubt(author, slice, cluster));
            let slot = &mut self.slots[slice as usize];
            slot.drop_pieces(have, cluster);
            slot.disputes += 1;
            // If it fails again, perhaps nobody can get it right.
            if slot.disputes > 1 {
                self.order_check(None, cluster);
            }
            cluster.note(Note::Disputed { job: self.job, slice });
        }
        self.open_round(Round::Wires, cluster);
        self.judge(cluster);
    }

    /// Asks another worker for each slice's product, since the carries do not close.
    pub(super) fn audit(&mut self, cluster: &mut Cluster) {
        self.slots.iter_mut().for_each(|slot| slot.drop_pieces(Piece::Audit.into(), cluster));
        self.open_phase(Phase::Auditing, cluster);
        self.judge(cluster);
    }

    /// Returns whether the audit agrees. If not, the slice is in dispute and the audit is over.
    pub(super) fn take_audit(&mut self, worker: WorkerId, slice: SliceId, bytes: Bytes, cluster: &mut Cluster) -> bool {
        let slot = &mut self.slots[slice as usize];
        if worker == slot.authors[Piece::Z as usize].worker {
            return false;
        }
        if is_product_of(&slot.replies[Piece::Z as usize], &bytes) {
            slot.have = slot.have | Piece::Audit;
            return true;
        }
        self.record(cluster.author(worker), slice, Piece::Audit, bytes);
        // The author is doubted twice over, or two workers that keep disagreeing would never change places.
        let author = self.slots[slice as usize].authors[Piece::Z as usize].worker;
        [worker, author].into_iter().for_each(|worker| self.doubt(worker, slice, cluster));
        self.dispute(&[slice], cluster);
        false
    }

    /// Every product has been seconded, so the batch breaks a copy. The coordinator's check will name it.
    pub(super) fn close_audit(&mut self, cluster: &mut Cluster) {
        self.order_check(None, cluster);
        self.judge(cluster);
    }

    /// The proof has verified, so whoever said otherwise was wrong.
    pub(super) fn convict_liars(&mut self) {
        for said in std::mem::take(&mut self.inquiry.statements) {
            let slot = &self.slots[said.slice as usize];
            let is_true = match said.piece {
                Piece::Audit => is_product_of(&slot.replies[Piece::Z as usize], &said.bytes),
                piece => slot.replies[piece as usize] == said.bytes,
            };
            if !is_true && said.tag == slot.tag(said.piece) {
                self.convicts
                    .push((said.author, format!("its piece {:?} of slice {} was wrong", said.piece, said.slice)));
            }
        }
        self.slices().for_each(|slice| self.convict_refusers(slice));
    }

    /// Acts on the coordinator's own checks that have passed.
    pub fn judge(&mut self, cluster: &mut Cluster) {
        if self.inquiry.checks.is_empty() {
            return;
        }
        for slice in self.slices() {
            if self.has_passed(None) || self.has_passed(Some(slice)) {
                self.convict_refusers(slice);
            }
        }
        // The batch is valid, and no audit has found the wrong product or can: all are redone.
        let is_audit_spent =
            || self.phase == Phase::Auditing && self.slices().all(|slice| self.is_idle(slice, cluster));
        if self.has_passed(None) && is_audit_spent() {
            self.dispute(&self.slices().collect::<Vec<_>>(), cluster);
        }
    }

    pub(super) fn has_passed(&self, slice: Option<SliceId>) -> bool {
        self.inquiry.checks.get(&slice) == Some(&Check::Passed)
    }

    fn is_idle(&self, slice: SliceId, cluster: &Cluster) -> bool {
        let mut responsive = self.slots[slice as usize].runners.iter().filter(|&&id| cluster[id].is_responsive());
        responsive.all(|&id| self.asked_of(id, slice, cluster).0 == Pieces::NONE)
    }

    fn convict_refusers(&mut self, slice: SliceId) {
        for author in self.slots[slice as usize].refusals.drain(..) {
            self.convicts.push((author, format!("it refused slice {slice}, which is valid")));
        }
    }

    pub(super) fn order_check(&mut self, slice: Option<SliceId>, cluster: &mut Cluster) {
        self.inquiry.checks.entry(slice).or_insert_with(|| {
            cluster.actions.push(Action::Check { job: self.job, slice });
            Check::Ordered
        });
    }

    /// Takes a worker off a slice. It is asked again only if nobody is less doubted, and then it starts afresh.
    fn doubt(&mut self, worker: WorkerId, slice: SliceId, cluster: &mut Cluster) {
        let slot = &mut self.slots[slice as usize];
        if slot.doubted.len() == DOUBTS_MAX {
            slot.doubted.remove(0);
        }
        slot.doubted.push(worker);
        slot.remove_runner(worker, cluster);
        cluster.send(worker, Order::Discard(slot.id));
    }

    fn record(&mut self, author: Author, slice: SliceId, piece: Piece, bytes: Bytes) {
        if self.inquiry.statements.len() < STATEMENTS_PER_SLICE_MAX * self.slots.len() {
            let tag = self.slots[slice as usize].tag(piece);
            self.inquiry.statements.push(Statement { author, slice, piece, tag, bytes });
        }
    }
}

/// Whether `product` is the `p_i` at the end of the piece `z`.
fn is_product_of(z: &[u8], product: &[u8]) -> bool {
    product.len() == 32 && z.ends_with(product)
}
