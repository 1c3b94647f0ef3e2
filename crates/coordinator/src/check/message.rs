//! What a coordinator and the process that runs a check say to each other. Both are the same program.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tutti_circuit::{AssetHash, AssetSource, Assets, Recipe};
use tutti_keys::{CurveName, KeySet};
use tutti_protocol::SliceId;

/// The first argument of a process that runs a check.
pub(super) const COMMAND: &str = "check-batch";

/// All that a check needs, but for the circuit's assets, which the child reads from the key store.
#[derive(Serialize, Deserialize)]
pub(super) struct Request {
    pub circuit: Arc<CircuitSource>,
    /// `None` asks for every slice, and the copies between them.
    pub slice: Option<SliceId>,
    pub public_inputs: Vec<[u8; 32]>,
    /// One for each slice that is checked.
    pub inputs: Vec<Bytes>,
    pub threads: u32,
    pub limits: Limits,
}

/// What the circuit's code may use on an input, on top of what opening the circuit took.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Limits {
    pub seconds: u64,
    pub memory_mib: u64,
}

/// How to build the circuit again.
#[derive(Serialize, Deserialize)]
pub(super) struct CircuitSource {
    pub curve: CurveName,
    /// The circuit's digest, as the keys have it.
    pub digest: [u8; 32],
    kind: String,
    /// JSON.
    params: String,
    assets: BTreeMap<String, AssetHash>,
    /// Where the assets are.
    pub store: String,
}

impl CircuitSource {
    pub fn of(keys: &KeySet) -> CircuitSource {
        let Recipe { kind, params, assets } = keys.recipe.clone();
        let digest = keys.manifest.circuit_digest.0;
        let store = keys.store.location().to_owned();
        let assets = assets.hashes().clone();
        CircuitSource { curve: keys.manifest.curve, digest, kind, params: params.to_string(), assets, store }
    }

    pub fn recipe(&self, source: Arc<dyn AssetSource>) -> serde_json::Result<Recipe> {
        let assets = Assets::new(self.assets.clone(), source);
        Ok(Recipe { kind: self.kind.clone(), params: self.params.parse()?, assets })
    }
}

/// From the child, as a line of JSON: first `Ready`, and then one of the others.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    /// The circuit is built, and its code is about to see the batch. Nothing before this can be the batch's fault.
    Ready,
    Checked(Result<(), String>),
    Panicked(String),
    OutOfTime,
    OutOfMemory,
}
