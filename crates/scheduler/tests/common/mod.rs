//! A made-up proof system of three rounds. The scheduler must not care that it is not Plonk.

#![allow(dead_code, reason = "each test binary uses only some of this")]

pub mod churn;
pub mod fleet;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_protocol::{
    Hello, JobId, KeyId, KeySetId, NamedKeys, Order, Report, SliceId, SrsId, Task, TaskId, TaskSet, TaskTable,
};
use tutti_records::{Batch, BatchId, Change, KeySetRecord, KeySets, QueueRecord, QueueSettings, Tips};
use tutti_scheduler::{Agenda, Config, Event, LinkId, Machine, Scheduler, Workload};

pub const QUEUE: &str = "rollup";
pub const SRS: SrsId = SrsId(7);
const MANIFEST: [u8; 32] = [1; 32];
pub const ROUNDS: usize = 3;
pub const REPLY_BYTES: usize = 32;

pub fn table() -> TaskTable {
    let needs = TaskSet::NONE;
    let witness = Task { name: "witness", round: 0, challenges: 0, needs, needs_key: false, cost: 0.5, reply_bytes: 0 };
    let task = |name, round, challenges, needed, reply_bytes| Task {
        name,
        round,
        challenges,
        needs: TaskId(needed).into(),
        needs_key: reply_bytes > 0,
        cost: 1.0,
        reply_bytes,
    };
    let others = [
        task("first", 0, 0, 0, REPLY_BYTES),
        task("second", 0, 0, 0, REPLY_BYTES),
        task("early", 1, 0, 0, REPLY_BYTES),
        task("step", 1, 1, 0, 0),
        task("middle", 1, 1, 4, REPLY_BYTES),
        task("last", 2, 2, 4, REPLY_BYTES),
    ];
    TaskTable::new(vec!["one", "two", "three"], [witness].into_iter().chain(others).collect())
}

pub fn set() -> KeySetId {
    KeySetId::of(&MANIFEST)
}

pub fn key(slice: SliceId) -> KeyId {
    KeyId { srs: SRS, slice }
}

/// A new leader, which has opened the keys of its one queue.
pub fn scheduler(slices: u32, workers: u32) -> Scheduler {
    scheduler_with(slices, Config::new(workers))
}

pub fn scheduler_with(slices: u32, config: Config) -> Scheduler {
    let mut scheduler = Scheduler::new(config, Duration::ZERO);
    let opened = Event::KeysOpened { set: set(), workload: Workload::even(table(), slices) };
    for event in [queue(slices, 0, Tips::new()), opened] {
        scheduler.handle(Duration::ZERO, event, &mut Vec::new());
    }
    scheduler
}

/// The ledger tells of the queue.
pub fn queue(slices: u32, last_published: BatchId, tips: Tips) -> Event {
    let sets = KeySets::only(KeySetRecord { manifest: MANIFEST, srs: SRS.0, slices, ..KeySetRecord::default() });
    let record =
        QueueRecord { name: QUEUE.into(), rank: 0, settings: QueueSettings::default(), sets, is_removed: false };
    Event::Ledger(Change::Queue { record, last_accepted: last_published, last_published, tips, deadlines_missed: 0 })
}

/// A whole upload, from its first byte to its seal.
pub fn upload(job: JobId, inputs: Vec<Bytes>) -> [Event; 3] {
    let (idempotency_key, began_at) = (job.0.to_string(), Duration::ZERO);
    [
        Event::Opened { job, queue: QUEUE.into(), set: set(), idempotency_key, began_at },
        all_inputs(job, inputs.clone()),
        Event::Sealed { job, named_id: None, inputs },
    ]
}

/// A batch that an earlier leader saved, and its inputs once it is loaded.
pub fn inherited(id: BatchId, job: JobId, inputs: Vec<Bytes>) -> [Event; 2] {
    [saved(id, record(job)), all_inputs(job, inputs)]
}

pub fn all_inputs(job: JobId, inputs: Vec<Bytes>) -> Event {
    Event::Inputs { job, inputs: (0..).zip(inputs).collect() }
}

/// The ledger's record of a batch.
pub fn record(job: JobId) -> Batch {
    Batch {
        job: job.0,
        digest: [0; 32],
        bytes: 0,
        accepted_at_ms: 0,
        sealed_at_ms: 0,
        link: None,
        cancel: None,
        key_set: 0,
        is_in_doubt: false,
    }
}

pub fn saved(id: BatchId, batch: Batch) -> Event {
    Event::Ledger(Change::Saved { queue: QUEUE.into(), id, batch })
}

pub fn cancelled(id: BatchId) -> Event {
    Event::Ledger(Change::Cancelled { queue: QUEUE.into(), id })
}

pub fn published(id: BatchId, tips: Tips) -> Event {
    Event::Ledger(Change::Published { queue: QUEUE.into(), last_published: id, tips, deadlines_missed: 0 })
}

pub fn report(link: LinkId, report: Report) -> Event {
    Event::Report { link, report, bytes: 0 }
}

/// A worker that has opened the queue's keys, and holds those of these slices.
pub fn agenda(boot: u32, slices: impl IntoIterator<Item = SliceId>) -> Agenda<()> {
    agenda_with_cores(1, boot, slices)
}

pub fn agenda_with_cores(cores: u32, boot: u32, slices: impl IntoIterator<Item = SliceId>) -> Agenda<()> {
    let mut agenda = Agenda::new(Machine { cores, disk_bytes: 0, point_ns: 1 }, boot, slices.into_iter().map(key));
    let keys = NamedKeys { name: String::new(), other_folders: Vec::new(), manifest: MANIFEST, srs: SRS };
    agenda.handle(Order::KeySets(vec![keys]), &mut Vec::new());
    tend_keys(&mut agenda, 0, &mut Vec::new());
    agenda
}

/// Has a worker open the sets of keys that it has not, and fetch one key of each.
pub fn tend_keys(agenda: &mut Agenda<()>, slices: u32, reports: &mut Vec<Report>) {
    agenda.next_key_action();
    for keys in agenda.key_sets().unwrap_or_default().to_vec() {
        if !agenda.is_open(keys.id()) {
            agenda.on_opened(keys.id(), Arc::new(table()), 2, reports);
        }
        if let Some(key) = agenda.next_fetch(keys.srs, slices) {
            agenda.on_key_fetched(key, reports);
        }
    }
}

pub fn hello(name: impl ToString, host: impl ToString) -> Hello {
    Hello { name: name.to_string(), host: host.to_string(), ..Hello::default() }
}
