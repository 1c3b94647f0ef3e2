//! The queue that a benchmark sends its batches to.

use std::sync::Arc;

use anyhow::{Context, Result};
use tutti_api::KeyRole;
use tutti_client::Client;

use crate::Circuits;
use crate::keys::Keys;

pub struct Queue {
    pub name: String,
    pub client: Client,
    /// What its batches are made for.
    pub keys: Keys,
    /// The set that it may change to during the benchmark.
    pub next_keys: Option<Keys>,
}

impl Queue {
    /// Asks the cluster which of the store's folders have the queue's keys.
    pub async fn open(name: &str, client: &Client, store: &str, circuits: &Arc<dyn Circuits>) -> Result<Queue> {
        let client = client.clone().for_queue(name);
        let sets = client.key_sets().await?.sets;
        let open = async |role| {
            let Some(set) = sets.iter().find(|set| set.role == role) else { return Ok(None) };
            let keys = Keys::open_folder(store, &set.name, circuits).await;
            keys.map(Some).with_context(|| format!("cannot open the keys `{}`; give --keys the store's top", set.name))
        };
        let keys = open(KeyRole::Current).await?.with_context(|| format!("the queue `{name}` has no keys"))?;
        Ok(Queue { name: name.into(), client, keys, next_keys: open(KeyRole::Next).await? })
    }
}
