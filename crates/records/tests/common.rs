//! A log in memory, and small records for it.

use bytes::Bytes;
use tutti_records::*;

/// The queue of the tests that need only one.
pub const QUEUE: &str = DEFAULT_QUEUE;
/// The chain of all [`keys`].
pub const CHAIN: Digest = [4; 32];

/// A state with its index. A clone is a backup.
#[derive(Clone, Default)]
pub struct Log {
    pub state: State,
    /// Each edit, after its era.
    pub edits: Vec<(u64, Edit)>,
    pub changes: Vec<Change>,
    index: Earlier,
    era: u64,
    uploads: u64,
}

impl Log {
    /// A ledger with a leader, and with [`QUEUE`].
    pub fn new() -> Log {
        let mut log = Log::default();
        log.push(Edit::Start { ledger: LedgerId { made_ms: 1, random: 2 }, mirrors: 3, old_slot: None });
        log.elect(&[]);
        log.change(QUEUE, add(keys("first"))).unwrap();
        log
    }

    pub fn push(&mut self, edit: Edit) {
        let edit = postcard::from_bytes(&postcard::to_stdvec(&edit).unwrap()).unwrap();
        self.changes.extend(apply(&mut self.state, &edit));
        self.index.note(&edit);
        self.edits.push((self.era, edit));
    }

    /// Begins a term, whose leader has read the state from its bytes.
    pub fn elect(&mut self, carried: &[UploadId]) {
        self.state = postcard::from_bytes(&postcard::to_stdvec(&self.state).unwrap()).unwrap();
        let leader = LeaderRecord { name: "a".into(), address: "a:1".into(), epoch: self.state.epoch() + 1 };
        self.push(Edit::Term { leader, carried: carried.to_vec() });
        (self.changes, self.uploads) = (self.state.backlog(), 0);
    }

    /// Makes this log the one that a restore keeps.
    pub fn restore(&mut self, era: u64, last_ids: &[(&str, BatchId)], lose: &[BatchId]) {
        let (last_ids, lose) =
            (last_ids.iter().copied().collect(), lose.iter().map(|&id| (QUEUE.into(), id)).collect());
        self.era = era;
        self.push(Edit::Gap(Some(Restore { era, epoch: era, last_ids, lose, fork: None })));
        self.elect(&[]);
    }

    /// Offers the edits of `abandoned` that this log lacks, and returns those that it has made of them.
    pub fn salvage(&mut self, abandoned: &Log) -> Vec<Edit> {
        let shared = self.edits.iter().zip(&abandoned.edits).take_while(|(kept, other)| kept == other).count();
        let before = self.edits.len();
        for (era, edit) in abandoned.edits[shared..].iter().cloned() {
            let is_offered = edit.may_be_salvaged();
            assert!(!self.submit(Request::Salvage { era, edit }).changed().unwrap() || is_offered);
        }
        self.edits[before..].iter().map(|(_, edit)| edit.clone()).collect()
    }

    /// Only what is asked for, so that a request which names too few subjects goes wrong.
    pub fn earlier(&self, subjects: impl IntoIterator<Item = Subject>) -> Earlier {
        Earlier(subjects.into_iter().filter_map(|it| Some((it.clone(), self.index.0.get(&it)?.clone()))).collect())
    }

    pub fn submit(&mut self, request: Request) -> Reply {
        let (edits, reply) = decide(&self.state, &self.earlier(request.subjects()), request);
        assert!(edits.is_empty() || !matches!(reply, Reply::Refused(_)));
        edits.into_iter().for_each(|edit| self.push(edit));
        reply
    }

    pub fn upload(&mut self) -> BodyRef {
        self.uploads += 1;
        BodyRef { upload: UploadId { epoch: self.state.epoch(), number: self.uploads - 1 }, seal: [7; 32] }
    }

    pub fn accept(&mut self, new: NewBatch) -> Result<Accepted, Refusal> {
        let body = self.upload();
        self.submit(Request::Accept(NewBatch { body, ..new })).accepted()
    }

    /// Saves a batch that must be new.
    #[track_caller]
    pub fn save(&mut self, new: NewBatch) -> BatchId {
        match self.accept(new) {
            Ok(Accepted::New(id)) => id,
            answer => panic!("{answer:?}"),
        }
    }

    pub fn publish(&mut self, queue: &str, id: BatchId, outcome: Outcome) -> Result<bool, Refusal> {
        self.submit(Request::Publish { queue: queue.into(), id, outcome, is_late: false }).changed()
    }

    pub fn prove(&mut self, id: BatchId) -> Result<bool, Refusal> {
        self.publish(QUEUE, id, proof(id))
    }

    pub fn fail(&mut self, id: BatchId) -> Result<bool, Refusal> {
        self.publish(QUEUE, id, failure())
    }

    #[track_caller]
    pub fn save_and_prove(&mut self, new: NewBatch) {
        let id = self.save(new);
        assert_eq!(self.prove(id), Ok(true));
    }

    pub fn cancel(&mut self, queue: &str, id: BatchId) -> Result<Cancellation, Refusal> {
        self.submit(Request::Cancel { queue: queue.into(), id, reason: Cancel::Asked }).cancellation()
    }

    pub fn change(&mut self, queue: &str, change: QueueChange) -> Result<QueueRecord, Refusal> {
        self.submit(Request::Queue { queue: queue.into(), change }).queue()
    }

    pub fn switch_to(&mut self, keys: KeySetRecord) {
        for change in [KeyChange::Add(keys.clone()), KeyChange::Switch(keys.name)] {
            self.change(QUEUE, QueueChange::Keys(change)).unwrap();
        }
    }

    pub fn outcome(&self, id: BatchId) -> Option<Outcome> {
        self.state.outcome(&self.earlier([Subject::Outcome { queue: QUEUE.into(), id }]), QUEUE, id)
    }

    pub fn id_of_key(&self, key: &str) -> Option<BatchId> {
        self.earlier([Subject::of_key(QUEUE, key)]).key(QUEUE, key).map(|(id, _)| id)
    }

    pub fn tips(&self) -> Tips {
        self.state.standing(QUEUE).unwrap().tips.clone()
    }

    /// The last published id and the last accepted id.
    pub fn progress(&self) -> [BatchId; 2] {
        let progress = self.state.progress(QUEUE);
        [progress.last_published, progress.last_accepted]
    }
}

/// A batch for [`QUEUE`] whose body depends on `job`.
pub fn batch(job: u64) -> NewBatch {
    NewBatch { queue: QUEUE.into(), job, digest: digest(&job.to_le_bytes()), bytes: 10, ..NewBatch::default() }
}

pub fn to(queue: &str, new: NewBatch) -> NewBatch {
    NewBatch { queue: queue.into(), ..new }
}

pub fn keyed(key: &str, new: NewBatch) -> NewBatch {
    NewBatch { idempotency_key: Some(key.into()), ..new }
}

pub fn named(id: BatchId, new: NewBatch) -> NewBatch {
    NewBatch { conditions: Conditions { id: Some(id), ..new.conditions }, ..new }
}

pub fn link(start: u8, end: u8) -> StateTransition {
    StateTransition { start: [start; 32], end: [end; 32], rewinds: false }
}

pub fn step(start: u8, end: u8) -> NewBatch {
    NewBatch { link: Some(link(start, end)), ..batch(u16::from_le_bytes([start, end]).into()) }
}

pub fn rewind(believed_end: Option<u8>, new: NewBatch) -> NewBatch {
    let conditions = Conditions { chain_end: believed_end.map(|end| [end; 32]), ..new.conditions };
    NewBatch { link: new.link.map(|link| StateTransition { rewinds: true, ..link }), rewinds: true, conditions, ..new }
}

pub fn proof(id: BatchId) -> Outcome {
    Outcome::Proof(format!("proof {id}").into())
}

pub fn failure() -> Outcome {
    Outcome::Failure(Bytes::from("failure"))
}

pub fn unmet(unmet: Unmet) -> Result<Accepted, Refusal> {
    Ok(Accepted::Unmet(unmet))
}

/// A set of keys that is told from others by its name.
pub fn keys(name: &str) -> KeySetRecord {
    KeySetRecord {
        name: name.into(),
        manifest: digest(name.as_bytes()),
        verifying_key: name.into(),
        is_insecure: true,
        batch_bytes_max: 150,
        chain: CHAIN,
        srs: 5,
        slices: 6,
        first_id: None,
    }
}

pub fn add(keys: KeySetRecord) -> QueueChange {
    QueueChange::Add { settings: QueueSettings::default(), keys }
}
