//! The worker's pure core: what to compute next, when to stop, and what to tell the leader.
//!
//! The daemon keeps one [`Agenda`] behind a lock for as long as it runs, through any number of connections and
//! leaders. Its network task calls [`greet`](Agenda::greet) and [`handle`](Agenda::handle). Its compute thread loops
//! over [`next_chore`](Agenda::next_chore), and its key task over [`next_key_chore`](Agenda::next_key_chore). Each
//! should be woken after a call by the others. Reports go to the leader in the order in which they were made, or
//! nowhere if there is none.

mod keys;
mod run;

use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use tutti_work::{Piece, SliceId};

use self::keys::Keys;
use self::run::Run;
use crate::message::REASON_BYTES_MAX;
use crate::{Assignment, Hello, Order, Report, RunId, Tag, Usage, cost};

/// Something for the compute thread to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Chore {
    /// Read this key from disk, check it and warm the prover. If that fails, call [`Agenda::key_lost`].
    LoadKey(SliceId),
    /// Drop this key from memory.
    UnloadKey(SliceId),
    /// Drop the prover's state for this run.
    Free(RunId),
    /// Compute a piece, calling [`Agenda::pace`] between steps and [`Agenda::finish`] at the end.
    Compute(Task),
}

/// A piece to compute. Its key is loaded, unless it is [`Piece::Audit`].
#[derive(Clone, Debug, PartialEq)]
pub struct Task {
    /// The run. If the prover has no state for it, there is room to start it from `input`.
    pub run: RunId,
    /// The piece.
    pub piece: Piece,
    /// The slice's input.
    pub input: Bytes,
    /// The slice's challenges: at least those that the piece needs.
    pub challenges: Vec<Bytes>,
}

/// How a [`Task`] ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Finish {
    /// With the piece's bytes.
    Done(Bytes),
    /// Early, because [`Agenda::pace`] said so.
    Interrupted,
    /// The input has no valid witness, for this reason.
    Refused(String),
    /// The machine failed and not the batch. The leader will give its work to others for a while.
    Failed,
}

/// Something for the key task to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyChore {
    /// Fetch or derive this key to disk, then call [`Agenda::key_fetched`]. If that fails, wait a little and ask again.
    Fetch(SliceId),
    /// Delete this key from disk.
    Delete(SliceId),
}

/// What a worker has been asked for, and what it has kept.
#[derive(Debug)]
pub struct Agenda {
    boot: u32,
    runs_max: usize,
    /// In the order in which their urgent pieces were asked for.
    runs: Vec<Run>,
    /// The runs that the prover has state for.
    started: Vec<RunId>,
    /// Runs whose state the prover must drop before it does anything else.
    stale: Vec<RunId>,
    hand: Option<Hand>,
    keys: Keys,
    cpu_reported_ms: u64,
    draining: bool,
    dismissed: bool,
}

/// The piece being computed.
#[derive(Clone, Copy, Debug)]
struct Hand {
    run: RunId,
    piece: Piece,
    tag: Tag,
    paced_at: Duration,
    /// Work that the prover will not mention: the witness, when the run is new.
    unpaced: f32,
}

impl Agenda {
    /// An empty agenda. `boot` is random, and `runs_max` is how many runs the prover can hold at once.
    pub fn new(boot: u32, runs_max: usize, keys_on_disk: impl IntoIterator<Item = SliceId>) -> Agenda {
        Agenda {
            boot,
            runs_max: runs_max.max(1),
            runs: Vec::new(),
            started: Vec::new(),
            stale: Vec::new(),
            hand: None,
            keys: Keys::new(keys_on_disk, runs_max.max(1)),
            cpu_reported_ms: 0,
            draining: false,
            dismissed: false,
        }
    }

    /// Introduces the worker to a new leader, or to the same one on a new connection. Work goes on meanwhile.
    pub fn greet(&mut self, reports: &mut Vec<Report>) {
        self.runs.iter_mut().for_each(Run::inherit);
        reports.push(Report::Hello(Hello {
            boot: self.boot,
            runs_max: u32::try_from(self.runs_max).unwrap_or(u32::MAX),
            keys: self.keys.declare(),
            own: self.keys.own(),
            runs: self.runs.iter().map(Run::claim).collect(),
            draining: self.draining,
        }));
    }

    /// Takes an order from the leader that was last greeted.
    pub fn handle(&mut self, order: Order, reports: &mut Vec<Report>) {
        match order {
            Order::Assign(assignment) => self.assign(assignment, reports),
            Order::Shelve(job) => self.runs.iter_mut().filter(|run| run.id.job == job).for_each(Run::shelve),
            Order::Forget(job) => {
                self.drop_runs(|run| run.job == job);
                self.keys.allow_one_fetch();
            }
            Order::Discard(id) => self.drop_runs(|run| run == id),
            Order::Reset => {
                self.drop_runs(|_| true);
                self.keys.distrust_memory();
            }
            Order::Hold { own, pressing, keys, missing } => {
                reports.extend(missing.into_iter().filter(|&slice| self.keys.is_news(slice)).map(Report::KeyHeld));
                self.keys.hold(own, pressing, keys);
            }
            Order::Probe => reports.push(self.mark(0.05).unwrap_or(Report::Here)),
            Order::Echo(number) => reports.push(Report::Echo(number)),
            Order::Dismiss => self.dismissed = true,
        }
    }

    /// What the compute thread should do now, if anything. The chore counts as done, or as begun if it is a task.
    pub fn next_chore(&mut self, now: Duration) -> Option<Chore> {
        if let Some(run) = self.stale.pop() {
            return Some(Chore::Free(run));
        }
        let next = self.most_pressing().map(|(run, _)| run.id.slice);
        if let Some(slice) = self.keys.unload(next, |slice| self.started.iter().any(|run| run.slice == slice)) {
            return Some(Chore::UnloadKey(slice));
        }
        let Some((run, piece)) = self.most_pressing() else {
            return self.keys.preload().map(Chore::LoadKey);
        };
        let (task, tag) = (run.task(piece), run.tag(piece));
        let is_new = !self.started.contains(&task.run);
        if is_new && self.started.len() >= self.runs_max {
            return self.evict().map(Chore::Free);
        }
        if piece != Piece::Audit && self.keys.load(task.run.slice) {
            return Some(Chore::LoadKey(task.run.slice));
        }
        if is_new {
            self.started.push(task.run);
        }
        let unpaced = if is_new { cost::WITNESS } else { 0.0 };
        self.hand = Some(Hand { run: task.run, piece, tag, paced_at: now, unpaced });
        Some(Chore::Compute(task))
    }

    /// Notes a step of the task in hand, which cost `msms`, and says whether to go on with it.
    pub fn pace(&mut self, now: Duration, msms: f32, reports: &mut Vec<Report>) -> ControlFlow<()> {
        self.count(now, msms);
        let wanted = self.most_pressing().map(|(run, piece)| (run.id, piece, run.tag(piece)));
        let goes_on = self.hand.is_some_and(|hand| wanted == Some((hand.run, hand.piece, hand.tag)));
        reports.extend(self.mark(if goes_on { cost::BETWEEN_MARKS } else { cost::BETWEEN_MARKS / 2.0 }));
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }

    /// Ends the task in hand. `usage` is the process's total so far.
    pub fn finish(&mut self, now: Duration, finish: Finish, usage: Usage, reports: &mut Vec<Report>) {
        self.count(now, 0.0);
        let Some(hand) = self.hand.take() else { return };
        let Some(run) = self.runs.iter_mut().find(|run| run.id == hand.run) else { return };
        match finish {
            Finish::Done(bytes) if run.has_tag(hand.piece, hand.tag) => {
                let usage = (hand.piece == Piece::Opening).then(|| {
                    let reported_ms = std::mem::replace(&mut self.cpu_reported_ms, usage.cpu_ms);
                    Usage { cpu_ms: usage.cpu_ms.saturating_sub(reported_ms), ..usage }
                });
                reports.extend(run.keep(hand.piece, bytes, usage));
            }
            Finish::Done(_) | Finish::Interrupted => {}
            Finish::Refused(mut reason) => {
                reason.truncate(reason.floor_char_boundary(REASON_BYTES_MAX));
                reports.push(run.refuse(reason));
                self.free(hand.run);
            }
            Finish::Failed => {
                self.drop_runs(|run| run == hand.run);
                reports.push(Report::Failed);
            }
        }
    }

    /// What the key task should do now, if anything.
    pub fn next_key_chore(&mut self) -> Option<KeyChore> {
        self.keys.next_chore(self.runs.is_empty())
    }

    /// A key is now on disk.
    pub fn key_fetched(&mut self, slice: SliceId, reports: &mut Vec<Report>) {
        self.keys.fetched(slice);
        reports.push(Report::KeyHeld(slice));
    }

    /// A key could not be loaded. It will be fetched again, and meanwhile its work goes to others.
    pub fn key_lost(&mut self, slice: SliceId, reports: &mut Vec<Report>) {
        self.keys.lost(slice);
        reports.push(Report::KeyLost(slice));
    }

    /// Asks the leader to take this worker's slices away, so that it can stop at no cost.
    pub fn drain(&mut self, reports: &mut Vec<Report>) {
        self.draining = true;
        reports.push(Report::Draining);
    }

    /// Whether this worker starts on the slice, rather than standing in for it.
    pub fn is_own(&self, slice: SliceId) -> bool {
        self.keys.is_own(slice)
    }

    /// Whether the worker is drained, at its own wish or an operator's, and should stop.
    pub fn is_dismissed(&self) -> bool {
        self.dismissed
    }

    fn assign(&mut self, assignment: Assignment, reports: &mut Vec<Report>) {
        let known = self.runs.iter().position(|run| run.id == assignment.run);
        let mut run = match (known, &assignment.input) {
            (Some(index), _) => self.runs.remove(index),
            (None, Some(input)) => Run::new(assignment.run, input.clone()),
            // The run was dropped when it failed, and the leader is about to hear of that.
            (None, None) => return,
        };
        let place = known.filter(|_| run.is_urgent()).unwrap_or(self.runs.len());
        run.assign(assignment, reports);
        self.runs.insert(place, run);
    }

    /// The piece that matters most, among those that can be computed now.
    fn most_pressing(&self) -> Option<(&Run, Piece)> {
        let first_rank = self.runs.iter().filter(|run| run.is_needed()).map(|run| run.rank).min();
        let has_room = |run: &Run| self.started.len() < self.runs_max || self.started.contains(&run.id);
        self.runs
            .iter()
            .filter_map(|run| Some((run, run.next_piece()?)))
            .filter(|(run, piece)| *piece == Piece::Audit || self.keys.is_on_disk(run.id.slice))
            // Work that only fills a wait is not worth another run's state.
            .filter(|(run, _)| has_room(run) || (run.is_urgent() && first_rank.is_none_or(|rank| run.rank <= rank)))
            .min_by_key(|(run, _)| (run.rank, !run.is_urgent(), !self.started.contains(&run.id) && !has_room(run)))
    }

    /// Gives up the started run that will be missed least. Its replies are kept.
    fn evict(&mut self) -> Option<RunId> {
        let started = self.runs.iter().filter(|run| self.started.contains(&run.id));
        let id = started.max_by_key(|run| (!run.is_needed(), run.rank, !self.keys.is_own(run.id.slice)))?.id;
        self.started.retain(|&run| run != id);
        Some(id)
    }

    fn count(&mut self, now: Duration, msms: f32) {
        let Some(hand) = &mut self.hand else { return };
        if let Some(run) = self.runs.iter_mut().find(|run| run.id == hand.run) {
            run.count(hand.piece, msms + std::mem::take(&mut hand.unpaced), now.saturating_sub(hand.paced_at));
        }
        hand.paced_at = now;
    }

    /// A mark for the task in hand, if at least `msms` of its work has not been reported.
    fn mark(&mut self, msms: f32) -> Option<Report> {
        let hand = self.hand?;
        self.runs.iter_mut().find(|run| run.id == hand.run)?.mark(hand.piece, hand.tag, msms)
    }

    fn drop_runs(&mut self, is_dropped: impl Fn(RunId) -> bool) {
        self.runs.retain(|run| !is_dropped(run.id));
        self.stale.extend(self.started.extract_if(.., |run| is_dropped(*run)));
        self.hand.take_if(|hand| is_dropped(hand.run));
    }

    fn free(&mut self, id: RunId) {
        self.stale.extend(self.started.extract_if(.., |run| *run == id));
    }
}
