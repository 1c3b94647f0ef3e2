//! One slice of a proof: the pieces that are in, who gave them, and who is working on the rest.

use bytes::Bytes;
use tutti_work::{Piece, Pieces, Round, SliceReplies};

use super::poison::Tries;
use crate::cluster::{Author, Cluster, WorkerId};
use crate::{Cause, RunId, SliceView, Tag};

#[derive(Debug)]
pub(super) struct Slot {
    pub id: RunId,
    pub input: Bytes,
    pub replies: SliceReplies,
    pub authors: [Author; Piece::PROOF.len()],
    pub have: Pieces,
    /// The workers that have a run of this slice.
    pub runners: Vec<WorkerId>,
    /// Why it last needed a stand-in.
    pub stand_in: Option<Cause>,
    pub has_lost_worker: bool,
    /// Whether its worker was found crawling, so that help for it is not rationed.
    pub is_rescued: bool,
    /// A worker appears once for each time that its word on this slice was doubted.
    pub doubted: Vec<WorkerId>,
    /// The workers that say its input is invalid.
    pub refusals: Vec<Author>,
    pub disputes: u32,
    pub tries: Tries,
    /// All the work reported for it, in nominal MSMs.
    pub work: f32,
    /// One more than there are challenges.
    tags: Vec<Tag>,
}

impl Slot {
    pub fn new(id: RunId, input: Bytes) -> Slot {
        let mut tags = Vec::with_capacity(Round::ALL.len());
        tags.push(Tag::first(id));
        Slot {
            id,
            input,
            replies: SliceReplies::default(),
            authors: Default::default(),
            have: Pieces::NONE,
            runners: Vec::new(),
            stand_in: None,
            has_lost_worker: false,
            is_rescued: false,
            doubted: Vec::new(),
            refusals: Vec::new(),
            disputes: 0,
            tries: Tries::default(),
            work: 0.0,
            tags,
        }
    }

    /// The piece's tag, if its challenges are known.
    pub fn tag(&self, piece: Piece) -> Option<Tag> {
        self.tags.get(piece.challenges_needed()).copied()
    }

    pub fn take_challenge(&mut self, challenge: &[u8]) {
        self.tags.push(self.tags[self.tags.len() - 1].then(challenge));
    }

    pub fn keep(&mut self, piece: Piece, bytes: Bytes, author: Author) {
        self.replies[piece as usize] = bytes;
        self.authors[piece as usize] = author;
        self.have = self.have | piece;
    }

    /// Drops pieces. Workers that have already sent them will send them again when asked.
    pub fn drop_pieces(&mut self, pieces: Pieces, cluster: &mut Cluster) {
        if pieces.is_empty() {
            return;
        }
        self.have = self.have - pieces;
        for piece in (pieces - Piece::Audit).iter() {
            self.replies[piece as usize] = Bytes::new();
        }
        for &worker in &self.runners {
            let serial = cluster.next_serial();
            cluster[worker].run_mut(self.id).expect("a runner has a run").serial = serial;
        }
    }

    /// Drops all but the first `kept` challenges, and all that depended on them.
    pub fn rewind(&mut self, kept: usize, cluster: &mut Cluster) {
        let stale: Pieces = Piece::PROOF.into_iter().filter(|piece| piece.challenges_needed() > kept).collect();
        self.tags.truncate(kept + 1);
        self.drop_pieces(stale | Piece::Audit, cluster);
        for &worker in &self.runners {
            let run = cluster[worker].run_mut(self.id).expect("a runner has a run");
            (run.kept, run.begun) = (run.kept - stale, run.begun - stale);
            run.readiness.rewind(kept);
        }
    }

    /// Forgets a worker's run of this slice.
    pub fn remove_runner(&mut self, worker: WorkerId, cluster: &mut Cluster) {
        self.runners.retain(|&runner| runner != worker);
        cluster[worker].runs.retain(|run| run.id != self.id);
    }

    pub fn doubts(&self, worker: WorkerId) -> usize {
        self.doubted.iter().filter(|&&doubted| doubted == worker).count()
    }

    pub fn is_in_doubt(&self) -> bool {
        !self.doubted.is_empty() || !self.refusals.is_empty()
    }

    pub fn was_refused_by(&self, worker: WorkerId) -> bool {
        self.refusals.iter().any(|refuser| refuser.worker == worker)
    }

    pub fn view(&self, cluster: &Cluster) -> SliceView {
        let missing = cluster.config.pieces - self.have;
        let is_working = |worker: &&WorkerId| cluster[**worker].run(self.id).is_some_and(|run| !run.urgent.is_empty());
        SliceView {
            rounds_done: missing.iter().next().map_or(Round::ALL.len() as u8, |piece| piece.round() as u8),
            pieces_done: (self.have - Piece::Audit).iter().count() as u8,
            workers: self.runners.iter().filter(is_working).map(|worker| worker.0).collect(),
            stand_in: self.stand_in,
        }
    }
}
