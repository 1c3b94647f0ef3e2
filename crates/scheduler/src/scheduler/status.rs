//! What the fleet and its queues look like from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tutti_api::{BatchView, FetchProgress, SliceView, Snapshot, Summary, Usage, WorkerState, WorkerView};
use tutti_protocol::{Ability, KeySetId, SliceId, SrsId};
use tutti_records::QueueName;

use super::capacity::ANY_SIZE;
use super::{Scheduler, Startup, Survey};
use crate::LinkId;
use crate::queue::Queue;
use crate::rounds::{ProvingBatch, SliceState, milliseconds};
use crate::workers::{Health, Offence, Worker, WorkerId};

/// The most workers that one problem names.
const NAMES_MAX: usize = 10;
/// The most different problems that are shown of those which workers report.
const REPORTED_MAX: usize = 16;
/// A worker that is this many times slower than the typical one is named as a problem. Nothing is decided by it.
const SLOWNESS_NAMED: f32 = 3.0;

impl Scheduler {
    /// The link of the worker of this name, if it is connected.
    pub fn link_of(&self, name: &str) -> Option<LinkId> {
        self.workers[self.workers.called(name)?].link
    }

    /// Whether this worker has been drained, and has yet to say that it knows. Until it does, the drain ends with this term.
    pub fn is_unaware_of_drain(&self, name: &str) -> bool {
        self.workers.called(name).is_some_and(|id| self.workers[id].is_draining && !self.workers[id].knows_of_drain)
    }

    fn queue_served_by(&self, id: WorkerId) -> Option<&Queue> {
        self.queues.of(self.next_task(id)?.0.job)
    }
}

impl Survey<'_> {
    /// The fleet in a few numbers, as the clients of one queue see it. `None` if there is no such queue.
    pub fn summary(&self, queue: &str) -> Option<Summary> {
        let queue = self.queues.named(queue)?;
        let set = queue.current_set();
        let srs = self.key_sets[set].keys.srs;
        let mut summary = Summary {
            alive: self.counted(set),
            needed: self.workers_needed_at(queue, self.smallest_size(set)),
            wanted: self.workers_wanted(),
            for_cadence: self.workers_for_cadence(queue),
            expected: self.config.workers_expected,
            quarantined: self.census().quarantined,
            ready: false,
            admitting_full: self.admission_at(queue.name(), set, ANY_SIZE).is_ok(),
            keys_missing: self.coverage(set).keys_missing,
            slices_unserved: self.slices_with_copies(set, 0),
            slices_without_stand_in: self.slices_with_copies(set, 1),
            backlog: queue.backlog() as u32,
            msm_ms: self.workers.typical_pace(srs).map(|seconds| seconds * 1e3),
            problems: [
                self.queue_problems(queue),
                self.fleet_problems.get_or_init(|| self.find_fleet_problems()).clone(),
            ]
            .concat(),
        };
        let has_keys = self.is_placed(srs) && summary.keys_missing == 0 && summary.slices_unserved == 0;
        summary.ready = self.able(set) >= summary.expected && has_keys;
        Some(summary)
    }

    /// Every queue, the oldest first.
    pub fn queues(&self) -> Vec<tutti_api::Queue> {
        self.queues.iter().map(|queue| self.describe(queue)).collect()
    }

    /// One queue, if there is one of this name.
    pub fn queue_view(&self, queue: &str) -> Option<tutti_api::Queue> {
        self.queues.named(queue).map(|queue| self.describe(queue))
    }

    /// The cluster in full, or with `only`, all but the other queues. The summary is that of the oldest queue shown.
    pub fn snapshot(&self, now: Duration, only: Option<&str>) -> Snapshot {
        let is_shown = |queue: &str| only.is_none_or(|name| name == queue);
        let shown = self.queues.iter().filter(|queue| is_shown(queue.name()));
        let oldest = shown.clone().next();
        let srs = oldest.map(|queue| self.key_sets[queue.current_set()].keys.srs);
        let homes =
            srs.map_or(vec![Vec::new(); self.workers.len()], |srs| self.key_sets.placements[&srs].home_slices());
        let listed = self.workers.ids().zip(homes).filter(|(id, _)| self.workers[*id].is_shown());
        let mut workers = Vec::from_iter(listed.map(|(id, homes)| self.worker_view(id, homes)));
        for worker in &mut workers {
            worker.queue.take_if(|queue| !is_shown(queue));
        }
        let listed = Vec::from_iter(self.workers.ids().filter(|&id| self.workers[id].is_shown()));
        let batches =
            self.queues.proving().filter(|batch| self.queues.of(batch.job).is_some_and(|it| is_shown(it.name())));
        Snapshot {
            summary: oldest.and_then(|queue| self.summary(queue.name())).unwrap_or_default(),
            queues: shown.map(|queue| self.describe(queue)).collect(),
            workers,
            workers_unseen: self.workers_unseen(),
            batches: batches.map(|batch| self.batch_view(batch, &listed, now)).collect(),
            revoked: Vec::new(), // The coordinator keeps those, and fills them in.
        }
    }

    /// How far the workers have got with the set of keys that a queue has in service beside its current one.
    pub fn fetch_progress(&self, queue: &str) -> Option<FetchProgress> {
        let queue = self.queues.named(queue)?;
        let index = queue.record.sets.alternate?.id();
        let (name, set) = (queue.record.sets[index].name.clone(), queue.set_id(index));
        let srs = self.key_sets[set].keys.srs;
        let is_ready =
            |&id: &WorkerId| self.workers[id].is_able(set) && self.key_sets.placements[&srs].keys_missing(id) == 0;
        let workers_ready = self.workers.live_ids().filter(is_ready).count() as u32;
        let workers_wanted = self.census().alive.max(self.workers_needed(queue));
        let slices_missing = self.key_sets.costs(set).map(|_| self.slices_with_copies(set, 0));
        let ready = self.is_placed(srs) && slices_missing == Some(0) && workers_ready >= workers_wanted;
        let problems = self.key_problems(set, &name);
        Some(FetchProgress { name, ready, workers_ready, workers_wanted, slices_missing, problems })
    }

    /// Whether some batch waits that the live workers are enough to prove.
    pub fn could_make_progress(&self) -> bool {
        self.queues.busy().any(|queue| self.could_move(queue))
    }

    /// The queues that could make progress, but for those whose oldest batch wants workers that a more urgent one has.
    pub fn unhindered_queues(&self) -> Vec<QueueName> {
        let behind = BTreeSet::from_iter(self.queues.proving().filter(|it| !it.is_blocked()).map(|it| it.job).skip(1));
        let gives_way = |queue: &Queue| queue.is_held_back() || queue.oldest().is_some_and(|job| behind.contains(&job));
        let unhindered = self.queues.busy().filter(|queue| self.could_move(queue) && !gives_way(queue));
        unhindered.map(|queue| queue.name().clone()).collect()
    }

    fn could_move(&self, queue: &Queue) -> bool {
        queue.backlog() > 0 && self.able_workers(queue) >= self.workers_needed(queue).max(1)
    }

    fn describe(&self, queue: &Queue) -> tutti_api::Queue {
        let (settings, set) = (&queue.settings, queue.current_set());
        tutti_api::Queue {
            name: queue.name().to_string(),
            keys: queue.record.sets[queue.record.sets.current].name.clone(),
            cadence_s: settings.cadence.as_secs() as u32,
            deadline_s: settings.deadline.map(|deadline| deadline.as_secs() as u32),
            backlog_max: settings.backlog_max,
            keep_outcomes: None,
            admitting: self.admission(queue.name(), set).is_ok(),
            backlog: queue.backlog() as u64,
            open: queue.open() as u32,
            last_accepted: queue.last_accepted(),
            last_published: queue.last_published,
            oldest_wait_ms: queue.oldest_wait(self.now).as_millis() as u64,
            late: queue.is_late(self.now),
            deadlines_missed: queue.deadlines_missed,
            workers_reserved: self.workers_reserved(queue),
            workers_busy: self.workers_busy_with(queue),
            core_seconds: queue
                .proving()
                .fold(queue.core_time, |sum, batch| sum + batch.account.core_time)
                .as_secs_f64(),
            problems: self.queue_problems(queue),
        }
    }

    fn workers_busy_with(&self, queue: &Queue) -> u32 {
        let count = || {
            let mut busy = BTreeMap::new();
            for served in self.workers.live_ids().filter_map(|id| self.scheduler().queue_served_by(id)) {
                *busy.entry(served.name()).or_default() += 1;
            }
            busy
        };
        self.workers_busy.get_or_init(count).get(queue.name()).copied().unwrap_or(0)
    }

    /// What is wrong with one queue. It says nothing of any other, since its clients may read it.
    fn queue_problems(&self, queue: &Queue) -> Vec<String> {
        let mut problems = Vec::from_iter(self.admission_problem(queue));
        if queue.is_late(self.now) {
            let (id, seconds) = (queue.last_published + 1, queue.oldest_wait(self.now).as_secs());
            problems.push(format!("batch {id} has waited {seconds} s: the dashboard shows which slices hold it up"));
        }
        for batch in queue.proving() {
            let problem = "cannot build a slice that the leader can; check the log and the machine's memory";
            let unable = batch.workers_that_cannot_build().into_iter().map(|id| (problem.into(), &self.workers[id]));
            problems.extend(name_workers(unable.collect()));
            if let Some((id, slice)) = batch.id.zip(batch.slice_that_keeps_failing()) {
                problems.push(format!(
                    "the replies for slice {slice} of batch {id} were wrong more than once; if that lasts, \
                     check the workers that are named, or add sound ones"
                ));
            }
        }
        for index in queue.record.sets.in_service() {
            problems.extend(self.key_problems(queue.set_id(index), &queue.record.sets[index].name));
        }
        if let Some(needed) = self.workers_for_cadence(queue).filter(|&needed| needed > self.config.workers_expected) {
            let seconds = queue.settings.cadence.as_secs();
            let beside = if self.place_of(queue) == 0 { "" } else { ", beside the older queues," };
            problems.push(format!(
                "a batch every {seconds} s{beside} takes {needed} workers like these; start more workers"
            ));
        }
        problems
    }

    /// Why the leader or some workers cannot fetch a set of keys, or prove with it.
    fn key_problems(&self, set: KeySetId, name: &str) -> Vec<String> {
        self.key_problems.get((set, name.into()), || self.find_key_problems(set, name)).to_vec()
    }

    fn find_key_problems(&self, set: KeySetId, name: &str) -> Vec<String> {
        let mut reported = Vec::new();
        for worker in self.troubled_by(set) {
            if let Some(Ability::Unable(reason)) = worker.ability(set) {
                let reason = self.words_for(set, name, reason);
                reported.push((format!("cannot get ready for the keys `{name}`: {reason}"), worker));
            }
            if worker.keeps_crashing(set) {
                let problem = "its executors die on batches that others prove; check the log and the machine's memory";
                reported.push((problem.into(), worker));
            }
            let of_set = worker.problems.iter().filter(|(of, _)| *of == set);
            reported.extend(of_set.map(|(_, problem)| (self.words_for(set, name, problem).into(), worker)));
        }
        let mut problems = name_workers(reported);
        if self.key_sets[set].costs.is_none() {
            problems.push(format!("the leader has not opened the keys `{name}`; if that lasts, see its log"));
        }
        let confined = self.key_sets.placement_of(set).confined;
        if let Some(confined) = confined.filter(|it| self.now >= it.since + self.config.tuning.absence_max) {
            problems.push(format!(
                "{} of the keys `{name}` have holders in only one zone; add workers to the other zones, or check their disks",
                confined.keys
            ));
        }
        problems
    }

    /// A worker's words on a set of keys, for the clients of a queue that has the set in the folder `own`. A worker
    /// reads a set from every queue's folder, and a folder often has its queue's name.
    pub(super) fn words_for<'w>(&self, set: KeySetId, own: &str, words: &'w str) -> &'w str {
        let keys = &self.key_sets[set].keys;
        let is_anothers =
            |word: &str| word != own && keys.other_folders.iter().chain([&keys.name]).any(|it| it == word);
        let parts = words.split(|it: char| !it.is_ascii_alphanumeric() && !"._-".contains(it));
        match parts.flat_map(|part| [part, part.trim_end_matches('.')]).any(is_anothers) {
            true => "it has trouble with another folder of these keys; see its log",
            false => words,
        }
    }

    /// A leader knows no names from before its term, so it can only count the workers that were gone by then. A fleet with
    /// transient workers has no fixed size to count against, and nor has one that has gone to zero as it was asked to.
    fn workers_unseen(&self) -> u32 {
        let has_scaled_to_zero = self.workers.alive() == 0 && self.workers_wanted() == 0;
        let is_fixed = !has_scaled_to_zero && self.workers.iter().all(|worker| !worker.is_transient);
        if is_fixed { self.config.workers_expected.saturating_sub(self.workers.len() as u32) } else { 0 }
    }

    /// What is wrong with the workers.
    fn find_fleet_problems(&self) -> Vec<String> {
        let (mut problems, expected) = (Vec::new(), self.config.workers_expected);
        let unknown = self.workers_unseen();
        if unknown > 0 {
            problems.push(format!(
                "{unknown} of the {expected} expected workers have not connected to this leader; \
                 start them, or lower the coordinators' --workers"
            ));
        }
        let are_some_missing = self.workers.alive() < expected;
        let mut found = Vec::from_iter(self.twin_problems());
        for (id, worker) in self.workers.ids().zip(self.workers.iter()).filter(|(_, worker)| worker.is_shown()) {
            let of_health = match worker.health {
                Health::Gone if are_some_missing => Some("not connected; restart or replace"),
                Health::Down if !worker.is_transient => {
                    Some("connected but not answering; check the machine and its network")
                }
                _ if worker.is_in_long_try(self.now) => {
                    Some("in a long try of a witness that has crashed or run out of time; that ends by itself")
                }
                Health::Hung => Some("hung in a task, though still answering; restart the worker"),
                _ if worker.is_alive() && self.slowness(id) > SLOWNESS_NAMED => {
                    Some("less than a third of the usual speed; check what else runs there")
                }
                _ => None,
            };
            let of_quarantine = worker.quarantine.map(|quarantine| match quarantine.offence {
                Offence::WrongReply => {
                    "in quarantine for a wrong reply; check the machine's memory and restart the worker"
                }
                Offence::Flapping => {
                    "suspended for abandoning its tasks again and again; check its log and its network"
                }
                Offence::Suspect => {
                    "suspended, since its slices of a valid batch fail again and again; check the machine and its release"
                }
            });
            found.extend(of_health.into_iter().chain(of_quarantine).map(|problem| (problem.to_string(), worker)));
        }
        [problems, name_workers(found)].concat()
    }

    /// Whether the workers have been told all the keys of this SRS that they should fetch.
    fn is_placed(&self, srs: SrsId) -> bool {
        self.startup == Startup::Complete && !self.key_sets.placements[&srs].has_changed
    }

    /// A worker's time for a task over a typical worker's, with the SRS where that is least.
    fn slowness(&self, id: WorkerId) -> f32 {
        let with = |&srs: &SrsId| self.workers.pace(id, srs).usual / self.workers.task_time(srs).as_secs_f32();
        self.workers[id].paces.keys().map(with).reduce(f32::min).unwrap_or(1.0)
    }

    fn worker_view(&self, id: WorkerId, slices: Vec<SliceId>) -> WorkerView {
        let worker = &self.workers[id];
        let state = match worker.health {
            Health::Gone => WorkerState::Gone,
            _ if worker.is_blamed() => WorkerState::Quarantined,
            Health::Suspected | Health::Down => WorkerState::Silent,
            _ if worker.is_in_long_try(self.now) => WorkerState::Busy,
            Health::Hung => WorkerState::Hung,
            Health::Responsive if worker.is_draining => WorkerState::Draining,
            Health::Responsive if self.next_task(id).is_some() => WorkerState::Busy,
            Health::Responsive => WorkerState::Idle,
        };
        WorkerView {
            name: worker.name.clone(),
            host: worker.host.clone(),
            zone: worker.zone.clone(),
            transient: worker.is_transient,
            kernels: worker.kernels.clone(),
            release: worker.release.clone(),
            cores: worker.cores,
            state,
            queue: self.queue_served_by(id).map(|queue| queue.name().clone()),
            slices,
            keys: self.key_sets.placements.values().map(|placement| placement.held_by(id).len() as u32).sum(),
            keys_missing: self.key_sets.placements.values().map(|placement| placement.keys_missing(id)).sum(),
            slowness: self.slowness(id),
            usage: Usage { cpu_ms: worker.usage.cpu_ms, memory_peak_mib: worker.usage.memory_peak_mib },
        }
    }

    fn batch_view(&self, batch: &ProvingBatch, listed: &[WorkerId], now: Duration) -> BatchView {
        let (table, due) = (&batch.table, batch.due());
        let slice_view = |slice: &SliceState| SliceView {
            has_input: slice.input.is_some(),
            rounds_done: slice.missing.iter().map(|task| table[task].round).fold(table.rounds().len(), usize::min)
                as u8,
            replies: (table.replies() - slice.missing).iter().count() as u8,
            workers: Vec::new(),
            stand_in: slice.stand_in,
        };
        let mut slices: Vec<_> = batch.slices.iter().map(slice_view).collect();
        let with_place = |id| Some((listed.binary_search(&id).ok()? as u32, id));
        for (listed, id) in self.assignments.workers_of(batch.job).filter_map(with_place) {
            for run in self.assignments.of_job(id, batch.job).filter(|run| !(run.wanted & due).is_empty()) {
                slices[run.id.slice as usize].workers.push(listed);
            }
        }
        let elapsed_ms = milliseconds(now.saturating_sub(batch.started_at));
        let queue = self.queues.of(batch.job).map(|queue| queue.name().clone()).unwrap_or_default();
        BatchView {
            queue,
            job: batch.job,
            id: batch.id,
            open: batch.is_open,
            round: batch.round_name().into(),
            elapsed_ms,
            slices,
        }
    }
}

/// Each different problem once, after the names of the workers that have it.
fn name_workers(found: Vec<(String, &Worker)>) -> Vec<String> {
    let mut by_problem = BTreeMap::<String, Vec<&str>>::new();
    for (problem, worker) in found {
        by_problem.entry(problem).or_default().push(&worker.name);
    }
    let describe = |(problem, names): (String, Vec<&str>)| {
        let (named, others) = names.split_at(names.len().min(NAMES_MAX));
        let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        format!("{}{more}: {problem}", named.join(", "))
    };
    by_problem.into_iter().take(REPORTED_MAX).map(describe).collect()
}
