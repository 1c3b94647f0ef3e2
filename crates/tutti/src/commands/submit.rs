//! `tutti submit`: one batch in, and its id or its outcome out.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tutti_client::{Error, State};

use crate::connection::{Connection, PATIENTLY};
use crate::{files, progress};

#[derive(clap::Args)]
pub struct Options {
    /// The batch
    file: PathBuf,
    /// Wait for the outcome, and print it: a receipt, unless the batch failed
    #[arg(long)]
    wait: bool,
    /// Prove it even if it does not start where the last proof ended, as after a reorg
    #[arg(long)]
    rewind: bool,
    /// A name for this batch. Submitting it again under that name gives the same id [default: a random one]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let (client, batch) = (self.connection.client(PATIENTLY)?, files::read(&self.file)?);
        let key = self.idempotency_key.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        client.prefer_leader().await;
        let submitted = if self.rewind {
            client.submit_rewinding(batch.into(), &key).await
        } else {
            client.submit(batch.into(), &key).await
        };
        let batch_id = match submitted {
            Err(error @ Error::GaveUp { .. }) => {
                bail!("{error}. The batch may be saved; to be sure, submit it again with --idempotency-key {key}")
            }
            submitted => submitted?.batch_id,
        };
        if !self.wait {
            println!("{}", serde_json::json!({ "batch_id": batch_id }));
            return Ok(());
        }

        let spinner = progress::spinner(&format!("Saved as batch {batch_id}; waiting for its proof"));
        let outcome = client.outcome(batch_id).await;
        drop(spinner);
        let outcome = outcome.with_context(|| format!("batch {batch_id} is saved; see `tutti outcomes` later"))?;
        println!("{}", serde_json::to_string(&outcome)?);
        match outcome.state {
            State::Failed { reason } => bail!("batch {batch_id} failed: {reason}"),
            _ => Ok(()),
        }
    }
}
