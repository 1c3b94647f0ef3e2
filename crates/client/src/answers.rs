//! What the API returns. Fields that this crate has no name for are kept, so an answer can be saved whole.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// A saved batch's id, and what it took to get it.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Submitted {
    /// The batch's place in the order.
    pub batch_id: u64,
    /// How often a coordinator said 429 or 503.
    #[serde(skip)]
    pub refusals: u32,
    /// How often the batch was sent.
    #[serde(skip)]
    pub attempts: u32,
}

/// A batch as the cluster reports it. Once it is published, its JSON is a receipt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The batch's place in the order.
    pub batch_id: u64,
    /// How far it has got.
    #[serde(flatten)]
    pub state: State,
    /// What its proof cost.
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub stats: Value,
}

/// How far a batch has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum State {
    /// Saved, and waiting its turn.
    Accepted,
    /// In the workers' hands.
    Proving,
    /// Proven.
    Published {
        /// The statement's words, each as 0x and hex.
        public_inputs: Vec<String>,
        /// The proof, as 0x and hex.
        proof: String,
    },
    /// Invalid, cancelled, or not starting where the last proof ended.
    Failed {
        /// Says which. It names the slice and the payment or constraint, or the batch of the last proof.
        reason: String,
    },
}

impl State {
    /// Whether this is an outcome, which never changes.
    pub fn is_final(&self) -> bool {
        matches!(self, State::Published { .. } | State::Failed { .. })
    }
}

/// The cluster's health.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The coordinator that answered.
    pub name: Option<String>,
    /// The coordinator that leads.
    pub leader: Option<String>,
    /// Whether a new batch would be taken now.
    pub admitting: bool,
    /// The workers.
    pub workers: Workers,
    /// Batches that are saved and have no outcome yet.
    pub backlog: u64,
    /// The last id given out.
    #[serde(default)]
    pub last_accepted: u64,
    /// The last id that has an outcome.
    #[serde(default)]
    pub last_published: u64,
    /// Whether every expected worker holds all its keys.
    #[serde(default)]
    pub ready: bool,
    /// What is wrong, and what to do about it.
    #[serde(default)]
    pub problems: Vec<String>,
    /// Whether the keys come from the public test seed, so that anyone can forge proofs.
    #[serde(default)]
    pub insecure_keys: bool,
    /// The other fields.
    #[serde(flatten)]
    pub more: Map<String, Value>,
}

/// A count of workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Workers {
    /// How many are connected and fit for work.
    pub alive: u32,
    /// With fewer than this, new batches are refused.
    pub needed: u32,
    /// The other fields.
    #[serde(flatten)]
    pub more: Map<String, Value>,
}
