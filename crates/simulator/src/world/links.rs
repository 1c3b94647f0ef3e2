//! Connections between workers and leaders. Like TCP they lose nothing until they break, and they can stall.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use tutti_protocol::{Hello, JobId, Order, RecentReplies, Report, RunId};
use tutti_scheduler::{Event, LinkId};

use super::inbox::Unread;
use super::news::WorkerStep;
use super::{Step, World};

/// What the length prefix adds to a report.
const FRAME_BYTES: usize = 2;
/// What TLS adds to a packet. Only long holds are simulated, so a real worker's reports share more packets.
const PACKET_BYTES: usize = 22;

/// One worker's connection to one term.
pub(super) struct Link {
    pub worker: u32,
    pub coordinator: usize,
    pub term: u32,
    pub epoch: u64,
    /// Whether the leader has had the worker's inventory.
    pub is_greeted: bool,
    /// `None` closes the connection.
    down: VecDeque<Option<Order>>,
    /// Each with the batch that it is about, if any.
    up: VecDeque<(Event, Option<JobId>)>,
    /// The reports that the worker holds back, and until when.
    held: Vec<(Event, Option<JobId>)>,
    held_until: Duration,
    down_by: Duration,
    up_by: Duration,
    /// The worker's end. It serves only to count bytes.
    recent_replies: RecentReplies,
    /// Written since the last outcome, and the runs served since then.
    pub bytes: usize,
    pub runs: BTreeSet<RunId>,
    /// How many of those bytes were about each batch.
    bytes_by_job: BTreeMap<JobId, usize>,
    ended: BTreeMap<JobId, Ended>,
}

/// A link's counts for a batch that has ended. A worker goes on with a batch until it hears of its end.
struct Ended {
    /// The link's two counts at that moment. They include what it had begun of later batches.
    bytes: usize,
    runs: usize,
    /// Written for this batch since then, and how many of the runs were this batch's.
    late_bytes: usize,
    own_runs: usize,
    /// The most replays of any batch that those runs were of.
    replays: usize,
}

impl Link {
    /// Whether the worker has been greeted, and has had every order since.
    pub fn is_up_to_date(&self) -> bool {
        self.is_greeted && self.down.is_empty()
    }
}

impl World<'_> {
    /// Connects a worker to the newest term that it can reach, if that is newer than the one it follows.
    pub(super) fn dial(&mut self, worker: u32) {
        let followed = self.workers[worker as usize].epoch;
        let leaders = self.coordinators.iter().enumerate().filter(|(_, it)| it.frozen_until <= self.now);
        let newest = leaders.filter_map(|(index, it)| Some((it.leading.as_ref()?.term.epoch(), index, it.term))).max();
        let Some((epoch, coordinator, term)) = newest else { return };
        if epoch < followed || (epoch == followed && self.workers[worker as usize].link.is_some()) {
            return;
        }
        self.hang_up(worker);
        let (link, zero) = (self.links.len(), Duration::ZERO);
        let (down, up, runs, ended) = Default::default();
        self.links.push(Link {
            is_greeted: false,
            worker,
            coordinator,
            term,
            epoch,
            down,
            up,
            held: Vec::new(),
            held_until: zero,
            down_by: zero,
            up_by: zero,
            recent_replies: RecentReplies::default(),
            bytes: 0,
            runs,
            bytes_by_job: BTreeMap::new(),
            ended,
        });
        (self.workers[worker as usize].link, self.workers[worker as usize].epoch) = (Some(link), epoch);
        // The leader's call must first have come to the worker.
        let called_at = self.cross_zones(link, self.now, zero, 0);
        self.links[link].up_by = self.cross_zones(link, called_at, zero, 0);
        let host = self.scenario.machines.hosts.map_or(worker, |hosts| worker % hosts);
        let name = self.workers[worker as usize].name(worker);
        let is_transient = worker < self.scenario.transient_workers;
        let hello =
            Hello { name, host: host.to_string(), zone: self.zone_of(worker).into(), is_transient, ..Hello::default() };
        self.send_up(link, Event::Joined { link: LinkId(link as u64), hello }, None);
        self.with_agenda(worker, |agenda, reports| agenda.send_inventory(reports));
        self.process(worker).expected = None;
    }

    /// The worker closes its connection, and what was still on its way is lost.
    pub(super) fn hang_up(&mut self, worker: u32) {
        self.lose_reports(worker);
        if let Some(link) = self.workers[worker as usize].link.take() {
            self.send_up(link, Event::Left(LinkId(link as u64)), None);
        }
    }

    fn lose_reports(&mut self, worker: u32) {
        if let Some(link) = self.workers[worker as usize].link {
            self.links[link].up.retain(|(event, _)| matches!(event, Event::Joined { .. }));
        }
    }

    pub(super) fn report(&mut self, worker: u32, report: Report) {
        let Some(link) = self.workers[worker as usize].link else { return };
        let message = self.links[link].recent_replies.encode(report.clone());
        let is_first = self.links[link].held.is_empty();
        let hold =
            if matches!(report, Report::Done(_)) { self.process(worker).agenda.long_hold() } else { Duration::ZERO };
        let framing = if is_first { PACKET_BYTES + FRAME_BYTES } else { FRAME_BYTES };
        let bytes = framing + postcard::to_stdvec(&message).expect("reports are plain data").len();
        self.links[link].bytes += bytes;
        if matches!(report, Report::Done(_) | Report::Sum(_)) {
            self.referee.record.workers.entry(worker).or_default().first_task_at.get_or_insert(self.now);
        }
        let event = Event::Report { link: LinkId(link as u64), report, bytes: bytes as u64 };
        self.links[link].held.push((event, self.reporting_on));
        if is_first || self.now + hold < self.links[link].held_until {
            self.links[link].held_until = self.now + hold;
            if !hold.is_zero() {
                self.after_for_worker(hold, worker, WorkerStep::Flush);
            }
        }
        self.flush_if_due(worker);
    }

    pub(super) fn flush_if_due(&mut self, worker: u32) {
        let link = self.workers[worker as usize].link.filter(|&link| self.links[link].held_until <= self.now);
        let Some(link) = link else { return };
        for (event, job) in std::mem::take(&mut self.links[link].held) {
            self.send_report(link, event, job);
        }
    }

    fn send_report(&mut self, link: usize, event: Event, job: Option<JobId>) {
        let is_news = |report: &Report| matches!(report, Report::Done(_) | Report::Sum(_) | Report::Echo { .. });
        let may_wander = matches!(&event, Event::Report { report, .. } if is_news(report));
        if may_wander && self.is_mischief() {
            self.send_up(link, event.clone(), job);
        }
        self.send_up(link, event, job);
        let (overtakes, queue) = (may_wander && self.is_mischief(), &mut self.links[link].up);
        if overtakes && matches!(queue.iter().nth_back(1), Some((Event::Report { report, .. }, _)) if is_news(report)) {
            queue.swap(queue.len() - 1, queue.len() - 2);
        }
    }

    pub(super) fn order(&mut self, link: usize, order: Option<Order>) {
        let mut bytes = 100;
        if let Some(Order::Assign(assignment)) = &order {
            self.links[link].runs.insert(assignment.run);
            let table = &self.referee.statement(assignment.run.job).table;
            if !(assignment.tasks & table.replies_of(assignment.challenges.len())).is_empty() {
                self.serving[assignment.run.slice as usize] = self.links[link].worker;
            }
            bytes += assignment.input.as_ref().map_or(0, |input| input.len());
        }
        let Link { worker, down_by, .. } = self.links[link];
        if let Some(Order::Keys { srs, home_slices, .. }) = &order {
            self.record_homes(worker, *srs, home_slices.len());
        }
        // Connections share the card fairly, so only large orders queue behind each other.
        let sending = Duration::from_secs_f64(bytes as f64 / self.scenario.network.bytes_per_second);
        let written = self.now.max(self.leading(self.links[link].coordinator).inbox.busy_until);
        self.sent_by = self.sent_by.max(written) + sending;
        let sent = if bytes > 100 { self.sent_by } else { written };
        let sent = self.cross_zones(link, sent, down_by, bytes - 100);
        for _ in 0..1 + u32::from(self.is_mischief()) {
            let at = self.links[link].down_by.max(sent + self.delay() + self.scheduling_delay());
            self.links[link].down_by = at;
            self.links[link].down.push_back(order.clone());
            self.calendar.push(at, Step::Down(link));
        }
    }

    pub(super) fn deliver_down(&mut self, link: usize) {
        let index = self.links[link].worker;
        let worker = &self.workers[index as usize];
        let held_until = worker.frozen_until.max(worker.cut_until);
        if worker.link != Some(link) {
            self.links[link].down.clear();
        } else if held_until > self.now {
            self.calendar.push(held_until, Step::Down(link));
        } else if let Some(order) = self.links[link].down.pop_front().flatten() {
            match &order {
                Order::Assign(assignment) => {
                    self.report_on(index, assignment.run.job, |world| world.obey(index, order))
                }
                _ => self.obey(index, order),
            }
        } else {
            self.hang_up(index);
            self.after_for_worker(Duration::from_millis(100), index, WorkerStep::Dial);
        }
    }

    pub(super) fn deliver_up(&mut self, link: usize) {
        let Link { worker, coordinator, term, .. } = self.links[link];
        let held_until = self.coordinators[coordinator].frozen_until.max(self.workers[worker as usize].cut_until);
        if held_until > self.now {
            self.calendar.push(held_until, Step::Up(link));
        } else if let Some((event, job)) = self.links[link].up.pop_front()
            && self.coordinators[coordinator].term == term
        {
            self.put_in_inbox(coordinator, Unread::FromLink(link, event, job));
        }
    }

    /// The leader gets round to what has come on a link.
    pub(super) fn read_link(&mut self, link: usize, event: Event, job: Option<JobId>) {
        let coordinator = self.links[link].coordinator;
        if let Event::Report { report, bytes, .. } = &event {
            if matches!(report, Report::Inventory(_)) {
                self.links[link].is_greeted = true;
                self.leading(coordinator).greeted_at = self.now;
            }
            let about = job.filter(|_| matches!(report, Report::Done(_) | Report::Sum(_)));
            self.leading(coordinator).count_bytes(about, *bytes);
        }
        self.handle(coordinator, event);
    }

    /// Holds each link of a term to the byte budget, now that `job` is over, and starts the count again.
    pub(super) fn settle_bytes(&mut self, epoch: u64, job: Option<JobId>) {
        for link in self.links.iter_mut().filter(|link| link.epoch == epoch) {
            let bytes = std::mem::take(&mut link.bytes);
            link.bytes_by_job.clear();
            match job {
                Some(job) => {
                    let replays = link.runs.iter().map(|run| self.referee.batch_of(run.job).replays).max().unwrap_or(0);
                    self.referee.wrote(job, link.worker, bytes, link.runs.len(), replays);
                    let (runs, own_runs) = (link.runs.len(), link.runs.iter().filter(|run| run.job == job).count());
                    link.ended.insert(job, Ended { bytes, runs, late_bytes: 0, own_runs, replays });
                    link.runs.retain(|run| run.job != job);
                }
                None => link.runs.clear(),
            }
        }
    }

    /// An upload will never be a batch. It takes its own bytes and runs out of each link's count, and is held to the
    /// budget for them.
    pub(super) fn settle_withdrawn_bytes(&mut self, epoch: u64, job: JobId) {
        for link in self.links.iter_mut().filter(|link| link.epoch == epoch) {
            let bytes = link.bytes_by_job.remove(&job).unwrap_or(0);
            let runs = link.runs.extract_if(.., |run| run.job == job).count();
            link.bytes -= bytes;
            let replays = self.referee.batch_of(job).replays;
            link.ended.insert(job, Ended { bytes: 0, runs, late_bytes: bytes, own_runs: runs, replays });
            self.referee.wrote(job, link.worker, bytes, runs, replays);
        }
    }

    /// A batch has been saved. It may be one that its leader had taken for withdrawn.
    pub(super) fn count_bytes_as_usual(&mut self, epoch: u64, job: JobId) {
        for link in self.links.iter_mut().filter(|link| link.epoch == epoch) {
            link.ended.remove(&job);
        }
    }

    /// Lets a worker report on `job`. If that batch has ended, the bytes count against its budget and not the next's.
    pub(super) fn report_on(&mut self, worker: u32, job: JobId, report: impl FnOnce(&mut Self)) {
        let Some(index) = self.workers[worker as usize].link else { return report(self) };
        let before = self.links[index].bytes;
        self.reporting_on = Some(job);
        report(self);
        self.reporting_on = None;
        let link = &mut self.links[index];
        if let Some(ended) = link.ended.get_mut(&job) {
            ended.late_bytes += std::mem::replace(&mut link.bytes, before) - before;
            self.referee.wrote(job, worker, ended.bytes + ended.late_bytes, ended.runs, ended.replays);
            self.referee.wrote(job, worker, ended.late_bytes, ended.own_runs, ended.replays);
        } else {
            *link.bytes_by_job.entry(job).or_default() += link.bytes - before;
        }
    }

    fn send_up(&mut self, link: usize, event: Event, job: Option<JobId>) {
        let up_by = self.links[link].up_by;
        let at = up_by.max(self.cross_zones(link, self.now, up_by, 0) + self.delay());
        self.links[link].up_by = at;
        self.links[link].up.push_back((event, job));
        self.calendar.push(at, Step::Up(link));
    }

    fn delay(&mut self) -> Duration {
        let factor =
            if self.is_mischief() { self.rng.random_range(2.0..200.0) } else { self.rng.random_range(1.0..2.0) };
        self.scenario.network.delay.mul_f64(factor)
    }

    fn is_mischief(&mut self) -> bool {
        self.scenario.network.mischief > 0.0 && self.rng.random_bool(self.scenario.network.mischief)
    }
}
