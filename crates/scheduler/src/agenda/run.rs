//! A worker's part in one slice of one batch: what is asked of it, what is in memory, and the replies that it keeps.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{Assignment, Done, Report, RunId, Tag, TaskId, TaskSet, TaskTable, Usage};

use super::Work;

#[derive(Debug)]
pub(super) struct Run<S> {
    pub id: RunId,
    memory: Memory<S>,
    input: Bytes,
    challenges: Vec<Bytes>,
    /// `tags[n]` is the tag of a task that depends on the first `n` challenges.
    tags: Vec<Tag>,
    /// The replies asked for. They stay asked for while there is no leader, so that work goes on.
    wanted: TaskSet,
    /// The tasks whose results are in `memory`.
    computed: TaskSet,
    /// The replies computed so far. They are kept until the batch is published, since a new leader will ask for them
    /// again.
    replies: BTreeMap<TaskId, Bytes>,
    /// `None` until the present leader has sent orders for this run.
    leader: Option<LeaderView>,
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
struct LeaderView {
    generation: u32,
    /// The round that the leader is in. Reports of later rounds are held back: during a replay the leader does not have
    /// their challenges yet, and would drop them as stale.
    round: usize,
    reported: TaskSet,
}

impl<S> Run<S> {
    pub fn new(id: RunId, input: Bytes) -> Self {
        Run {
            id,
            memory: Memory::Empty,
            input,
            challenges: Vec::new(),
            tags: vec![Tag::first(id)],
            wanted: TaskSet::NONE,
            computed: TaskSet::NONE,
            replies: BTreeMap::new(),
            leader: None,
        }
    }

    /// Takes a new assignment, and at once reports each wanted reply that is already computed and that this leader has
    /// not been sent.
    pub fn assign(&mut self, assignment: Assignment, table: &TaskTable, reports: &mut Vec<Report>) {
        let Assignment { generation, input, challenges, tasks, .. } = assignment;
        let round = challenges.len();
        self.adopt_challenges(challenges, table);
        self.wanted = tasks & table.replies();
        // A leader that sends the input knows nothing of this run.
        let same_leader = self.leader.filter(|leader| leader.generation == generation && input.is_none());
        let reported = same_leader.map_or(TaskSet::NONE, |leader| leader.reported);
        let to_send = (self.wanted & self.kept() & table.possible_with(round)) - reported;
        for task in to_send.iter() {
            let (tag, reply) = (self.tags[table[task].challenges], self.replies[&task].clone());
            reports.push(Report::Done(Done { tag, task, busy_us: 0, reply, usage: None }));
        }
        self.leader = Some(LeaderView { generation, round, reported: reported | to_send });
    }

    pub fn forget_leader(&mut self) {
        self.leader = None;
    }

    /// The next task to run: towards the replies that a round waits for, or else towards later ones.
    pub fn next_task(&self, table: &TaskTable) -> Option<TaskId> {
        if matches!(self.memory, Memory::InUse(_)) {
            return None;
        }
        let goals = if self.is_due(table) { self.due(table) } else { self.wanted - self.kept() };
        let to_run = (table.with_needs(goals) - self.computed) | goals;
        (to_run & table.possible_with(self.challenges.len())).first()
    }

    /// Whether a round is waiting for this run.
    pub fn is_due(&self, table: &TaskTable) -> bool {
        !self.due(table).is_empty()
    }

    /// Whether it has anything left to compute, now or in a later round.
    pub fn is_wanted(&self) -> bool {
        !(self.wanted - self.kept()).is_empty()
    }

    /// The tasks that it need not run again.
    pub fn done(&self) -> TaskSet {
        self.computed | self.kept()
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

    pub fn start_task(&mut self, task: TaskId, cores: u32, serial: u64, table: &TaskTable) -> Work<S> {
        let state = match std::mem::replace(&mut self.memory, Memory::InUse(serial)) {
            Memory::BetweenTasks(state) => Some(state),
            _ => None,
        };
        let (input, challenges) = (self.input.clone(), self.challenges.clone());
        Work { run: self.id, task, input, challenges, cores, state, tag: self.tags[table[task].challenges], serial }
    }

    /// Stores a task's result, unless its challenges have changed meanwhile. Returns a report if the leader should be
    /// sent one now.
    pub fn finish_task(
        &mut self,
        work: Work<S>,
        reply: Bytes,
        busy: Duration,
        usage: impl FnOnce() -> Usage,
        table: &TaskTable,
    ) -> Option<Report> {
        let Work { task, tag, state, .. } = work;
        self.memory = state.map_or(Memory::Empty, Memory::BetweenTasks);
        if self.tags.get(table[task].challenges) != Some(&tag) {
            return None;
        }
        self.computed |= task;
        if table.replies().contains(task) {
            self.replies.insert(task, reply.clone());
        }
        let leader = self.leader.as_mut().filter(|leader| table[task].challenges <= leader.round)?;
        if leader.reported.contains(task) {
            return None;
        }
        leader.reported |= task;
        let usage = (table[task].round + 1 == table.rounds().len()).then(usage);
        let busy_us = u32::try_from(busy.as_micros()).unwrap_or(u32::MAX).max(1);
        Some(Report::Done(Done { tag, task, busy_us, reply, usage }))
    }

    /// Drops the prover's state. The replies stay.
    pub fn evict(&mut self) {
        self.memory = Memory::Empty;
        self.computed = TaskSet::NONE;
    }

    /// Asks nothing more of this run, until new orders come.
    pub fn stop(&mut self) {
        self.wanted = TaskSet::NONE;
    }

    /// The replies that a round is waiting for. In a replay that is the last round for which it has challenges.
    fn due(&self, table: &TaskTable) -> TaskSet {
        (self.wanted - self.kept()) & table.select(|task| task.round <= self.challenges.len())
    }

    fn kept(&self) -> TaskSet {
        self.replies.keys().copied().collect()
    }

    /// Stores the challenges of an assignment. A prefix of the known ones means that the leader is replaying, and
    /// changes nothing. A challenge that differs drops every result that depended on the old one.
    fn adopt_challenges(&mut self, challenges: Vec<Bytes>, table: &TaskTable) {
        let common = self.challenges.iter().zip(&challenges).take_while(|(old, new)| old == new).count();
        if common == challenges.len() {
            return;
        }
        let survivors = table.possible_with(common);
        self.replies.retain(|&task, _| survivors.contains(task));
        self.computed = self.computed & survivors;
        self.leader.iter_mut().for_each(|leader| leader.reported = leader.reported & survivors);
        self.tags.truncate(common + 1);
        for (index, challenge) in challenges.iter().enumerate().skip(common) {
            self.tags.push(self.tags[index].then(challenge));
        }
        self.challenges = challenges;
    }
}
