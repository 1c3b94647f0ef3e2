//! How to reach this rollup's queue.

use std::path::{PathBuf, absolute};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tutti_client::{Client, Error};

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Cluster {
    /// The coordinators' URLs, separated by commas
    #[arg(long, required = true, value_delimiter = ',')]
    url: Vec<String>,
    /// This rollup's queue, on a fleet that serves several
    #[arg(long, value_name = "NAME", default_value = "default")]
    pub queue: String,
    /// A file with a token that may submit
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The authority to trust for https URLs [default: the system's]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// The id of its ledger, once that is known. URLs can change, and can come to lead to another cluster.
    #[arg(skip)]
    #[serde(default)]
    ledger: Option<String>,
    /// Made once, since a file may be a pipe.
    #[arg(skip)]
    #[serde(skip)]
    client: Arc<OnceLock<Client>>,
}

impl Cluster {
    /// The same, for a command that is run in another folder.
    pub fn with_absolute_paths(self) -> Result<Cluster> {
        Ok(Cluster { token_file: absolute(&self.token_file)?, ca: self.ca.as_ref().map(absolute).transpose()?, ..self })
    }

    /// The same, with the id of the ledger that its URLs lead to now.
    pub async fn identified(self) -> Result<Cluster> {
        match self.client()?.status().await {
            Ok(status) => Ok(Cluster { ledger: Some(status.ledger_id), ..self }),
            // There is no such queue there, so there is no batch to mistake either.
            Err(Error::Rejected { .. }) => Ok(self),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether both name one queue, as far as is known.
    pub fn is_same_queue(&self, other: &Cluster) -> bool {
        self.queue == other.queue && self.ledger.as_ref().zip(other.ledger.as_ref()).is_none_or(|(a, b)| a == b)
    }

    /// A client that no other ledger answers.
    pub fn pinned_client(&self) -> Result<Client> {
        Ok(self.client()?.with_ledger(self.ledger.as_ref().and_then(|id| id.parse().ok())))
    }

    pub fn client(&self) -> Result<Client> {
        if let Some(client) = self.client.get() {
            return Ok(client.clone());
        }
        let urls = self.url.iter().map(|url| url.parse()).collect::<Result<_, _>>().context("--url is malformed")?;
        let token = tutti_files::text::read(&self.token_file).context("cannot read --token-file")?;
        let ca_pem = self.ca.as_ref().map(std::fs::read).transpose().context("cannot read --ca")?;
        let ca_pem = ca_pem.as_deref().map(tutti_files::text::decode);
        let client = Client::new(urls, &token, ca_pem.as_deref().map(str::as_bytes))?.for_queue(&self.queue);
        Ok(self.client.get_or_init(|| client).clone())
    }
}
