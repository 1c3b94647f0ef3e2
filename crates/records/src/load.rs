//! What a leader has measured of the load, so that the next leader asks an autoscaler for as many workers.
//!
//! The record is only a hint. It travels in heartbeats, and never enters the log.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tutti_protocol::KeySetId;

use crate::queue::QueueName;

/// The fleet's load, as a leader last recorded it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadRecord {
    /// How many workers the leader asked for.
    pub workers_wanted: u32,
    /// When the fleet last had all the workers that were asked for, counted from 1970, and that number.
    pub followed: Option<(Duration, u32)>,
    /// The queues that it knew a batch of.
    pub queues: Vec<QueueLoad>,
}

/// What a queue's batches have lately been like.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueueLoad {
    /// The queue.
    pub queue: QueueName,
    /// The keys that the figures are for.
    pub set: KeySetId,
    /// The slices of the largest recent batch.
    pub slices_max: u32,
    /// The slices that admission took a batch to have.
    pub slices_settled: u32,
    /// The seconds that one core would take for a full batch, if a proof has shown that.
    pub batch_seconds: Option<f32>,
    /// The share of the last proof's work that was done before its seal.
    pub early_share: f32,
}
