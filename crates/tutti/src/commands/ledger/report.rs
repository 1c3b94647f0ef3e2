//! What the `ledger` commands say of a ledger.

use anyhow::{Context, Result};
use tutti_ledger::{View, admin};
use tutti_records::{DEFAULT_QUEUE, LastIds};

use crate::ledger::Site;

/// The ledger as its archive shows it.
pub async fn view(site: &Site) -> Result<View> {
    let status = admin::status(&admin::Copies::new(site.archive()?)).await?;
    status.view.with_context(|| status.problem.unwrap_or_else(|| "the ledger cannot be read".into()))
}

pub fn print_next_ids(last_ids: &LastIds) {
    last_ids.iter().for_each(|(queue, id)| println!("The next id{} is {}.", of_queue(queue), id + 1));
}

/// The words that name a queue. There are none for the default one, which a cluster of one rollup never names.
pub fn of_queue(queue: &str) -> String {
    if queue == DEFAULT_QUEUE { String::new() } else { format!(" of `{queue}`") }
}
