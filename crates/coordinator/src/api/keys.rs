//! The cluster's keys: `GET /v1/key`, `GET /v1/keys`, and the three steps that change them.
//!
//! 204 means that the ledger has the change. A step may be repeated, and then changes nothing.

use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::Deserialize;
use tracing::info;
use tutti_api::{KeyRole, KeySet, KeySets};
use tutti_keys::INSECURE_WARNING;
use tutti_ledger::{Alternate, Error, KeyChange, KeySetRecord};

use crate::leader::Leader;
use crate::node::Node;
use crate::outcome::key_digest;
use crate::problem::Problem;

#[derive(Deserialize)]
pub(super) struct Which {
    digest: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Force {
    #[serde(default)]
    force: bool,
}

/// The current verifying key, or the one with a digest that an outcome gives.
pub(super) async fn verifying_key(
    State(node): State<Arc<Node>>,
    query: Result<Query<Which>, QueryRejection>,
) -> Result<impl IntoResponse, Problem> {
    let Query(Which { digest }) = query?;
    let first = &node.keyring.first.manifest;
    let (key, is_insecure) = if digest == Some(key_digest(&first.verifying_key)) {
        (first.verifying_key.clone(), first.is_insecure())
    } else {
        set_in_ledger(&node, digest).await.map(|set| (set.verifying_key, set.is_insecure))?
    };
    let warning = is_insecure.then_some([("tutti-warning", INSECURE_WARNING)]);
    Ok((warning, format!("0x{}", hex::encode(key))))
}

/// [`verifying_key`], for a coordinator that is starting. It knows only the first key, and not whether that is current.
pub(super) async fn first_key(
    State(node): State<Arc<Node>>,
    query: Result<Query<Which>, QueryRejection>,
) -> Result<impl IntoResponse, Problem> {
    let first = key_digest(&node.keyring.first.manifest.verifying_key);
    if !query.as_ref().is_ok_and(|which| which.digest == Some(first)) {
        return Err(Problem::no_answer(crate::problem::STARTING));
    }
    verifying_key(State(node), query).await
}

async fn set_in_ledger(node: &Node, digest: Option<String>) -> Result<KeySetRecord, Problem> {
    node.reads.in_turn(node.ledger.progress()).await?; // A ledger that has gone back may lack a change of keys.
    let sets = node.reads.in_turn(node.key_sets()).await?;
    let set = match digest {
        Some(digest) => sets.all.iter().find(|set| key_digest(&set.verifying_key) == digest),
        None => Some(&sets[sets.current]),
    };
    let unknown = || Problem::new(StatusCode::NOT_FOUND, "no key has this digest; /v1/keys lists them");
    set.cloned().ok_or_else(unknown)
}

pub(super) async fn list(Extension(leader): Extension<Arc<Leader>>) -> Json<KeySets> {
    let sets = &leader.keys.sets;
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
    Json(KeySets {
        sets: (0..).zip(&sets.all).map(describe).collect(),
        proving: sets[leader.keys.id].name.clone(),
        fetching: leader.health().fetching,
    })
}

pub(super) async fn add(
    State(node): State<Arc<Node>>,
    Extension(leader): Extension<Arc<Leader>>,
    name: Result<Path<String>, PathRejection>,
) -> Result<StatusCode, Problem> {
    let Path(name) = name?;
    let open = async {
        let manifest = node.keyring.first.store.named(&name)?.manifest().await?;
        node.keyring.open(&name, manifest.digest().0).await
    };
    let keys = open.await.map_err(|error| match error.downcast_ref() {
        Some(tutti_keys::Error::Unreachable { .. }) => error.into(),
        _ => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, format!("{error:#}")),
    })?;
    change(&leader, KeyChange::Add(keys.record.clone())).await
}

pub(super) async fn switch(
    Extension(leader): Extension<Arc<Leader>>,
    name: Result<Path<String>, PathRejection>,
    query: Result<Query<Force>, QueryRejection>,
) -> Result<StatusCode, Problem> {
    let (Path(name), Query(Force { force })) = (name?, query?);
    let sets = &leader.keys.sets;
    let is_checked = !force && sets[sets.current].name != name;
    if is_checked && let Some(fetching) = leader.health().fetching.filter(|it| it.name == name && !it.ready) {
        return Err(Problem::transient(
            StatusCode::SERVICE_UNAVAILABLE,
            format!("{fetching}; wait, or switch with force"),
        ));
    }
    change(&leader, KeyChange::Switch(name)).await
}

pub(super) async fn remove(
    Extension(leader): Extension<Arc<Leader>>,
    name: Result<Path<String>, PathRejection>,
) -> Result<StatusCode, Problem> {
    let Path(name) = name?;
    change(&leader, KeyChange::Remove(name)).await
}

async fn change(leader: &Leader, change: KeyChange) -> Result<StatusCode, Problem> {
    match leader.term.change_keys(leader.keys.sets.clone(), change).await {
        Ok(sets) => {
            let alternate = sets.alternate.map(|alternate| &sets[alternate.id()].name);
            info!(current = sets[sets.current].name, alternate, "the keys in service are recorded");
            Ok(StatusCode::NO_CONTENT)
        }
        Err(error @ Error::KeysUnchanged(_)) => Err(Problem::new(StatusCode::CONFLICT, error)),
        Err(Error::Deposed) => {
            let detail = "the leader changed, so the keys may or may not have changed; ask again";
            Err(Problem::transient(StatusCode::SERVICE_UNAVAILABLE, detail))
        }
        Err(error) => Err(error.into()),
    }
}
