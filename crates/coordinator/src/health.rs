//! What a leader says of the cluster, for the status and the metrics.

use std::time::Duration;

use tutti_api::{FetchProgress, Summary};

/// How the cluster is doing.
#[derive(Default)]
pub(crate) struct Health {
    pub summary: Summary,
    pub admitting: bool,
    pub oldest_batch_age: Duration,
    /// Present while two sets of keys are in service.
    pub fetching: Option<FetchProgress>,
}
