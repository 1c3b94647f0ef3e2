//! A worker's share of one slice of one batch: what is asked of it, and the replies that it keeps.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tutti_work::{Piece, Pieces};

use crate::{Assignment, Claim, Progress, Report, RunId, Tag, Task, Usage};

/// The most marks that one run sends to one leader. A calm one sends about six.
const MARKS_MAX: u32 = 40;

/// Added to the ranks that an earlier leader gave, which mean nothing beside the new one's.
const INHERITED_RANK: u64 = 1 << 63;

#[derive(Debug)]
pub(super) struct Run {
    pub id: RunId,
    pub rank: u64,
    serial: Option<u32>,
    input: Bytes,
    challenges: Vec<Bytes>,
    /// One more than there are challenges.
    tags: Vec<Tag>,
    urgent: Pieces,
    filler: Pieces,
    /// What the last leader asked for. It goes on while the new one replays the earlier rounds.
    inherited: Pieces,
    replies: BTreeMap<Piece, Bytes>,
    sent: Pieces,
    refusal: Option<String>,
    is_shelved: bool,
    last_worked_on: Option<Piece>,
    unreported_msms: f32,
    unreported_time: Duration,
    marks: u32,
}

impl Run {
    pub fn new(id: RunId, input: Bytes) -> Run {
        Run {
            id,
            rank: 0,
            serial: None,
            input,
            challenges: Vec::new(),
            tags: vec![Tag::first(id)],
            urgent: Pieces::NONE,
            filler: Pieces::NONE,
            inherited: Pieces::NONE,
            replies: BTreeMap::new(),
            sent: Pieces::NONE,
            refusal: None,
            is_shelved: false,
            last_worked_on: None,
            unreported_msms: 0.0,
            unreported_time: Duration::ZERO,
            marks: 0,
        }
    }

    /// Takes new orders, and answers at once with what is already known.
    pub fn assign(&mut self, assignment: Assignment, reports: &mut Vec<Report>) {
        let round = assignment.challenges.len();
        (self.rank, self.is_shelved) = (assignment.rank, false);
        if self.serial.replace(assignment.serial) != Some(assignment.serial) {
            self.sent = Pieces::NONE;
        }
        self.take_challenges(assignment.challenges);
        let possible = |pieces: Pieces| pieces.iter().filter(|piece| piece.challenges_needed() <= round).collect();
        (self.urgent, self.filler) = (possible(assignment.urgent), possible(assignment.filler));
        self.inherited = self.inherited.iter().filter(|piece| piece.round() as usize > round).collect();
        if let Some(reason) = self.refusal.clone() {
            return reports.push(self.refuse(reason));
        }
        for piece in (((self.urgent | self.filler) & self.kept()) - self.sent).iter() {
            let progress = Progress { tag: self.tag(piece), piece, work: 0, busy_us: 0 };
            reports.push(Report::Piece { progress, bytes: self.replies[&piece].clone(), usage: None });
            self.sent = self.sent | piece;
        }
    }

    /// Goes on with what was asked, but says nothing of it until the new leader asks too.
    pub fn inherit(&mut self) {
        self.inherited = self.inherited | std::mem::take(&mut self.urgent);
        self.filler = Pieces::NONE;
        self.rank |= INHERITED_RANK;
        self.serial = None;
        self.marks = 0;
    }

    pub fn claim(&self) -> Claim {
        Claim { run: self.id, kept: self.kept(), begun: self.inherited - self.kept() }
    }

    /// The next piece to compute. One that is half done comes before its equals.
    pub fn next_piece(&self) -> Option<Piece> {
        let kept = self.kept();
        let mut by_need = [self.urgent, self.inherited, self.filler].into_iter().map(|pieces| pieces - kept);
        let pieces = by_need.find(|pieces| !pieces.is_empty())?;
        self.last_worked_on.filter(|&piece| pieces.contains(piece)).or(pieces.iter().next())
    }

    /// Whether a round is waiting for this run.
    pub fn is_urgent(&self) -> bool {
        !((self.urgent | self.inherited) - self.kept()).is_empty()
    }

    /// Whether the prover's state may still be of use.
    pub fn is_needed(&self) -> bool {
        !self.is_shelved && (self.is_urgent() || !self.replies.contains_key(&Piece::Opening))
    }

    pub fn task(&self, piece: Piece) -> Task {
        Task { run: self.id, piece, input: self.input.clone(), challenges: self.challenges.clone() }
    }

    /// The tag of a piece that is asked for or kept.
    pub fn tag(&self, piece: Piece) -> Tag {
        self.tags[piece.challenges_needed()]
    }

    pub fn has_tag(&self, piece: Piece, tag: Tag) -> bool {
        self.tags.get(piece.challenges_needed()) == Some(&tag)
    }

    pub fn count(&mut self, piece: Piece, msms: f32, time: Duration) {
        self.last_worked_on = Some(piece);
        self.unreported_msms += msms;
        self.unreported_time += time;
    }

    pub fn mark(&mut self, piece: Piece, tag: Tag, msms_min: f32) -> Option<Report> {
        if self.unreported_msms < msms_min || self.marks >= MARKS_MAX {
            return None;
        }
        self.marks += 1;
        Some(Report::Mark(self.take_progress(piece, tag)))
    }

    /// Keeps a finished piece, and reports it unless only an earlier leader asked for it.
    pub fn keep(&mut self, piece: Piece, bytes: Bytes, usage: Option<Usage>) -> Option<Report> {
        self.replies.insert(piece, bytes.clone());
        let progress = self.take_progress(piece, self.tag(piece));
        (self.urgent | self.filler).contains(piece).then(|| {
            self.sent = self.sent | piece;
            Report::Piece { progress, bytes, usage }
        })
    }

    pub fn shelve(&mut self) {
        (self.urgent, self.filler, self.inherited) = Default::default();
        self.is_shelved = true;
    }

    pub fn refuse(&mut self, reason: String) -> Report {
        self.shelve();
        self.refusal = Some(reason.clone());
        Report::Refused { tag: Tag::first(self.id), reason }
    }

    fn kept(&self) -> Pieces {
        self.replies.keys().copied().collect()
    }

    /// Fewer challenges than before mean a replay, and change nothing. Different ones void what depended on them.
    fn take_challenges(&mut self, challenges: Vec<Bytes>) {
        let common = self.challenges.iter().zip(&challenges).take_while(|(old, new)| old == new).count();
        if common == challenges.len() {
            return;
        }
        let survives = |piece: &Piece| piece.challenges_needed() <= common;
        self.replies.retain(|piece, _| survives(piece));
        self.sent = self.sent.iter().filter(survives).collect();
        self.inherited = self.inherited.iter().filter(survives).collect();
        self.tags.truncate(common + 1);
        for (index, challenge) in challenges.iter().enumerate().skip(common) {
            self.tags.push(self.tags[index].then(challenge));
        }
        self.challenges = challenges;
    }

    fn take_progress(&mut self, piece: Piece, tag: Tag) -> Progress {
        let work = (std::mem::take(&mut self.unreported_msms) * Progress::WORK_PER_MSM).round() as u16;
        let busy_us = u32::try_from(std::mem::take(&mut self.unreported_time).as_micros()).unwrap_or(u32::MAX);
        Progress { tag, piece, work, busy_us: busy_us.max(1) }
    }
}
