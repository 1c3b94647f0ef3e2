//! A worker's part in one slice of one batch: what is asked of it, what is in memory, and the replies that it keeps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{
    Assignment, Done, Grouping, KeyId, KeySetId, Report, RunId, SrsId, Tag, TaskId, TaskSet, TaskTable, Usage,
};

use super::Work;
use crate::next_task::{NextTask, next_task};

#[derive(Debug)]
pub(super) struct Run<S> {
    pub id: RunId,
    pub set: KeySetId,
    pub table: Arc<TaskTable>,
    pub key: KeyId,
    /// Whether its witness has ever been built here.
    pub was_built: bool,
    witness_ms_max: u32,
    memory: Memory<S>,
    input: Bytes,
    challenges: Vec<Bytes>,
    /// The replies asked for. They stay asked for while there is no leader, so that work goes on.
    pub wanted: TaskSet,
    /// The tasks whose results are in `memory`.
    computed: TaskSet,
    /// The replies computed so far. They are kept until the batch is published, since a new leader will ask for them
    /// again.
    replies: BTreeMap<TaskId, Bytes>,
    /// The tasks of those. Each choice of a task asks every run for them.
    kept: TaskSet,
    /// `None` until the present leader has sent orders for this run.
    pub leader: Option<LeaderView>,
}

/// Where the prover's state for a run is.
#[derive(Debug)]
enum Memory<S> {
    Empty,
    /// No task is running, and the state is held here.
    BetweenTasks(S),
    /// A compute thread holds the state, for the [`Work`] with this serial.
    InUse(u64),
}

/// What the present leader knows of a run.
#[derive(Clone, Copy, Debug)]
pub(super) struct LeaderView {
    generation: u32,
    /// The round that the leader is in. Reports of later rounds are held back: during a replay the leader does not have
    /// their challenges yet, and would drop them as stale.
    round: usize,
    reported: TaskSet,
    /// Those of the reported tasks whose replies were left for a sum that has not been sent.
    deferred: TaskSet,
    grouping: Option<Grouping>,
}

impl<S> Run<S> {
    pub fn new(id: RunId, set: KeySetId, srs: SrsId, table: Arc<TaskTable>, input: Bytes) -> Self {
        Run {
            id,
            set,
            table,
            key: KeyId { srs, slice: id.slice },
            was_built: false,
            witness_ms_max: 0,
            memory: Memory::Empty,
            input,
            challenges: Vec::new(),
            wanted: TaskSet::NONE,
            computed: TaskSet::NONE,
            replies: BTreeMap::new(),
            kept: TaskSet::NONE,
            leader: None,
        }
    }

    /// Takes a new assignment, and at once reports each wanted reply that is already computed and that this leader has
    /// not been sent.
    pub fn assign(&mut self, assignment: Assignment, reports: &mut Vec<Report>) {
        let Assignment { generation, input, challenges, tasks, witness_ms_max, grouping, resend, .. } = assignment;
        self.witness_ms_max = self.witness_ms_max.max(witness_ms_max);
        let round = challenges.len();
        self.adopt_challenges(challenges);
        let table = &self.table;
        self.wanted = tasks & table.replies();
        // A leader that sends the input knows nothing of this run.
        let same_leader = self.leader.filter(|leader| leader.generation == generation && input.is_none());
        let (reported, were_deferred) = same_leader.map(|it| (it.reported, it.deferred)).unwrap_or_default();
        // A deferred reply that another worker is now asked for is sent at once, which may spare that worker the task.
        let deferred = if grouping.is_some() { (were_deferred & self.wanted) - resend } else { TaskSet::NONE };
        let released = were_deferred - deferred;
        let reported = reported - released - resend;
        let to_send = ((self.wanted | released) & self.kept & table.possible_with(round)) - reported;
        // Kept replies go into sums too, as in a replay or for a new leader.
        let to_sum = grouping.map_or(TaskSet::NONE, |_| (to_send & table.summable()) - released - resend);
        for task in to_send.iter() {
            let done = self.kept_reply(task);
            reports.push(Report::Done(if to_sum.contains(task) { Done { reply: Bytes::new(), ..done } } else { done }));
        }
        let (reported, deferred) = (reported | to_send, deferred | to_sum);
        self.leader = Some(LeaderView { generation, round, reported, deferred, grouping });
    }

    pub fn grouping(&self) -> Option<Grouping> {
        self.leader?.grouping
    }

    /// The wanted replies that it has left for a sum.
    pub fn deferred(&self) -> TaskSet {
        self.leader.map_or(TaskSet::NONE, |leader| leader.deferred & self.wanted)
    }

    /// A deferred reply, which the caller must send.
    pub fn take_deferred(&mut self, task: TaskId) -> Done {
        self.leader.iter_mut().for_each(|leader| leader.deferred -= task);
        self.kept_reply(task)
    }

    /// Whether it has yet to compute this reply for the present leader, and has the challenges to do so.
    pub fn will_compute(&self, task: TaskId) -> bool {
        let is_possible = self.leader.is_some_and(|leader| self.table[task].challenges <= leader.round);
        is_possible && self.wanted.contains(task) && !self.kept.contains(task)
    }

    /// Whether it has been sent no challenge, so that all its results depend only on its keys and its input.
    pub fn is_early(&self) -> bool {
        self.challenges.is_empty()
    }

    /// Whether its results are those that this assignment, for the same slice of another batch, would give.
    pub fn can_serve(&self, assignment: &Assignment) -> bool {
        self.is_early() && self.set == assignment.set && assignment.input.as_ref() == Some(&self.input)
    }

    /// The same work, as a run of a batch that it [can serve](Run::can_serve).
    pub fn renamed(self, id: RunId) -> Self {
        Run { id, leader: None, ..self }
    }

    /// The next task to run: towards the replies that a round waits for, or else towards later ones.
    pub fn next_task(&self) -> Option<NextTask> {
        if matches!(self.memory, Memory::InUse(_)) {
            return None;
        }
        // In a replay this goes on with the last round for which it has challenges.
        next_task(&self.table, self.challenges.len(), self.wanted - self.kept, self.computed)
    }

    /// Whether it has anything left to compute, now or in a later round.
    pub fn is_wanted(&self) -> bool {
        !(self.wanted - self.kept).is_empty()
    }

    /// Whether the present round waits for a reply that it has yet to compute.
    pub fn is_awaited(&self) -> bool {
        !self.awaited().is_empty()
    }

    /// Those replies.
    pub fn awaited(&self) -> TaskSet {
        (self.wanted & self.table.due_by(self.challenges.len())) - self.kept
    }

    /// The tasks that it need not run again.
    pub fn done(&self) -> TaskSet {
        self.computed | self.kept
    }

    pub fn is_in_memory(&self) -> bool {
        !matches!(self.memory, Memory::Empty)
    }

    pub fn is_between_tasks(&self) -> bool {
        matches!(self.memory, Memory::BetweenTasks(_))
    }

    pub fn is_running_as(&self, serial: u64) -> bool {
        matches!(self.memory, Memory::InUse(lent) if lent == serial)
    }

    pub fn start_task(&mut self, task: TaskId, cores: u32, serial: u64) -> Work<S> {
        let state = match std::mem::replace(&mut self.memory, Memory::InUse(serial)) {
            Memory::BetweenTasks(state) => Some(state),
            _ => None,
        };
        let (input, challenges) = (self.input.clone(), self.challenges.clone());
        let witness_time_max = Duration::from_millis(self.witness_ms_max.into());
        Work {
            run: self.id,
            set: self.set,
            key: self.key,
            task,
            computed: self.computed,
            input,
            challenges,
            cores,
            witness_time_max,
            state,
            serial,
        }
    }

    /// Stores a task's result, unless its challenges have changed meanwhile. Returns a report if the leader should be
    /// sent one now.
    pub fn finish_task(
        &mut self,
        work: Work<S>,
        reply: Bytes,
        busy: Duration,
        usage: impl FnOnce() -> Usage,
    ) -> Option<Report> {
        let table = &self.table;
        let Work { task, challenges, state, .. } = work;
        self.was_built = true;
        self.memory = state.map_or(Memory::Empty, Memory::BetweenTasks);
        let needed = table[task].challenges;
        if self.challenges.get(..needed) != challenges.get(..needed) {
            return None;
        }
        let tag = self.tag(task);
        self.computed |= task;
        if table.replies().contains(task) {
            self.replies.insert(task, reply.clone());
            self.kept |= task;
        }
        let leader = self.leader.as_mut().filter(|leader| table[task].challenges <= leader.round)?;
        if leader.reported.contains(task) {
            return None;
        }
        leader.reported |= task;
        let is_deferred = leader.grouping.is_some() && (self.wanted & table.summable()).contains(task);
        if is_deferred {
            leader.deferred |= task;
        }
        let reply = if is_deferred { Bytes::new() } else { reply };
        let usage = (table[task].round + 1 == table.rounds().len()).then(usage);
        let busy_us = u32::try_from(busy.as_micros()).unwrap_or(u32::MAX).max(1);
        Some(Report::Done(Done { tag, task, busy_us, reply, usage }))
    }

    /// Drops the prover's state. The replies stay.
    pub fn evict(&mut self) {
        self.memory = Memory::Empty;
        self.computed = TaskSet::NONE;
    }

    fn kept_reply(&self, task: TaskId) -> Done {
        Done { tag: self.tag(task), task, busy_us: 0, reply: self.replies[&task].clone(), usage: None }
    }

    fn tag(&self, task: TaskId) -> Tag {
        let challenges = &self.challenges[..self.table[task].challenges];
        challenges.iter().fold(Tag::first(self.id), |tag, challenge| tag.then(challenge))
    }

    /// Stores the challenges of an assignment. A prefix of the known ones means that the leader is replaying, and
    /// changes nothing. A challenge that differs drops every result that depended on the old one.
    fn adopt_challenges(&mut self, challenges: Vec<Bytes>) {
        let common = self.challenges.iter().zip(&challenges).take_while(|(old, new)| old == new).count();
        if common == challenges.len() {
            return;
        }
        let survivors = self.table.possible_with(common);
        self.replies.retain(|&task, _| survivors.contains(task));
        self.kept = self.kept & survivors;
        self.computed = self.computed & survivors;
        if let Some(leader) = &mut self.leader {
            leader.reported = leader.reported & survivors;
            leader.deferred = leader.deferred & survivors;
        }
        self.challenges = challenges;
    }
}
