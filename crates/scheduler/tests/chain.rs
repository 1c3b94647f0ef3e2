//! A queue judges each batch by where the earlier outcomes have left the chain, however its news is timed.

use crate::common;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use tutti_protocol::{JobId, Usage, Verdict};
use tutti_records::{Batch, BatchId, Cancel, StateTransition, Tip, Tips};
use tutti_scheduler::{Action, Agenda, Event, Failure, LinkId, Outcome, Publication, Scheduler, TaskResult};

const LINK: LinkId = LinkId(0);
const FIRST_ID: BatchId = 11;
const PROVEN_TO_0: Tip = Tip::Proof { id: 7, end: [0; 32] };

fn link(start: u8, end: u8) -> StateTransition {
    StateTransition { start: [start; 32], end: [end; 32], rewinds: false }
}

/// A leader with one quick worker, and a ledger that writes an outcome only when it is told to.
struct Cluster {
    scheduler: Scheduler,
    agenda: Agenda<()>,
    tip: Tip,
    /// Each saved batch's link, and whether it is valid.
    batches: Vec<(StateTransition, bool)>,
    /// The batches that the leader has given up on.
    unloaded: Vec<BatchId>,
    /// The batches whose proof has been made, and those whose proof the leader has asked the ledger to write.
    proven: Vec<BatchId>,
    proofs_sent_out: Vec<BatchId>,
    publishing: Option<Box<Publication>>,
    outcomes: Vec<Outcome>,
}

impl Cluster {
    fn new(tip: Tip) -> Cluster {
        let (scheduler, agenda) = (common::scheduler(1, 1), common::agenda(0, [0]));
        let (batches, unloaded, proven, proofs_sent_out, publishing, outcomes) = Default::default();
        let mut cluster =
            Cluster { scheduler, agenda, tip, batches, unloaded, proven, proofs_sent_out, publishing, outcomes };
        cluster.handle(common::queue(1, FIRST_ID - 1, cluster.tips()));
        cluster.handle(Event::Joined { link: LINK, hello: common::hello("", "") });
        let mut reports = Vec::new();
        cluster.agenda.send_inventory(&mut reports);
        cluster.handle(common::report(LINK, reports.remove(0)));
        cluster.handle(Event::Tick);
        cluster
    }

    fn tips(&self) -> Tips {
        Tips::from([([0; 32], self.tip)])
    }

    fn save(&mut self, link: StateTransition, is_valid: bool, is_cancelled: bool) {
        let id = FIRST_ID + self.batches.len() as u64;
        self.batches.push((link, is_valid));
        let cancel = is_cancelled.then_some(Cancel::Asked);
        self.handle(common::saved(id, Batch { link: Some(link), cancel, ..common::record(JobId(id)) }));
    }

    /// Writes the outcome that the leader has asked for, if it has.
    fn write_outcome(&mut self) -> bool {
        let Some(publication) = self.publishing.take() else { return false };
        let Publication { id, outcome, .. } = *publication;
        assert_eq!(id, FIRST_ID + self.outcomes.len() as u64);
        self.tip = self.tip.after(id, Some(self.batches[self.outcomes.len()].0), matches!(outcome, Outcome::Proof(_)));
        self.outcomes.push(outcome);
        self.handle(common::published(id, self.tips()));
        true
    }

    /// Handles an event and all that follows from it, short of the ledger's writes.
    fn handle(&mut self, event: Event) {
        let mut events = VecDeque::from([event]);
        while let Some(event) = events.pop_front() {
            let (mut actions, mut reports) = (Vec::new(), Vec::new());
            self.scheduler.handle(Duration::ZERO, event, &mut actions);
            for action in actions {
                match action {
                    Action::Send(_, order) => self.agenda.handle(order, &mut reports),
                    Action::Unload { job } => self.unloaded.push(job.0),
                    Action::Publish(publication) => {
                        if let Outcome::Proof(_) = publication.outcome {
                            self.proofs_sent_out.push(publication.id);
                        }
                        self.publishing = Some(publication);
                    }
                    action => events.extend(self.answer(action)),
                }
            }
            while let Some(mut work) = self.agenda.next_work() {
                work.state = Some(());
                let reply = vec![7; common::table()[work.task].reply_bytes];
                let done = TaskResult::Done(reply.into(), Duration::from_millis(1));
                self.agenda.finish(work, done, Usage::default, &mut reports);
            }
            events.extend(reports.into_iter().map(|report| common::report(LINK, report)));
        }
    }

    /// An invalid batch is found out when its last round is combined.
    fn answer(&mut self, action: Action) -> Option<Event> {
        match action {
            Action::Load { job, .. } => Some(common::all_inputs(job, vec![Bytes::new()])),
            Action::Check { job, slice } => Some(Event::Checked { job, slice, result: Err("invalid".into()) }),
            Action::Combine { job, id, attempt, round, .. } => {
                let verdict = match (round + 1 == common::ROUNDS, self.batches[(id - FIRST_ID) as usize].1) {
                    (false, _) => Verdict::Next(vec![Bytes::new()]),
                    (true, true) => {
                        self.proven.push(id);
                        Verdict::Proven(Bytes::new())
                    }
                    (true, false) => Verdict::Inconsistent,
                };
                Some(Event::Combined { job, attempt, verdict })
            }
            _ => None,
        }
    }
}

#[test]
fn the_children_of_a_failed_batch_fail_together_and_its_correction_does_not() {
    for tip in [PROVEN_TO_0, Tip::Free] {
        let mut cluster = Cluster::new(tip);
        cluster.save(link(0, 1), false, false);
        for link in [link(1, 2), link(2, 3), link(0, 4), link(9, 9)] {
            cluster.save(link, true, false);
        }
        assert_eq!(cluster.unloaded, [12, 13]);
        while cluster.write_outcome() {}
        let Outcome::Failure(Failure::BreaksChain(why)) = &cluster.outcomes[2] else { panic!("batch 13 has a proof") };
        assert!(why.contains(if tip == Tip::Free { "batch 12" } else { "batch 7" }), "{why}");
        assert!(matches!(cluster.outcomes[3..], [Outcome::Proof(_), Outcome::Failure(Failure::BreaksChain(_))]));
    }
}

#[test]
fn an_empty_child_of_a_failed_first_batch_does_not_free_the_chain() {
    let mut cluster = Cluster::new(Tip::Free);
    cluster.save(link(0, 1), false, false);
    for link in [link(1, 1), link(1, 1), link(1, 2), link(0, 3)] {
        cluster.save(link, true, false);
    }
    while cluster.write_outcome() {}
    assert_eq!(cluster.outcomes.len(), 5);
    assert_eq!(cluster.proofs_sent_out, [15]);
}

#[test]
fn a_batch_is_not_judged_by_a_proof_that_may_yet_be_cancelled() {
    let mut cluster = Cluster::new(PROVEN_TO_0);
    cluster.save(link(0, 1), true, false);
    cluster.save(link(0, 2), true, false);
    assert!(matches!(cluster.publishing.as_ref().unwrap().outcome, Outcome::Proof(_)));
    cluster.handle(common::cancelled(FIRST_ID));
    while cluster.write_outcome() {}
    assert!(matches!(cluster.outcomes[..], [Outcome::Failure(Failure::Cancelled), Outcome::Proof(_)]));
}

/// The ledger may write any outcome that it is handed, so the proof must not go out even for a moment.
#[test]
fn a_replay_is_judged_before_the_proof_that_it_already_has_can_go_out() {
    let mut cluster = Cluster::new(PROVEN_TO_0);
    cluster.save(link(0, 1), true, false);
    cluster.save(link(0, 1), true, false);
    assert_eq!(cluster.proven, [11, 12]);
    while cluster.write_outcome() {}
    assert_eq!(cluster.proofs_sent_out, [11]);
    assert!(matches!(cluster.outcomes[..], [Outcome::Proof(_), Outcome::Failure(Failure::BreaksChain(_))]));
}

#[test]
fn a_gap_in_the_ids_is_stepped_over_as_after_a_restore() {
    let mut cluster = Cluster::new(Tip::Free);
    cluster.handle(common::saved(20, Batch { cancel: Some(Cancel::Asked), ..common::record(JobId(20)) }));
    assert_eq!(cluster.publishing.unwrap().id, 20);
}

#[test]
fn a_proof_that_waits_behind_lost_ids_goes_out_only_if_its_batch_rewinds() {
    let mut cluster = Cluster::new(PROVEN_TO_0);
    cluster.save(link(0, 1), true, false);
    cluster.batches.push((link(1, 2), true)); // Batch 12 is lost.
    cluster.save(link(1, 3), true, false);
    cluster.save(StateTransition { rewinds: true, ..link(2, 4) }, true, false);
    assert_eq!(cluster.proven[..2], [11, 13]);

    cluster.outcomes = vec![cluster.publishing.take().unwrap().outcome; 2];
    cluster.tip = Tip::Unknown { last_lost: 12 };
    cluster.handle(common::published(12, cluster.tips()));
    while cluster.write_outcome() {}
    let Outcome::Failure(Failure::BreaksChain(why)) = &cluster.outcomes[2] else { panic!("batch 13 has a proof") };
    assert!(why.contains("lost batch 12") && why.contains("with rewind"), "{why}");
    assert_eq!(cluster.proofs_sent_out, [11, 14]);
}

/// A batch's link, whether it is valid, whether it is cancelled, and how many outcomes are written once it is saved.
fn batches() -> impl Strategy<Value = Vec<(StateTransition, bool, bool, u8)>> {
    let (often, seldom) = (prop::bool::weighted(0.8), prop::bool::weighted(0.15));
    let link =
        (0..3u8, 0..3u8, seldom).prop_map(|(start, end, rewinds)| StateTransition { rewinds, ..link(start, end) });
    vec((link, often, seldom, prop_oneof![Just(0), 0..4u8]), 0..12)
}

proptest! {
    #[test]
    fn outcomes_are_those_of_judging_one_batch_at_a_time(batches in batches()) {
        let mut cluster = Cluster::new(PROVEN_TO_0);
        for &(link, is_valid, is_cancelled, writes) in &batches {
            cluster.save(link, is_valid, is_cancelled);
            for _ in 0..writes {
                cluster.write_outcome();
            }
        }
        while cluster.write_outcome() {}

        prop_assert_eq!(cluster.outcomes.len(), batches.len());
        let mut end = [0; 32];
        for ((link, is_valid, is_cancelled, _), outcome) in batches.into_iter().zip(cluster.outcomes) {
            let breaks_chain = link.start != end && !link.rewinds;
            match outcome {
                Outcome::Failure(Failure::Cancelled) => prop_assert!(is_cancelled),
                Outcome::Failure(Failure::BreaksChain(_)) => prop_assert!(!is_cancelled && breaks_chain),
                Outcome::Failure(Failure::Invalid(_)) => prop_assert!(!is_cancelled && !breaks_chain && !is_valid),
                Outcome::Failure(Failure::Crashed(_) | Failure::OverLimit(_)) => prop_assert!(false, "no check crashes here"),
                Outcome::Proof(_) => {
                    prop_assert!(!is_cancelled && !breaks_chain && is_valid);
                    end = link.end;
                }
            }
        }
    }
}
