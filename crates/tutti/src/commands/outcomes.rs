//! `tutti outcomes`: the ordered record, to read or to follow.

use std::fs::File;
use std::io::{ErrorKind, Write, stdout};
use std::os::fd::AsFd;

use anyhow::{Context, Result};
use tutti_client::{Client, Error};

use crate::connection::{BRIEFLY, Connection, PATIENTLY};

const IDLE_POLL_PERIOD: std::time::Duration = std::time::Duration::from_millis(250);
const CANNOT_WRITE: &str = "cannot write the outcomes, so this copy is not whole";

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
                match writeln!(stdout(), "{}", serde_json::to_string(outcome)?) {
                    Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()), // The reader has had enough.
                    written => written.context(CANNOT_WRITE)?,
                }
            }
            match outcomes.last() {
                Some(last) => self.after = last.batch_id,
                None if self.follow => wait_for(&client, self.after.saturating_add(1)).await?,
                None => return sync_output().context(CANNOT_WRITE),
            }
        }
    }
}

/// The copy may be the only one after a prune, and some file systems report a full disk only now.
fn sync_output() -> std::io::Result<()> {
    let output = File::from(stdout().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() { output.sync_all() } else { Ok(()) }
}

async fn wait_for(client: &Client, batch_id: u64) -> Result<()> {
    match client.outcome(batch_id).await {
        Err(Error::Rejected { status: 404, .. }) => tokio::time::sleep(IDLE_POLL_PERIOD).await,
        outcome => drop(outcome?),
    }
    Ok(())
}
