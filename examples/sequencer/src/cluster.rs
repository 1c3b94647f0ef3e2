//! How to reach this rollup's queue.

use std::path::{PathBuf, absolute};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tutti_client::Client;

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
}

impl Cluster {
    /// The same, for a command that is run in another folder.
    pub fn with_absolute_paths(self) -> Result<Cluster> {
        Ok(Cluster { token_file: absolute(&self.token_file)?, ca: self.ca.as_ref().map(absolute).transpose()?, ..self })
    }

    pub fn client(&self) -> Result<Client> {
        let urls = self.url.iter().map(|url| url.parse()).collect::<Result<_, _>>().context("--url is malformed")?;
        let token = tutti_files::text::read(&self.token_file).context("cannot read --token-file")?;
        let ca_pem = self.ca.as_ref().map(std::fs::read).transpose().context("cannot read --ca")?;
        let ca_pem = ca_pem.as_deref().map(tutti_files::text::decode);
        Ok(Client::new(urls, &token, ca_pem.as_deref().map(str::as_bytes))?.for_queue(&self.queue))
    }
}
