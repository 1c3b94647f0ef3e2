//! Hears all that clients are told, and panics at the first broken promise.
//!
//! The referee replays each entry of which anybody has heard, and so knows the right answer to every question.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use tutti_ledger::View;
use tutti_records::{
    BatchId, Digest, Earlier, Edit, LastIds, Outcome, QueueName, Reply, Request, State, Subject, apply, decide,
};

use crate::network::Network;
use crate::stored::Mark;

/// The batches of the first form a chain of states.
pub const QUEUES: [&str; 2] = ["chained", "plain"];

/// An entry of which a client may have heard, with the state after it.
pub struct Told {
    pub mark: Mark,
    pub parent: Option<Rc<Told>>,
    pub edits: Vec<Edit>,
    pub state: State,
}

impl Told {
    /// This entry, and then each before it.
    pub fn chain(&self) -> impl Iterator<Item = &Told> {
        std::iter::successors(Some(self), |told| told.parent.as_deref())
    }

    pub fn follows(&self, other: &Told) -> bool {
        self.chain().take_while(|told| told.mark.position >= other.mark.position).any(|told| told.mark == other.mark)
    }

    /// The epoch of the last restore on its chain, which is later for a later restore.
    pub fn restored(&self) -> u64 {
        self.state.restore_epoch()
    }

    /// After a restore, an idempotency key comes with its id's outcome.
    pub fn earlier(&self, subjects: &[Subject]) -> Earlier {
        let mut earlier = self.look_up(subjects);
        if self.restored() > 0 {
            earlier.0.extend(self.look_up(&earlier.outcomes_of_keys()).0);
        }
        earlier
    }

    fn look_up(&self, subjects: &[Subject]) -> Earlier {
        let mut earlier = Earlier::default();
        for edit in self.chain().take_while(|_| !subjects.is_empty()).flat_map(|told| told.edits.iter().rev()) {
            for subject in edit.subjects().into_iter().filter(|subject| subjects.contains(subject)) {
                earlier.0.entry(subject).or_insert_with(|| edit.clone());
            }
        }
        earlier
    }

    pub fn outcome(&self, queue: &str, id: BatchId) -> Option<Outcome> {
        self.state.outcome(&self.earlier(&[Subject::Outcome { queue: queue.into(), id }]), queue, id)
    }
}

type Id = (QueueName, BatchId);

#[derive(Default)]
struct Heard {
    entries: BTreeMap<Mark, Rc<Told>>,
    /// The last entry, for the time before any restore and after each one.
    heads: BTreeMap<u64, Rc<Told>>,
    batches: BTreeMap<Id, Digest>,
    outcomes: BTreeMap<Id, Outcome>,
    cancelled: BTreeSet<Id>,
    /// Set from a loss of both groups until its restore, when no answer can be known to be fresh.
    is_lost: bool,
    /// Twins may write the same entry, and each then takes its changes for its own.
    has_twins: bool,
    /// Whether the archive has had a fault, or an operator has begun an era.
    may_repair: bool,
}

pub struct Referee {
    network: Arc<Network>,
    heard: RefCell<Heard>,
}

impl Referee {
    pub fn new(network: Arc<Network>) -> Referee {
        Referee { network, heard: RefCell::default() }
    }

    /// The last entry of which anybody has heard.
    pub fn head(&self) -> Option<Rc<Told>> {
        self.heard.borrow().heads.values().next_back().cloned()
    }

    /// The last entry before the next restore after this one.
    pub fn head_at(&self, restored: u64) -> Rc<Told> {
        self.heard.borrow().heads[&restored].clone()
    }

    /// What an answer must include, if it is asked for now.
    pub fn floor(&self) -> Option<Rc<Told>> {
        self.head().filter(|_| !self.heard.borrow().is_lost)
    }

    pub fn set_lost(&self, is_lost: bool) {
        self.heard.borrow_mut().is_lost = is_lost;
    }

    pub fn expect_repairs(&self) {
        self.heard.borrow_mut().may_repair = true;
    }

    /// An operator has given a restore these ids, which are too low. No system can keep the later ones from being given again.
    pub fn forget_ids_after(&self, last_ids: &LastIds) {
        let mut heard = self.heard.borrow_mut();
        heard.batches.retain(|(queue, id), _| *id <= last_ids.get(queue));
        heard.outcomes.retain(|(queue, id), _| *id <= last_ids.get(queue));
        heard.cancelled.retain(|(queue, id)| *id <= last_ids.get(queue));
    }

    pub fn has_twins(&self) -> bool {
        self.heard.borrow().has_twins
    }

    pub fn expect_twins(&self) {
        self.heard.borrow_mut().has_twins = true;
    }

    /// Every edit of which anybody has heard.
    pub fn edits(&self) -> Vec<Edit> {
        self.heard.borrow().entries.values().flat_map(|told| told.edits.clone()).collect()
    }

    /// The ids that a client has, or may still get from an entry that is on its way.
    pub fn last_ids(&self) -> LastIds {
        let written = self.network.written.lock();
        let given = written.entries.values().flat_map(|entry| &entry.edits).flat_map(Edit::last_ids);
        given.chain(QUEUES.map(|queue| (queue.into(), 0))).collect()
    }

    /// Somebody takes this view to be confirmed.
    pub fn hear(&self, view: &View) -> Rc<Told> {
        let (position, name) = (view.position(), format!("{view:?}"));
        let mark = {
            let written = self.network.written.lock();
            let mut marks =
                written.entries.range(Mark { position, hash: [0; 32] }..=Mark { position, hash: [255; 32] });
            *marks
                .find(|(mark, _)| name == format!("View({mark})"))
                .expect("a view ends in an entry that was written")
                .0
        };
        let told = self.tell(mark);
        assert!(*view.state() == told.state, "WRONG STATE at {mark}");
        told
    }

    fn tell(&self, mark: Mark) -> Rc<Told> {
        if let Some(told) = self.heard.borrow().entries.get(&mark) {
            return told.clone();
        }
        let (parent, edits) = {
            let entry = &self.network.written.lock().entries[&mark];
            (entry.parent, entry.edits.clone())
        };
        let parent = parent.map(|parent| self.tell(parent));
        let (mut state, mut heard) =
            (parent.as_ref().map(|it| it.state.clone()).unwrap_or_default(), self.heard.borrow_mut());
        if self.network.is_traced {
            self.network.trace(format_args!("told {mark} {}", String::from_iter(edits.iter().map(summary))));
        }
        for edit in &edits {
            heard.judge(edit, &state, parent.as_deref());
            apply(&mut state, edit);
        }
        let told = Rc::new(Told { mark, parent, edits, state });
        if let Some(head) = heard.heads.insert(told.restored(), told.clone()) {
            assert!(told.follows(&head), "TWO HISTORIES: clients have heard of {} and of {mark}", head.mark);
        }
        heard.entries.insert(mark, told.clone());
        told
    }

    /// Somebody takes this view to be fresh, and asked for it when [`Referee::floor`] was `floor`.
    pub fn hear_fresh(&self, view: &View, floor: Option<Rc<Told>>) -> Rc<Told> {
        let told = self.hear(view);
        if let Some(floor) = floor {
            let is_fresh = told.follows(&floor) || told.restored() > floor.restored();
            assert!(is_fresh, "STALE: a fresh view ends at {}, after a client heard of {}", told.mark, floor.mark);
        }
        told
    }

    /// A reply must be what the request gets at some moment between its arrival and the reply, and what the reply says to
    /// have changed must be in the log at that moment. `view` is the term's, at the reply.
    pub fn hear_reply(&self, request: &Request, reply: &Reply, view: &View, floor: Option<Rc<Told>>) {
        let last = self.hear(view);
        let floor = floor.filter(|floor| floor.restored() >= last.restored());
        let is_since = |told: &Told| floor.as_ref().is_none_or(|floor| told.mark.position > floor.mark.position);
        let has_twins = self.has_twins();
        let gets_reply = |state: &State, earlier: &Earlier, next: &[Edit], is_since: bool| {
            let (edits, decided) = decide(state, earlier, request.clone());
            decided == *reply && next.starts_with(&edits) && (is_since || !edits.is_empty())
        };
        let subjects = request.subjects();
        let is_within = |told: &Told| {
            let Some(parent) = &told.parent else { return false };
            let (mut state, mut earlier) = (parent.state.clone(), parent.earlier(&subjects));
            (0..told.edits.len()).any(|index| {
                let is_here = gets_reply(&state, &earlier, &told.edits[index..], is_since(told));
                apply(&mut state, &told.edits[index]);
                earlier.note(&told.edits[index]);
                is_here
            })
        };
        let latest = floor.as_ref().filter(|floor| !last.follows(floor)).unwrap_or(&last);
        let is_right = gets_reply(&latest.state, &latest.earlier(&subjects), &[], true)
            || last.chain().take_while(|told| is_since(told) || has_twins).any(is_within);
        assert!(is_right, "WRONG REPLY: {reply:?} at {}, with the log at {}, to {request:?}", last.mark, latest.mark);
    }
}

impl Heard {
    /// The promises that hold across restores too.
    fn judge(&mut self, edit: &Edit, before: &State, parent: Option<&Told>) {
        match edit {
            Edit::Accept { queue, id, batch, .. } => {
                let other = self.batches.insert((queue.clone(), *id), batch.digest);
                assert!(other.is_none(), "ID GIVEN TWICE: {id} of {queue}");
            }
            Edit::Cancel { queue, id, .. } if before.batch(queue, *id).is_some_and(|batch| !batch.is_in_doubt) => {
                self.cancelled.insert((queue.clone(), *id));
            }
            Edit::Publish { queue, id, outcome, .. } => self.judge_outcome((queue.clone(), *id), outcome.clone()),
            Edit::Gap(None) => assert!(self.may_repair, "NEEDLESS REPAIR: the archive has had no fault"),
            Edit::Found { queue, id, batch, outcome } => {
                let given = self.batches.get(&(queue.clone(), *id)).zip(*batch);
                assert!(
                    given.is_none_or(|(given, found)| *given == found.digest),
                    "ID GIVEN TWICE: {id} of {queue} is found"
                );
                self.judge_outcome((queue.clone(), *id), Outcome::Proof(outcome.clone()));
            }
            _ => {}
        }
        let keys = Vec::from_iter(edit.subjects().into_iter().filter(|subject| matches!(subject, Subject::Key { .. })));
        // Only the key of a lost batch is free again.
        for (queue, id) in
            parent.iter().flat_map(|parent| parent.look_up(&keys).0.into_values()).flat_map(|it| it.last_ids())
        {
            let is_lost = parent.and_then(|parent| parent.outcome(&queue, id)).is_some_and(|it| it.is_lost());
            assert!(is_lost, "KEY SAVED TWICE: for {id} of {queue}, and by {edit:?}");
        }
    }

    fn judge_outcome(&mut self, id: Id, outcome: Outcome) {
        assert!(!(outcome.is_proof() && self.cancelled.contains(&id)), "CANCELLED BATCH PROVEN: {id:?}");
        if !outcome.is_lost() {
            let other = self.outcomes.insert(id.clone(), outcome.clone());
            assert!(
                other.as_ref().is_none_or(|other| *other == outcome),
                "TWO OUTCOMES for {id:?}: {other:?}, {outcome:?}"
            );
        }
    }
}

/// The kinds of edits that a run is meant to reach.
pub fn kind(edit: &Edit) -> &'static str {
    match edit {
        Edit::Term { .. } => "Term",
        Edit::Accept { .. } => "Accept",
        Edit::Publish { .. } => "Publish",
        Edit::Cancel { .. } => "Cancel",
        Edit::Body { .. } => "Body",
        Edit::Revoke(_) => "Revoke",
        Edit::Key { .. } => "Key",
        Edit::Mirrors(_) => "Mirrors",
        Edit::Gap(Some(_)) => "Restore",
        Edit::Gap(None) => "Repair",
        Edit::Found { .. } => "Found",
        _ => "Other",
    }
}

fn summary(edit: &Edit) -> String {
    match edit {
        Edit::Term { leader, .. } => format!("Term({}, {}) ", leader.name, leader.epoch),
        Edit::Gap(_) | Edit::Mirrors(_) | Edit::Drop { .. } => format!("{edit:?} "),
        edit => format!("{}{:?} ", kind(edit), edit.last_ids()),
    }
}
