//! The keys that enter a queue's service only by force.

use std::sync::Arc;

use tutti_circuit::{COMMON_ASSET, is_node_asset};
use tutti_keys::Manifest;
use tutti_ledger::{KeySetRecord, KeySets};

use super::call::Answer;
use crate::keyring::OpenKeys;
use crate::node::Node;
use crate::problem::Problem;

/// Refuses keys of an earlier release's that this one would not make.
pub(super) async fn vet(node: &Node, keys: &OpenKeys) -> Answer<()> {
    node.keyring.vet(keys).await.map_err(|error| {
        Problem::conflict(format!("the keys `{}` enter service only with --force: {error:#}", keys.record.name))
    })
}

/// Refuses keys whose batches cannot be told from those of the current keys, though the two may judge a batch differently.
/// An earlier release made such keys for circom's steps that differ only in their wasm, which is in the common file.
pub(super) async fn check_batches_differ(node: &Node, sets: &KeySets, next: &OpenKeys) -> Answer<()> {
    let record = &sets[sets.current];
    let Some(current) = manifest_of(node, record).await? else { return Ok(()) };
    let files = |manifest: &Manifest| {
        let mut of_slices = manifest.assets.clone();
        of_slices.retain(|name, _| is_node_asset(name));
        of_slices.remove(COMMON_ASSET).filter(|_| manifest.circuit == "circom").map(|common| (of_slices, common))
    };
    if files(&current).zip(files(&next.manifest)).is_some_and(|(old, new)| old.0 == new.0 && old.1 != new.1) {
        return Err(Problem::conflict(format!(
            "`{}` has the slices of `{}` and another wasm, so a batch for one would be run by the other's; make the new \
             keys again with this release, or give --force",
            next.record.name, record.name
        )));
    }
    Ok(())
}

/// Refuses keys that anyone could forge for in place of real ones, keys that none of a rollup's batches would fit,
/// and keys that would leave its chain.
pub(super) async fn check_may_follow(node: &Node, sets: &KeySets, next: &OpenKeys) -> Answer<()> {
    check_stays_real(sets, &next.record)?;
    check_keeps_terms(node, &sets[sets.current], next).await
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

async fn check_keeps_terms(node: &Node, current: &KeySetRecord, next: &OpenKeys) -> Answer<()> {
    let Some(old) = manifest_of(node, current).await? else { return Ok(()) };
    let changes = old.terms_changed_by(&next.manifest);
    if changes.is_empty() {
        return check_keeps_chain(node, current, &next.record).await;
    }
    Err(Problem::conflict(format!(
        "no batch that is packed for the keys `{}` fits `{}`, which has {}; make the new keys with the old ones' \
         --chain-id, --curve and --blobs, or give --force if the sequencer will change too",
        current.name,
        next.record.name,
        changes.join(", and ")
    )))
}

async fn check_keeps_chain(node: &Node, current: &KeySetRecord, next: &KeySetRecord) -> Answer<()> {
    let has_no_state = |keys: Arc<OpenKeys>| keys.proof_system.state_length() == 0;
    if current.chain == next.chain || node.keyring.open_soon(current).await.is_ok_and(has_no_state) {
        return Ok(());
    }
    Err(Problem::conflict(format!(
        "`{}` has another kind of circuit or length of state than `{}`, so it would begin a new chain, from any state; \
         give --force if you mean that",
        next.name, current.name
    )))
}

/// `None` for keys that are gone. Those prove nothing, so no change can stop their queue. A restored ledger may name such keys.
async fn manifest_of(node: &Node, current: &KeySetRecord) -> Answer<Option<Manifest>> {
    match node.keyring.manifest_of(current).await {
        Err(error @ tutti_keys::Error::Unreachable { .. }) => Err(Problem::conflict(format!(
            "cannot compare the new keys with `{}`: {error}; mend the key store, or give --force",
            current.name
        ))),
        read => Ok(read.ok()),
    }
}
