//! Takes an upload to its answer. Its [`Fate`] decides each step, and this carries the steps out.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tutti_circuit::BatchError;
use tutti_ledger::{Error, View};
use tutti_records::{KeySetIndex, LeaderRecord, Refusal, Unmet};
use tutti_scheduler::fate::{Ending, Fate, Step};

use super::call::{Answer, Call};
use super::connection::HangUp;
use super::forward::{self, EPOCH, Route, Unanswered};
use super::pass_on::pass_on;
use super::repeat::{self, LostIds, Repeat};
use crate::leader::{Leader, NotSaved};
use crate::problem::Problem;
use crate::upload::Upload;

struct Delivery<'a> {
    call: &'a Call,
    upload: &'a Upload,
    fate: Fate,
    /// The leader of the latest try.
    route: Option<Route>,
    /// The latest id or refusal.
    answer: Option<Response>,
    /// Why this coordinator's term would refuse the upload.
    objection: Option<Objection>,
    /// The circuit's latest refusal under each set of keys.
    misfits: BTreeMap<KeySetIndex, BatchError>,
}

enum Objection {
    Stated(Problem),
    /// It holds only for a new batch, and only under a term that still leads.
    Shortage(Problem),
    OutOfTurn,
    /// It fits none of these sets of keys.
    Misfit(Vec<KeySetIndex>),
}

/// Gives an upload to the leader, which may be this coordinator, and to the next leader if that one is lost.
pub(super) async fn deliver(call @ Call { node, caller, .. }: &Call, upload: &Upload) -> Answer<Response> {
    let (fate, misfits) = Default::default();
    let mut delivery = Delivery { call, upload, fate, route: None, answer: None, objection: None, misfits };
    let mut step = Step::Try;
    loop {
        let ending = match step {
            Step::Try => delivery.try_leader().await?,
            Step::Confirm => delivery.confirm().await,
            Step::LookUp => Ending::LookedUp { is_absent: delivery.is_absent().await },
            Step::Wait => {
                forward::until_rerouted(node, delivery.route.as_ref()).await;
                delivery.try_leader().await?
            }
            Step::Answer => return Ok(delivery.answer.expect("a try has been answered")),
            Step::NoLeader => return Err(forward::no_leader()),
            Step::HangUp => return Ok(HangUp.into_response()),
        };
        let seal = match ending {
            // The standby that has passed the upload on looks for the next leader.
            Ending::Undelivered if caller.via.is_some() => return Err(forward::misdirected()),
            Ending::Lost if caller.via.is_some() => return Ok(HangUp.into_response()),
            _ => upload.end().transpose()?,
        };
        step = delivery.fate.after(ending, upload.began.elapsed(), seal.map(|seal| seal.at - upload.began));
    }
}

impl Delivery<'_> {
    async fn try_leader(&mut self) -> Answer<Ending> {
        let Call { node, caller, head, .. } = self.call;
        let route = match forward::route(node) {
            Err(error @ Error::Halted(_)) if !self.fate.is_in_doubt() => return Err(error.into()),
            route => route.ok().flatten(),
        };
        self.route.clone_from(&route);
        self.fate.try_in(route.as_ref().map(Route::epoch));
        // A forwarded upload is only for the term that the standby meant. Otherwise a delayed copy could be saved by a later
        // term that has already refused the upload, after the client was told that nothing was saved.
        let is_meant = |epoch: u64| caller.via.is_none() || head.headers.get(EPOCH) == Some(&epoch.into());
        Ok(match route {
            Some(Route::Here(leader)) if is_meant(leader.term.epoch()) => self.try_here(&leader).await,
            Some(Route::There(leader)) if caller.via.is_none() => self.try_there(&leader).await,
            _ => Ending::Undelivered,
        })
    }

    async fn try_there(&mut self, leader: &LeaderRecord) -> Ending {
        match pass_on(self.call, leader, self.upload).await {
            Ok(answer) => self.answered(answer),
            Err(Unanswered::Undelivered) => Ending::Undelivered,
            Err(Unanswered::InDoubt) => Ending::Lost,
        }
    }

    async fn try_here(&mut self, leader: &Arc<Leader>) -> Ending {
        let upload = self.upload;
        // An earlier term could have saved the upload until this term began.
        match Repeat::find(leader.term.view(), &upload.queue, &upload.terms).await {
            Ok(None) => {}
            Ok(Some(_)) => {
                let unconfirmed = Problem::no_answer("the ledger cannot confirm this repeat; send it again").public();
                return match upload.sealed().await {
                    Ok(_) => self.object(unconfirmed),
                    Err(problem) => self.answered(problem),
                };
            }
            Err(error) => return self.answered(Problem::from(error)),
        }
        // It is read before the save, since an error afterwards would not be a true refusal.
        let lost = match LostIds::of(&leader.term.view(), &upload.queue, &upload.terms).await {
            Ok(lost) => lost,
            Err(error) => return self.answered(Problem::from(error)),
        };
        let sets = match leader.queue(&upload.queue) {
            Ok(record) => record.sets,
            Err(refusal) => return self.object(refusal.into()),
        };
        let taking_batches = Vec::from_iter(sets.taking_batches());
        let split = self.fate.try_here(leader.term.epoch(), taking_batches.clone());
        let (ending, objection) = match leader.submit(upload.clone(), sets, split).await {
            Ok(accepted) => {
                let lost_id = upload.end().and_then(|end| lost.of_body(end.ok()?.digest));
                return self.answered(repeat::answer(&self.call.node.ledger, &upload.queue, accepted, lost_id).await);
            }
            Err(NotSaved::Unsealed(problem)) => return self.answered(problem),
            Err(NotSaved::InDoubt) => return Ending::Lost,
            Err(NotSaved::Deposed) => return Ending::Undelivered,
            Err(NotSaved::Refused(problem)) => return self.object(problem),
            Err(NotSaved::Shortage(problem)) => (Ending::Objected, Objection::Shortage(problem)),
            Err(NotSaved::OutOfTurn) => (Ending::Objected, Objection::OutOfTurn),
            Err(NotSaved::KeysChanged) => (Ending::KeysChanged, Objection::Stated(Refusal::KeysChanged.into())),
            Err(NotSaved::Invalid(error)) => {
                self.misfits.insert(split.key_set, error);
                (Ending::Misfit, Objection::Misfit(taking_batches))
            }
            Err(NotSaved::Trouble) => {
                let detail =
                    "batch not saved: the leader could not split it, which may be no fault of the batch; send it again";
                (Ending::Trouble, Objection::Stated(Problem::unavailable(detail).public()))
            }
        };
        self.objection = Some(objection);
        ending
    }

    fn object(&mut self, problem: Problem) -> Ending {
        self.objection = Some(Objection::Stated(problem));
        Ending::Objected
    }

    fn answered(&mut self, answer: impl IntoResponse) -> Ending {
        ending_of(self.answer.insert(answer.into_response()))
    }

    /// A refusal rests on what this term remembers, so a fresh view must bear the term out. And another copy of the upload may
    /// have been saved while this one was open, and may even be what fills the backlog.
    async fn confirm(&mut self) -> Ending {
        let (Some(Route::Here(leader)), Some(objection)) = (self.route.clone(), self.objection.take()) else {
            unreachable!("only this coordinator's term objects");
        };
        let upload = self.upload;
        let is_shortage = matches!(objection, Objection::Shortage(_));
        let stated = match objection {
            Objection::Stated(problem) | Objection::Shortage(problem) => Some(problem),
            Objection::OutOfTurn => None,
            Objection::Misfit(sets) => Some(self.nearest_misfit(&leader, &sets).await),
        };
        let refusal = |view: &View| stated.clone().unwrap_or_else(|| out_of_turn(view, upload));
        let view = match self.call.node.ledger.fresh().await {
            Ok(view) if leader.is_leading_in(&view) => view,
            Ok(_) => return Ending::Undelivered,
            // Neither 503 says whether another copy was saved, and the refusal names what stopped this one.
            Err(error) => {
                let own = Some(refusal(&leader.term.view())).filter(|own| own.is_unavailable() && !is_shortage);
                return self.answered(own.unwrap_or_else(|| error.into()));
            }
        };
        let answer = async {
            match Repeat::find(view.clone(), &upload.queue, &upload.terms).await? {
                Some(repeat) => repeat.complete(&self.call.node.ledger, &leader, &upload.sealed().await?).await,
                None => Err(refusal(&view)),
            }
        };
        let answer = answer.await;
        self.answered(answer)
    }

    /// The refusal under the keys that the batch came nearest to fitting, or else under the current ones.
    async fn nearest_misfit(&mut self, leader: &Leader, sets: &[KeySetIndex]) -> Problem {
        let nearest = sets.iter().filter_map(|set| self.misfits.remove(set)).min_by_key(|error| match error {
            BatchError::Malformed(_) => 0,
            BatchError::TooLarge(_) => 1,
            BatchError::OtherCircuit(_) => 2,
        });
        match nearest.expect("the current set takes batches") {
            error @ BatchError::OtherCircuit(_) => blame_replaced_keys(self.call, leader).await.unwrap_or(error.into()),
            error => error.into(),
        }
    }

    async fn is_absent(&mut self) -> bool {
        let Ok(view) = self.call.node.ledger.fresh().await else { return false };
        matches!(Repeat::find(view, &self.upload.queue, &self.upload.terms).await, Ok(None))
            && self.upload.check_head().is_ok()
    }
}

/// A term refuses only after it has looked the id or the key up. But a 503 may mean only that the ledger could not be read,
/// and a 410 says that the ledger no longer knows which batch had the id.
fn ending_of(answer: &Response) -> Ending {
    match answer.status() {
        status if status.is_success() => Ending::Saved,
        status => Ending::Refused { is_sure: !status.is_server_error() && status != StatusCode::GONE },
    }
}

/// The refusal of a batch for another circuit, if its queue's keys were replaced in the key store. Packing the batch
/// again is no cure then. The queue keeps to the keys that the ledger names, since its saved batches fit only those.
async fn blame_replaced_keys(Call { node, queue, .. }: &Call, leader: &Leader) -> Option<Problem> {
    let sets = leader.queue(queue).ok()?.sets;
    let keys = node.keyring.get(&sets[sets.current])?.ok()?;
    let detail = format!(
        "the batch is for another circuit: the keys `{}` were replaced in the key store, but this queue still has the \
         earlier ones; put those back, or copy the new keys to a folder NAME in the key store, and run \
         `tutti keys add NAME` and `tutti keys switch NAME`",
        keys.record.name
    );
    keys.are_replaced_in_store().await.then(|| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
}

/// A client may take a gap for a ledger that has gone back. So only a fresh view says that there is one.
fn out_of_turn(view: &View, upload: &Upload) -> Problem {
    let last_accepted = view.state().progress(&upload.queue).last_accepted;
    if upload.terms.id.is_some_and(|id| id - 1 > last_accepted) {
        return repeat::refusal(Unmet::IdIsAhead { last_accepted });
    }
    Problem::unavailable("batch not saved: the batch before it came late; send it again").public()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_term_that_knows_the_ids_batch_is_sure_of_its_refusal() {
        let ending = |unmet| ending_of(&repeat::refusal(unmet).into_response());
        assert_eq!(ending(Unmet::IdIsTaken { last_accepted: 7 }), Ending::Refused { is_sure: true });
        assert_eq!(ending(Unmet::IdIsForgotten { last_accepted: 7 }), Ending::Refused { is_sure: false });
    }
}
