//! Every condition on a change of the ledger.

use crate::batch::{Batch, BodyRef, Cancel, Outcome, StateTransition};
use crate::conditions::Accepted;
use crate::earlier::Earlier;
use crate::edit::Edit;
use crate::key_sets::KeySets;
use crate::queue::{QUEUES_MAX, QueueChange, QueueName, QueueRecord, check_queue_name};
use crate::request::{Cancellation, NewBatch, Refusal, Reply, Request};
use crate::salvage::salvage;
use crate::state::State;
use crate::tip::Tip;
use crate::{BatchId, Digest, digest, request_digest};

/// The largest outcome.
pub const OUTCOME_BYTES_MAX: usize = 256 << 10;
/// The most workers that can be revoked. Every state has all their names.
pub const REVOKED_MAX: usize = 4096;

type Decision = Result<(Vec<Edit>, Reply), Refusal>;

/// The edits that carry a request out, and the reply to give once they are confirmed. `earlier` must hold
/// [`Request::subjects`] as of `state`. A reply with no edits is true only while `state` is the latest.
pub fn decide(state: &State, earlier: &Earlier, request: Request) -> (Vec<Edit>, Reply) {
    let decision = match request {
        Request::Accept(new) => accept(state, earlier, new),
        Request::Publish { queue, id, outcome, is_late } => publish(state, earlier, queue, id, outcome, is_late),
        Request::Cancel { queue, id, reason } => cancel(state, queue, id, reason),
        Request::Body { queue, id, digest, body, is_seed_new } => match state.batch(&queue, id) {
            Some(batch) if batch.digest != digest || state.body(&queue, id) == Some(body) => changes([]),
            Some(batch) if batch.is_in_doubt && is_seed_new => Err(Refusal::SeedIsLost),
            Some(_) => check_upload(state, body).and_then(|()| changes([Edit::Body { queue, id, body }])),
            None => changes([]),
        },
        Request::Bind(key) => match state.binding() {
            Some(bound) if bound != key => Err(Refusal::OtherKey(hex::encode(bound))),
            bound => changes(bound.is_none().then_some(Edit::Bind(key))),
        },
        Request::Queue { queue, change } => queue_after(state, &queue, change).map(|record| {
            let edit = (state.queue(&queue) != Some(&record)).then(|| Edit::Queue(record.clone()));
            (Vec::from_iter(edit), Reply::Queue(record))
        }),
        Request::Revoke(worker) => revoke(state, worker),
        Request::VerifyingKey { queue, .. } if state.queue(&queue).is_none() => Err(Refusal::NoSuchQueue(queue)),
        Request::VerifyingKey { queue, key } => {
            let is_new = state.verifying_keys(&queue).all(|known| known != key);
            changes(is_new.then_some(Edit::VerifyingKey { queue, key }))
        }
        Request::Key { queue, key, saved } => save_key(state, earlier, queue, &key, saved),
        Request::Link { queue, id, link } => {
            let saved = state.batch(&queue, id).and_then(|batch| batch.link);
            let corrected = saved.map(|saved| StateTransition { rewinds: saved.rewinds, ..link });
            changes(corrected.filter(|_| corrected != saved).map(|link| Edit::Link { queue, id, link }))
        }
        Request::Salvage { era, edit } => changes(salvage(state, earlier, era, &edit)),
    };
    decision.unwrap_or_else(|refusal| (Vec::new(), Reply::Refused(refusal)))
}

fn changes(edits: impl IntoIterator<Item = Edit>) -> Decision {
    let edits = Vec::from_iter(edits);
    let reply = Reply::Changed(!edits.is_empty());
    Ok((edits, reply))
}

fn accept(state: &State, earlier: &Earlier, new: NewBatch) -> Decision {
    if let Some((edit, answer)) = answer_to_repeat(state, earlier, &new) {
        return Ok((Vec::from_iter(edit), Reply::Accepted(answer)));
    }
    let NewBatch { queue: name, job, digest, bytes, accepted_at_ms, sealed_at_ms, link, key_set, .. } = new;
    let no_such_queue = || Refusal::NoSuchQueue(name.clone());
    let queue = state.queues.get(&name).ok_or_else(no_such_queue)?;
    if !queue.in_service().ok_or_else(no_such_queue)?.sets.taking_batches().any(|set| set == key_set) {
        return Err(Refusal::KeysChanged);
    }
    let batch =
        Batch { job, digest, bytes, accepted_at_ms, sealed_at_ms, link, cancel: None, key_set, is_in_doubt: false };
    if let Err(unmet) = new.conditions.check(queue, &batch) {
        return Ok((Vec::new(), Reply::Accepted(Accepted::Unmet(unmet))));
    }
    if !state.has_room(&name, bytes) {
        return Err(Refusal::Full);
    }
    check_upload(state, new.body)?;
    let id = next_id(state, &name)?;
    let key = new.idempotency_key.map(|key| crate::digest(key.as_bytes()));
    let edit = Edit::Accept { queue: name, id, batch, body: new.body, key, rewinds: new.rewinds };
    Ok((vec![edit], Reply::Accepted(Accepted::New(id))))
}

/// The answer to a request whose idempotency key or id is taken. A key that was seen before decides, whatever id the request
/// names. A new key of a repeat is saved, so that it finds the batch from then on.
fn answer_to_repeat(state: &State, earlier: &Earlier, new: &NewBatch) -> Option<(Option<Edit>, Accepted)> {
    let (key, request) = (new.idempotency_key.as_deref(), request_digest(new.digest, new.rewinds));
    if let Some(saved) = key.and_then(|key| state.key(earlier, &new.queue, key)) {
        return Some((None, new.conditions.answer_to_key(saved, request)));
    }
    let id = new.conditions.id?;
    let answer = state.given_id(earlier, &new.queue, id)?.answer(new.digest, new.rewinds);
    let new_key = key.filter(|_| answer == Accepted::Repeat(id));
    Some((new_key.map(|key| Edit::Key { queue: new.queue.clone(), hash: digest(key.as_bytes()), id, request }), answer))
}

fn next_id(state: &State, queue: &str) -> Result<BatchId, Refusal> {
    let no_more = || Refusal::Unchanged(format!("a restore has skipped every id of `{queue}`; add another queue"));
    state.progress(queue).last_accepted.checked_add(1).ok_or_else(no_more)
}

fn check_upload(state: &State, BodyRef { upload, .. }: BodyRef) -> Result<(), Refusal> {
    (state.uploads.may_be_accepted(upload) && !state.waits_on(upload)).then_some(()).ok_or(Refusal::UploadIsOver)
}

fn publish(
    state: &State,
    earlier: &Earlier,
    name: QueueName,
    id: BatchId,
    outcome: Outcome,
    is_late: bool,
) -> Decision {
    if outcome.bytes().is_some_and(|bytes| bytes.len() > OUTCOME_BYTES_MAX) {
        return Err(Refusal::Refused(format!("an outcome has at most {OUTCOME_BYTES_MAX} bytes")));
    }
    let queue = state.queues.get(&name).ok_or_else(|| Refusal::NoSuchQueue(name.clone()))?;
    let Some((_, batch)) = state.batches(&name).next().filter(|&(oldest, _)| oldest == id) else {
        return match earlier.outcome(&name, id) {
            Some(saved) if saved == outcome || saved == Outcome::Lost(None) && !outcome.is_proof() => changes([]),
            _ => Err(Refusal::Refused(format!("batch {id} is not the oldest without an outcome"))),
        };
    };
    let tip = queue.tip_of(batch);
    let outcome = match outcome {
        Outcome::Proof(_) if batch.is_cancelled() => return Err(Refusal::Cancelled),
        Outcome::Proof(_) if batch.link.is_some_and(|link| !tip.admits(link)) => return Err(Refusal::BreaksChain),
        Outcome::Failure(_) if batch.is_in_doubt => Outcome::Lost(None),
        Outcome::Proof(_) | Outcome::Failure(_) => outcome,
        Outcome::Lost(_) if batch.is_in_doubt => outcome,
        _ => return Err(Refusal::Refused(format!("batch {id} must get a proof or a failure"))),
    };
    let tip = match outcome {
        Outcome::Lost(_) => Tip::Unknown { last_lost: id },
        _ => tip.after(id, batch.link, outcome.is_proof()),
    };
    changes([Edit::Publish { queue: name, id, batch: batch.fingerprint(), outcome, is_late, tip }])
}

fn cancel(state: &State, queue: QueueName, id: BatchId, reason: Cancel) -> Decision {
    let answer = match state.batch(&queue, id) {
        Some(batch) if batch.is_in_doubt => Cancellation::InDoubt,
        Some(_) => Cancellation::Recorded,
        None if (1..=state.progress(&queue).last_accepted).contains(&id) => Cancellation::HasOutcome,
        None if state.queue(&queue).is_some() => Cancellation::NoSuchBatch,
        None => return Err(Refusal::NoSuchQueue(queue)),
    };
    let is_new = state.batch(&queue, id).is_some_and(|batch| !batch.is_cancelled());
    Ok((Vec::from_iter(is_new.then_some(Edit::Cancel { queue, id, reason })), Reply::Cancellation(answer)))
}

fn revoke(state: &State, worker: String) -> Decision {
    let is_new = !state.revoked().contains(&worker);
    if is_new && state.revoked().len() >= REVOKED_MAX {
        let advice = "to shut out more, rotate the authorities";
        return Err(Refusal::Refused(format!("{REVOKED_MAX} workers are revoked already; {advice}")));
    }
    changes(is_new.then_some(Edit::Revoke(worker)))
}

fn save_key(state: &State, earlier: &Earlier, queue: QueueName, key: &str, saved: (BatchId, Digest)) -> Decision {
    if let Some(saved) = state.key(earlier, &queue, key) {
        return Ok((Vec::new(), Reply::Key(saved)));
    }
    let (id, request) = saved;
    if !(1..=state.progress(&queue).last_accepted).contains(&id) {
        return Err(Refusal::Refused(format!("`{queue}` has no batch {id}")));
    }
    Ok((vec![Edit::Key { queue, hash: digest(key.as_bytes()), id, request }], Reply::Key(saved)))
}

/// The queue's record after a change.
fn queue_after(state: &State, name: &QueueName, change: QueueChange) -> Result<QueueRecord, Refusal> {
    let rank = state.queues.totals().next_rank;
    let added = |settings, sets| QueueRecord { name: name.clone(), rank, settings, sets, is_removed: false };
    match (state.queue(name).cloned(), change) {
        (None, QueueChange::Add { settings, keys }) => {
            check_queue_name(name).map_err(Refusal::Unchanged)?;
            if state.queues.len() >= QUEUES_MAX && state.queues.get(name).is_none() {
                let why = format!("a ledger holds at most {QUEUES_MAX} queues, counting those that were removed");
                return Err(Refusal::Unchanged(format!("{why}; use the name of a removed one")));
            }
            Ok(added(settings, KeySets::only(keys)))
        }
        (Some(record), QueueChange::Add { settings, keys }) if record.is_removed => {
            Ok(added(settings, record.sets.resumed_with(keys, next_id(state, name)?).map_err(Refusal::Unchanged)?))
        }
        (Some(record), QueueChange::Add { settings, keys }) => {
            if settings != record.settings || keys.manifest != record.sets[record.sets.current].manifest {
                let advice = "change its settings with `tutti queue set`, or its keys with `tutti keys`";
                return Err(Refusal::Unchanged(format!("there is a queue `{name}` already; {advice}")));
            }
            Ok(record)
        }
        (Some(record), QueueChange::Remove) => {
            if let Some((last, _)) = state.batches(name).next_back() {
                let advice = "stop submitting to it, and wait for the outcomes or cancel the batches";
                return Err(Refusal::Unchanged(format!("`{name}` has saved batches, up to {last}; {advice}")));
            }
            Ok(QueueRecord { is_removed: true, ..record })
        }
        (None | Some(QueueRecord { is_removed: true, .. }), _) => Err(Refusal::NoSuchQueue(name.clone())),
        (Some(record), QueueChange::Set(settings)) => Ok(QueueRecord { settings, ..record }),
        (Some(record), QueueChange::Keys(change)) => {
            let waiting = state.batches(name).map(|(id, batch)| (id, batch.key_set));
            let sets = record.sets.after(change, next_id(state, name)?, waiting).map_err(Refusal::Unchanged)?;
            Ok(QueueRecord { sets, ..record })
        }
    }
}
