//! One batch, timed as its client sees it.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::FutureExt;
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, sleep_until};
use tutti_client::{Client, Rewind, State, Submitted};

use super::faults::Strike;
use super::upload::Upload;
use crate::Filled;
use crate::keys::Keys;
use crate::receipt::{Receipt, to_hex};

/// A batch, and the statement that its proof must have. Both are worked out before the clock starts.
pub struct Trial {
    /// Its bytes, each part with the time since the opening at which it is written. A whole upload has one part.
    parts: Vec<(Duration, Bytes)>,
    upload: Upload,
    public_inputs: Vec<String>,
    /// The id that it is sent under, unless the cluster is to give it the next.
    pub id: Option<u64>,
    /// Whether it may start anywhere, and not only where the cluster's last proof ended.
    pub rewinds: bool,
    /// Other keys that it may be proven under, if its queue changes to them meanwhile.
    pub next_keys: Option<Keys>,
}

/// What became of a trial. Times count from when its seal, or its whole upload, was due. So refusals and retries are in them.
#[derive(Debug, Serialize)]
pub struct Record {
    pub batch_id: u64,
    pub bytes: usize,
    pub upload: Upload,
    /// How long it was open before that.
    pub filling_ms: f64,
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
    /// A batch to send all at once.
    pub fn new(keys: &Keys, body: Bytes) -> Result<Self> {
        Trial::filled(keys, Upload::Whole, Filled { parts: vec![(Duration::ZERO, body)] })
    }

    pub fn filled(keys: &Keys, upload: Upload, Filled { parts }: Filled) -> Result<Self> {
        let body = Vec::from_iter(parts.iter().map(|(_, part)| &part[..])).concat();
        let public_inputs = keys.public_inputs(&body.into())?;
        Ok(Trial { parts, upload, public_inputs, id: None, rewinds: false, next_keys: None })
    }

    /// From its opening to its seal.
    pub fn fill_time(&self) -> Duration {
        self.parts.last().map_or(Duration::ZERO, |&(at, _)| at)
    }

    pub async fn run(&self, client: &Client, keys: &Keys) -> Result<Record> {
        self.submit(client, Instant::now() + self.fill_time()).await?.finish(client, keys).await
    }

    /// Sends it, to be sealed at `due`. Call this [`Trial::fill_time`] before that.
    pub async fn submit(&self, client: &Client, due: Instant) -> Result<Saved<'_>> {
        let key = format!("{:032x}", rand::random::<u128>());
        let rewind = if self.rewinds { Rewind::Yes } else { Rewind::No };
        let submitted = match (self.upload, &self.parts[..]) {
            (Upload::Whole, [(_, body)]) if let Some(id) = self.id => {
                client.submit_as(id, body.clone(), rewind).await?
            }
            (Upload::Whole, [(_, body)]) if self.rewinds => client.submit_rewinding(body.clone(), &key).await?,
            (Upload::Whole, [(_, body)]) => client.submit(body.clone(), &key).await?,
            (_, parts) => {
                let (mut writer, upload) = match self.id {
                    Some(id) => {
                        let (writer, upload) = client.open_batch_as(id, rewind);
                        (writer, upload.left_future())
                    }
                    None => {
                        let (writer, upload) = client.open_batch(&key, self.rewinds);
                        (writer, upload.right_future())
                    }
                };
                let write = async {
                    for (at, part) in parts {
                        sleep_until(due - self.fill_time() + *at).await;
                        writer.write(part.clone());
                    }
                    writer.seal();
                    Ok(())
                };
                tokio::try_join!(upload, write)?.0
            }
        };
        Ok(Saved { trial: self, due, after: due.elapsed(), submitted })
    }
}

impl Saved<'_> {
    /// Waits for the proof, stops the clock, and checks that the proof is valid and is this batch's.
    pub async fn finish(self, client: &Client, keys: &Keys) -> Result<Record> {
        let Submitted { batch_id, refusals, attempts, .. } = self.submitted;
        let outcome = client.outcome(batch_id).await?;
        let wait = self.due.elapsed();
        let started = (SystemTime::now() - wait).duration_since(SystemTime::UNIX_EPOCH)?;

        let (public_inputs, proof) = match outcome.state {
            State::Published { public_inputs, proof } => (public_inputs, proof),
            State::Failed { reason } => bail!("batch {batch_id} was not proven: {reason}"),
            state => bail!("batch {batch_id} has no outcome: it is {state:?}"),
        };
        let digest = outcome.key.unwrap_or_default();
        let is_named = |key: &Vec<u8>| to_hex(&tutti_verifier::key_digest(key)) == digest;
        let Some(key) =
            std::iter::once(keys).chain(&self.trial.next_keys).flat_map(Keys::verifying_keys).find(is_named)
        else {
            bail!("batch {batch_id} was proven under the key {digest}, which is not the one in the key store");
        };
        ensure!(public_inputs == self.trial.public_inputs, "batch {batch_id} came back with other public inputs");
        let receipt = Receipt { batch_id, public_inputs, proof };
        receipt.verify(&[key]).with_context(|| format!("the proof of batch {batch_id} is invalid"))?;
        Ok(Record {
            batch_id,
            bytes: self.trial.parts.iter().map(|(_, part)| part.len()).sum(),
            upload: self.trial.upload,
            filling_ms: self.trial.fill_time().as_secs_f64() * 1e3,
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
