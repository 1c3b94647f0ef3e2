//! One batch, timed as its client sees it.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::Serialize;
use serde_json::Value;
use tokio::time::Instant;
use tutti_client::{Client, State, Submitted};

use super::faults::Strike;
use crate::keys::Keys;
use crate::receipt::{Receipt, to_hex};

/// A batch, and the statement that its proof must have. Both are worked out before the clock starts.
pub struct Trial {
    body: Bytes,
    public_inputs: Vec<String>,
    /// Whether it may start anywhere, and not only where the cluster's last proof ended.
    pub rewinds: bool,
}

/// What became of a trial. Times count from when its upload was due, so refusals and retries are in them.
#[derive(Debug, Serialize)]
pub struct Record {
    pub batch_id: u64,
    pub bytes: usize,
    pub started_unix_ms: u128,
    pub saved_ms: f64,
    pub wait_ms: f64,
    pub attempts: u32,
    pub refusals: u32,
    pub strike: Option<Strike>,
    /// The leader's account of the proof.
    pub stats: Value,
    #[serde(skip)]
    pub receipt: Receipt,
}

/// A trial whose batch has an id.
pub struct Saved<'a> {
    trial: &'a Trial,
    due: Instant,
    after: Duration,
    submitted: Submitted,
}

impl Record {
    pub fn wait(&self) -> Duration {
        Duration::from_secs_f64(self.wait_ms / 1e3)
    }
}

impl Trial {
    pub fn new(keys: &Keys, body: Bytes) -> Result<Self> {
        Ok(Trial { public_inputs: keys.public_inputs(&body)?, body, rewinds: false })
    }

    pub async fn run(&self, client: &Client, keys: &Keys) -> Result<Record> {
        self.submit(client, Instant::now()).await?.finish(client, keys).await
    }

    pub async fn submit(&self, client: &Client, due: Instant) -> Result<Saved<'_>> {
        let key = format!("{:032x}", rand::random::<u128>());
        let submitted = if self.rewinds {
            client.submit_rewinding(self.body.clone(), &key).await?
        } else {
            client.submit(self.body.clone(), &key).await?
        };
        Ok(Saved { trial: self, due, after: due.elapsed(), submitted })
    }
}

impl Saved<'_> {
    /// Waits for the proof, stops the clock, and checks that the proof is valid and is this batch's.
    pub async fn finish(self, client: &Client, keys: &Keys) -> Result<Record> {
        let Submitted { batch_id, refusals, attempts } = self.submitted;
        let outcome = client.outcome(batch_id).await?;
        let wait = self.due.elapsed();
        let started = (SystemTime::now() - wait).duration_since(SystemTime::UNIX_EPOCH)?;

        let (public_inputs, proof) = match outcome.state {
            State::Published { public_inputs, proof } => (public_inputs, proof),
            State::Failed { reason } => bail!("batch {batch_id} was not proven: {reason}"),
            state => bail!("batch {batch_id} has no outcome: it is {state:?}"),
        };
        let own_key = to_hex(&tutti_verifier::key_digest(keys.verifying_key()));
        if let Some(key) = outcome.key.filter(|key| *key != own_key) {
            bail!("batch {batch_id} was proven under the key {key}; give --keys the cluster's current set");
        }
        ensure!(public_inputs == self.trial.public_inputs, "batch {batch_id} came back with other public inputs");
        let receipt = Receipt { batch_id, public_inputs, proof };
        receipt.verify(keys.verifying_key()).with_context(|| format!("the proof of batch {batch_id} is invalid"))?;
        Ok(Record {
            batch_id,
            bytes: self.trial.body.len(),
            started_unix_ms: started.as_millis(),
            saved_ms: self.after.as_secs_f64() * 1e3,
            wait_ms: wait.as_secs_f64() * 1e3,
            attempts,
            refusals,
            strike: None,
            stats: serde_json::to_value(outcome.stats)?,
            receipt,
        })
    }
}
