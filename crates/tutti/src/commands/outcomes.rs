//! `tutti outcomes`: the ordered record, to read or to follow.

use std::io::Write;

use anyhow::Result;
use tutti_client::{Client, Error};

use crate::connection::{BRIEFLY, Connection, PATIENTLY};

const IDLE_POLL_PERIOD: std::time::Duration = std::time::Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Options {
    /// Start after this batch: the last one that you have dealt with. It is an error if the next has been pruned
    #[arg(long, value_name = "ID", default_value_t = 0)]
    after: u64,
    /// Keep printing new outcomes, through any failover
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Options {
    pub async fn run(mut self) -> Result<()> {
        let client = self.connection.client(if self.follow { PATIENTLY } else { BRIEFLY })?;
        loop {
            let outcomes = client.outcomes_after(self.after).await?;
            for outcome in &outcomes {
                if writeln!(std::io::stdout(), "{}", serde_json::to_string(outcome)?).is_err() {
                    return Ok(()); // The reader has had enough.
                }
            }
            match outcomes.last() {
                Some(last) => self.after = last.batch_id,
                None if self.follow => wait_for(&client, self.after.saturating_add(1)).await?,
                None => return Ok(()),
            }
        }
    }
}

async fn wait_for(client: &Client, batch_id: u64) -> Result<()> {
    match client.outcome(batch_id).await {
        Err(Error::Rejected { status: 404, .. }) => tokio::time::sleep(IDLE_POLL_PERIOD).await,
        outcome => drop(outcome?),
    }
    Ok(())
}
