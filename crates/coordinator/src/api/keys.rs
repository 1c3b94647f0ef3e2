//! A queue's keys: `GET /v1/key`, `GET /v1/keys`, and the three steps that change them.
//!
//! 204 means that the ledger has the change. A step may be repeated, and then changes nothing.

use axum::Json;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use serde::Deserialize;
use tutti_api::{KeyRole, KeySet, KeySets};
use tutti_keys::INSECURE_WARNING;
use tutti_ledger::{Alternate, DEFAULT_QUEUE, KeyChange, KeySetRecord, QueueChange};

use super::call::{Answer, Call, Leading};
use super::gate::check_started;
use super::queues::{change, check_may_follow, check_stays_real, open_folder};
use crate::outcome::key_digest;
use crate::problem::Problem;

#[derive(Deserialize)]
struct Which {
    digest: Option<String>,
}

#[derive(Deserialize)]
struct Force {
    #[serde(default)]
    force: bool,
}

/// The current verifying key, or the one with a digest that an outcome gives. The first key needs no ledger.
pub(super) async fn verifying_key(call: Call) -> Answer<impl IntoResponse> {
    let Which { digest } = call.query()?;
    let first = &call.node.keyring.first.manifest;
    let (key, is_insecure) = if *call.queue == *DEFAULT_QUEUE && digest == Some(key_digest(&first.verifying_key)) {
        (first.verifying_key.clone(), call.node.keyring.first_is_insecure)
    } else {
        set_in_ledger(&call, digest).await.map(|set| (set.verifying_key, set.is_insecure))?
    };
    let warning = is_insecure.then_some([("tutti-warning", INSECURE_WARNING)]);
    Ok((warning, format!("0x{}", hex::encode(key))))
}

async fn set_in_ledger(call @ Call { node, queue, .. }: &Call, digest: Option<String>) -> Answer<KeySetRecord> {
    check_started(node)?;
    call.read(node.ledger.progress(queue)).await?; // A ledger that has gone back may lack a change of keys.
    let sets = call.read(node.ledger.queue(queue)).await?.sets;
    let set = match digest {
        Some(digest) => sets.all.iter().find(|set| key_digest(&set.verifying_key) == digest),
        None => Some(&sets[sets.current]),
    };
    set.cloned().ok_or_else(|| Problem::not_found("no key has this digest; /v1/keys lists them"))
}

pub(super) async fn list(Call { node, queue, .. }: Call, leader: Leading) -> Answer<Json<KeySets>> {
    leader.queue(&queue)?;
    let sets = node.ledger.queue(&queue).await?.sets; // The scheduler's copy may have a bad bit.
    let describe = |(id, set): (_, &KeySetRecord)| KeySet {
        name: set.name.clone(),
        key: key_digest(&set.verifying_key),
        role: match sets.alternate {
            _ if id == sets.current => KeyRole::Current,
            Some(Alternate::Next(next)) if id == next => KeyRole::Next,
            Some(Alternate::Previous(previous)) if id == previous => KeyRole::Previous,
            _ => KeyRole::Removed,
        },
        first_batch_id: set.first_id,
        insecure: set.is_insecure,
    };
    let fetching = leader.view(|scheduler, _| scheduler.fetch_progress(&queue));
    Ok(Json(KeySets { sets: (0..).zip(&sets.all).map(describe).collect(), fetching }))
}

pub(super) async fn add(call: Call, leader: Leading) -> Answer<StatusCode> {
    let Force { force } = call.query()?;
    let keys = open_folder(&call.node, &call.item).await?;
    let sets = call.node.ledger.queue(&call.queue).await?.sets;
    // With two sets in service, this is a repeat, or else the ledger refuses it.
    if !force && sets.alternate.is_none() {
        check_may_follow(&call.node, &sets, &keys).await?;
    }
    change(&call, &leader, QueueChange::Keys(KeyChange::Add(keys.record.clone()))).await
}

pub(super) async fn switch(call: Call, leader: Leading) -> Answer<StatusCode> {
    let (Force { force }, Call { queue, item: name, .. }) = (call.query()?, &call);
    if !force {
        let sets = call.node.ledger.queue(queue).await?.sets;
        let mut named = sets.in_service().map(|index| &sets[index]).filter(|set| set.name == *name);
        named.try_for_each(|set| check_stays_real(&sets, set))?;
    }
    let fetching = leader.view(|scheduler, _| scheduler.fetch_progress(queue));
    if let Some(fetching) = fetching.filter(|fetching| !force && fetching.name == *name && !fetching.ready) {
        return Err(Problem::unavailable(format!("{fetching}; wait, or switch with force")).public());
    }
    change(&call, &leader, QueueChange::Keys(KeyChange::Switch(name.clone()))).await
}

pub(super) async fn remove(call: Call, leader: Leading) -> Answer<StatusCode> {
    // To the ledger, a name that is not in service has been removed already.
    call.node.keyring.first.store.named(&call.item).map_err(Problem::bad_request)?;
    change(&call, &leader, QueueChange::Keys(KeyChange::Remove(call.item.clone()))).await
}
