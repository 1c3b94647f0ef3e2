//! A queue's keys: `GET /v1/key`, `GET /v1/verifying-keys`, `GET /v1/keys`, and the three steps that change them.
//!
//! 204 means that the ledger has the change. A step may be repeated, and then changes nothing.

use axum::Json;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use serde::Deserialize;
use tutti_api::{KeyRole, KeySet, KeySets};
use tutti_keys::{INSECURE_WARNING, is_test_key, key_lines};
use tutti_records::{Alternate, DEFAULT_QUEUE, KeyChange, KeySetRecord, QueueChange, Refusal};

use super::call::{Answer, Call, Force, Leading};
use super::gate::check_may_answer;
use super::key_change::{check_may_follow, check_stays_real, vet};
use super::queues::{change, open_folder};
use crate::outcome::key_digest;
use crate::problem::Problem;

#[derive(Deserialize)]
struct Which {
    digest: Option<String>,
}

/// The current set's largest verifying key, or the key with a digest that an outcome gives.
pub(super) async fn verifying_key(call: Call) -> Answer<impl IntoResponse> {
    let Which { digest } = call.query()?;
    let set = match (digest.as_deref().and_then(|digest| kept_in_ledger(&call, digest)), &digest) {
        (Some(set), _) => set,
        (None, None) => find_set(&call, None).await?,
        // The confirmed view may have been behind the fresh one that this has waited for.
        (None, Some(digest)) => {
            find_set(&call, Some(digest)).await.or_else(|why| kept_in_ledger(&call, digest).ok_or(why))?
        }
    };
    let key = digest.and_then(|digest| set.key_with(&digest)).or(set.keys.last()).expect("a set has a key");
    Ok((set.warning(), format!("0x{}", hex::encode(key))))
}

/// Every size's verifying key, as in `verifying-keys.txt`: of the current set, or of the set that has a key with this digest.
pub(super) async fn verifying_keys(call: Call) -> Answer<impl IntoResponse> {
    let Which { digest } = call.query()?;
    let mut set = find_set(&call, digest.as_deref()).await?;
    if let Some(record) = &set.unread {
        let gone = || Problem::not_found("the key store no longer has that set; /v1/key gives its largest size's key");
        set.keys = keys_in_manifest(&call, record).await?.ok_or_else(gone)?;
    }
    Ok((set.warning(), key_lines(&set.keys)))
}

/// A set's verifying keys, the smallest size's first.
struct SetKeys {
    keys: Vec<Vec<u8>>,
    is_insecure: bool,
    /// The set, if `keys` has only the largest size's key, which is all that a queue's record has.
    unread: Option<KeySetRecord>,
}

impl SetKeys {
    fn in_ledger(set: &KeySetRecord) -> SetKeys {
        SetKeys { keys: vec![set.verifying_key.clone()], is_insecure: set.is_insecure, unread: Some(set.clone()) }
    }

    fn key_with(&self, digest: &str) -> Option<&Vec<u8>> {
        self.keys.iter().find(|key| key_digest(key) == digest)
    }

    fn warning(&self) -> Option<[(&'static str, &'static str); 1]> {
        self.is_insecure.then_some([("tutti-warning", INSECURE_WARNING)])
    }
}

/// The current set, or one that has a key with this digest. The first keys need no ledger.
async fn find_set(call @ Call { node, queue, .. }: &Call, digest: Option<&str>) -> Answer<SetKeys> {
    let keys = node.keyring.first.manifest.verifying_keys();
    let first = SetKeys { keys, is_insecure: node.keyring.first_is_insecure, unread: None };
    if **queue == *DEFAULT_QUEUE && digest.is_some_and(|digest| first.key_with(digest).is_some()) {
        return Ok(first);
    }
    check_may_answer(node)?;
    let view = Some(call.fresh().await?).filter(|view| view.is_intact(queue)).ok_or_else(Problem::damaged_state)?;
    let sets = &view.state().queue(queue).ok_or_else(|| Refusal::NoSuchQueue(queue.clone()))?.sets;
    let Some(digest) = digest else { return Ok(SetKeys::in_ledger(&sets[sets.current])) };
    if let Some(set) = sets.all.iter().rfind(|set| key_digest(&set.verifying_key) == digest) {
        return Ok(SetKeys::in_ledger(set));
    }
    for set in sets.all.iter().rev() {
        let keys = keys_in_manifest(call, set).await?.unwrap_or_default();
        let set = SetKeys { keys, is_insecure: set.is_insecure, unread: None };
        if set.key_with(digest).is_some() {
            return Ok(set);
        }
    }
    Err(Problem::not_found("no key has this digest; /v1/keys lists the sets"))
}

/// A key that one of the queue's outcomes may name. The ledger keeps such a key for ever, whatever has become of its set. So
/// the confirmed view serves it, and a published proof can be checked while the archive is down.
fn kept_in_ledger(call: &Call, digest: &str) -> Option<SetKeys> {
    check_may_answer(&call.node).ok()?;
    let view = call.node.confirmed().ok()?;
    let key = view.state().verifying_keys(&call.queue).find(|key| key_digest(key) == digest)?;
    let sets = view.state().queue(&call.queue).map_or(&[][..], |record| &record.sets.all);
    let is_insecure = is_test_key(key) || sets.iter().any(|set| set.is_insecure && set.verifying_key == key);
    call.check_intact().ok().map(|()| SetKeys { is_insecure, keys: vec![key.into()], unread: None })
}

/// `None` if the set has left both the service and the key store.
async fn keys_in_manifest(call: &Call, set: &KeySetRecord) -> Answer<Option<Vec<Vec<u8>>>> {
    match call.node.keyring.manifest_of(set).await {
        Ok(manifest) if manifest.digest().0 == set.manifest => Ok(Some(manifest.verifying_keys())),
        Err(tutti_keys::Error::Missing(_) | tutti_keys::Error::Replaced(_)) => Ok(None),
        _ => Err(Problem::unavailable(format!("this coordinator cannot read the manifest of the keys `{}`", set.name))),
    }
}

pub(super) async fn list(Call { node, queue, .. }: Call, leader: Leading) -> Answer<Json<KeySets>> {
    let sets = leader.queue(&queue)?.sets;
    if !leader.term.view().is_intact(&queue) {
        return Err(Problem::damaged_state());
    }
    let describe = |(id, set): (_, &KeySetRecord)| KeySet {
        name: set.name.clone(),
        key: key_digest(&set.verifying_key),
        smaller_keys: node.keyring.get(set).and_then(Result::ok).map_or(Vec::new(), |open| {
            open.manifest.smaller_sizes.iter().map(|size| key_digest(&size.verifying_key)).collect()
        }),
        role: match sets.alternate {
            _ if id == sets.current => KeyRole::Current,
            Some(Alternate::Next(next)) if id == next => KeyRole::Next,
            Some(Alternate::Previous(previous)) if id == previous => KeyRole::Previous,
            _ => KeyRole::Removed,
        },
        first_batch_id: set.first_id,
        insecure: set.is_insecure,
    };
    let fetching = leader.fetch_progress(&queue).await;
    Ok(Json(KeySets { sets: (0..).zip(&sets.all).map(describe).collect(), fetching }))
}

pub(super) async fn add(call: Call, leader: Leading) -> Answer<StatusCode> {
    let Force { force } = call.query()?;
    let keys = open_folder(&call.node, &call.item).await?;
    let sets = leader.queue(&call.queue)?.sets;
    // With two sets in service, this is a repeat, or else the ledger refuses it.
    if !force && sets.alternate.is_none() {
        vet(&call.node, &keys).await?;
        check_may_follow(&call.node, &sets, &keys).await?;
    }
    change(&call, &leader, QueueChange::Keys(KeyChange::Add(keys.record.clone()))).await
}

pub(super) async fn switch(call: Call, leader: Leading) -> Answer<StatusCode> {
    let (Force { force }, Call { queue, item: name, .. }) = (call.query()?, &call);
    if !force {
        let sets = leader.queue(queue)?.sets;
        let alternate = sets.in_service().nth(1).map(|index| &sets[index]);
        if let Some(next) = alternate.filter(|set| set.name == *name) {
            check_stays_real(&sets, next)?;
        }
    }
    let fetching = leader.fetch_progress(queue).await;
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
