//! Two sets of keys that take the same batches, and may judge one differently. An earlier release made such keys for
//! circom's steps that differ only in their wasm. A batch does not say which of the two it was packed for, so a queue
//! that has both in service takes none.

use std::time::Duration;

use axum::http::StatusCode;
use tutti_circuit::{COMMON_ASSET, is_node_asset};
use tutti_keys::{Error, Manifest};
use tutti_ledger::{KeySetRecord, KeySets};

use crate::keyring::{Keyring, OpenKeys};
use crate::problem::Problem;

const MANIFEST_WAIT_MAX: Duration = Duration::from_secs(10);

/// Refuses a batch that fits `keys`, if the queue's other set in service is their twin.
pub(crate) async fn check(keyring: &Keyring, sets: &KeySets, keys: &OpenKeys) -> Result<(), Problem> {
    let other = sets.in_service().map(|index| &sets[index]).find(|set| set.manifest != keys.record.manifest);
    let Some(other) = other.filter(|_| may_have_twin(&keys.manifest)) else { return Ok(()) };
    let manifest = match tokio::time::timeout(MANIFEST_WAIT_MAX, keyring.manifest_of(other)).await {
        Ok(Ok(manifest)) => manifest,
        // Nobody can pack for keys that are gone.
        Ok(Err(Error::Missing(_) | Error::Replaced(_))) => return Ok(()),
        _ => {
            let why = format!("batch not saved: the leader cannot read the manifest of the keys `{}`", other.name);
            return Err(Problem::unavailable(why).public());
        }
    };
    let Some(why) = why_batches_mix([(&keys.record, &keys.manifest), (other, &manifest)]) else { return Ok(()) };
    Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, with_advice(&why, sets)))
}

/// For the status, if a queue has twins in service.
pub(crate) fn problem(keyring: &Keyring, sets: &KeySets) -> Option<String> {
    let mut open = sets.in_service().filter_map(|index| keyring.get(&sets[index])?.ok());
    let both = [open.next()?, open.next()?];
    Some(with_advice(&why_batches_mix(both.each_ref().map(|keys| (&keys.record, &keys.manifest)))?, sets))
}

fn with_advice(why: &str, sets: &KeySets) -> String {
    let alternate = &sets[sets.in_service().last().unwrap_or(sets.current)].name;
    format!(
        "{why}. So the queue takes no batch until `tutti keys remove {alternate}`; then pack only for the other set"
    )
}

/// Says so if these two are twins. The wasm is in the common file.
pub(crate) fn why_batches_mix([(current, old), (other, new)]: [(&KeySetRecord, &Manifest); 2]) -> Option<String> {
    let files = |manifest: &Manifest| {
        let common = *manifest.assets.get(COMMON_ASSET).filter(|_| may_have_twin(manifest))?;
        let mut of_slices = manifest.assets.clone();
        of_slices.retain(|name, _| is_node_asset(name) && name != COMMON_ASSET);
        Some((of_slices, common))
    };
    let (old, new) = (files(old)?, files(new)?);
    (old.0 == new.0 && old.1 != new.1).then(|| {
        format!(
            "`{}` has the slices of `{}` and another wasm, so a batch for one would be run by the other's",
            other.name, current.name
        )
    })
}

/// Every setup that marks its keys as vetted also makes their batches' header depend on the wasm.
fn may_have_twin(Manifest { circuit, assets, .. }: &Manifest) -> bool {
    circuit == "circom" && assets.contains_key(COMMON_ASSET) && !assets.keys().any(|name| name.starts_with("vetted-"))
}
