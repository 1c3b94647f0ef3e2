//! The keys that enter a queue's service only by force.

use std::sync::Arc;

use tutti_keys::Manifest;
use tutti_records::{KeySetRecord, KeySets};

use super::call::Answer;
use crate::keyring::OpenKeys;
use crate::node::Node;
use crate::problem::Problem;

/// Refuses stored keys that setup would not make.
pub(super) async fn vet(node: &Node, keys: &OpenKeys) -> Answer<()> {
    node.keyring.vet(keys).await.map_err(|error| {
        Problem::conflict(format!("the keys `{}` enter service only with --force: {error:#}", keys.record.name))
    })
}

/// Refuses keys that anyone could forge for in place of real ones, keys that none of a rollup's batches would fit,
/// and keys that would leave its chain.
pub(super) async fn check_may_follow(node: &Node, sets: &KeySets, next: &OpenKeys) -> Answer<()> {
    check_stays_real(sets, &next.record)?;
    check_keeps_terms(node, sets, next).await
}

pub(super) fn check_stays_real(sets: &KeySets, next: &KeySetRecord) -> Answer<()> {
    if next.is_insecure && !sets[sets.current].is_insecure {
        return Err(Problem::conflict(format!(
            "`{}` has test keys, for which anyone can forge a proof, and this queue has real ones; make real keys, or \
             give --force",
            next.name
        )));
    }
    Ok(())
}

async fn check_keeps_terms(node: &Node, sets: &KeySets, next: &OpenKeys) -> Answer<()> {
    let current = &sets[sets.current];
    let changes = manifest_of(node, current).await?.map_or(Vec::new(), |old| old.terms_changed_by(&next.manifest));
    if changes.is_empty() {
        return check_keeps_chain(node, sets, &next.record).await;
    }
    Err(Problem::conflict(format!(
        "no batch that is packed for the keys `{}` fits `{}`, which has {}; make the new keys with the old ones' \
         --chain-id, --curve and --blobs, or give --force if the sequencer will change too",
        current.name,
        next.record.name,
        changes.join(", and ")
    )))
}

async fn check_keeps_chain(node: &Node, sets: &KeySets, next: &KeySetRecord) -> Answer<()> {
    let current = &sets[sets.current];
    let has_no_state = |keys: Arc<OpenKeys>| keys.proof_system.state_length() == 0;
    if current.chain == next.chain {
        return check_keeps_fields(node, sets, next).await;
    }
    if node.keyring.open_soon(current).await.is_ok_and(has_no_state) {
        return Ok(());
    }
    Err(Problem::conflict(format!(
        "`{}` has another kind of circuit or length of state than `{}`, so it would begin a new chain, from any state; \
         give --force if you mean that",
        next.name, current.name
    )))
}

/// A chain compares states value by value, so each place must mean the same under both sets. A flat array names no place,
/// so then every earlier set counts: the ledger does not say in which order those served.
async fn check_keeps_fields(node: &Node, sets: &KeySets, next: &KeySetRecord) -> Answer<()> {
    let fields_of = async |set: &KeySetRecord| {
        node.keyring.state_fields(set).await.map_err(|error| {
            Problem::conflict(format!(
                "cannot compare the states of the queue's keys, for lack of `{}`: {error:#}; mend the key store, or give --force",
                set.name
            ))
        })
    };
    let Some(new) = fields_of(next).await? else { return Ok(()) };
    let current = &sets[sets.current];
    let compared = match fields_of(current).await? {
        Some(_) => vec![current],
        None => Vec::from_iter(sets.all.iter().filter(|set| set.first_id.is_some() && set.chain == next.chain)),
    };
    for set in compared {
        let Some(old) = fields_of(set).await? else { continue };
        let Some((old, new)) = old.iter().zip(&new).find(|(old, new)| old != new) else { continue };
        return Err(Problem::conflict(format!(
            "batches are chained value by value, so the state's `{old}` under `{}` would become its `{new}` under `{}`; \
             declare the state as before, or give --force if you mean that",
            set.name, next.name
        )));
    }
    Ok(())
}

/// `None` for keys that are gone. Those prove nothing, so no change can stop their queue. A restored ledger may name such keys.
async fn manifest_of(node: &Node, current: &KeySetRecord) -> Answer<Option<Manifest>> {
    match node.keyring.manifest_of(current).await {
        Ok(manifest) => Ok(Some(manifest)),
        Err(tutti_keys::Error::Missing(_) | tutti_keys::Error::Replaced(_)) => Ok(None),
        Err(error) => Err(Problem::conflict(format!(
            "cannot compare the new keys with `{}`: {error}; mend the key store, or give --force",
            current.name
        ))),
    }
}
