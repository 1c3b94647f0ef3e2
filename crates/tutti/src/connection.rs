//! How a command finds its cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use tutti_client::{Client, LedgerId, Url};

use crate::description::Description;
use crate::files;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "connection")]
#[command(next_help_heading = "The cluster")]
pub struct Connection {
    /// The folder of a cluster that `tutti up` runs [default: the current folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    pub api: Api,
    /// The queue, on a fleet that serves several [default: `default`]
    #[arg(long, value_name = "NAME")]
    pub queue: Option<String>,
    /// How long to keep trying while no coordinator answers or admits [default: 600 for batches, else 5]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
}

/// Where a fleet's API is, and what it takes to call it.
#[derive(Clone, Debug, clap::Args)]
pub struct Api {
    /// Or the coordinators' URLs, separated by commas
    #[arg(long, value_delimiter = ',', value_parser = parse_url)]
    pub url: Vec<Url>,
    /// The API's token, to go with --url. Other users can see a flag, so prefer --token-file or TUTTI_TOKEN
    #[arg(long)]
    token: Option<String>,
    /// A file that holds the token: `token` among the credentials
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The authority to trust for https URLs: `api-ca.pem` among the credentials [default: the system's]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Ask only coordinators of the ledger with this id, which `tutti status` shows
    #[arg(long, value_name = "ID")]
    ledger_id: Option<LedgerId>,
}

/// For a question that a person is waiting on.
pub const BRIEFLY: Duration = Duration::from_secs(5);
/// For a batch, which should outlast a failover or a full backlog.
pub const PATIENTLY: Duration = Duration::from_secs(600);

impl Connection {
    /// A client that keeps trying for `patience`, unless --timeout says otherwise.
    pub fn client(&self, patience: Duration) -> Result<Client> {
        let client = if self.api.url.is_empty() {
            Description::read(&self.dir.clone().unwrap_or_else(|| ".".into()))?
                .client()?
                .with_ledger(self.api.ledger_id)
        } else {
            self.api.client()?
        };
        let client = match &self.queue {
            Some(queue) => client.for_queue(queue),
            None => client,
        };
        Ok(client.with_patience(self.timeout().unwrap_or(patience)))
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.timeout.map(|seconds| Duration::from_secs(seconds.into()))
    }
}

impl Api {
    pub fn client(&self) -> Result<Client> {
        let ca_pem = self.ca.as_deref().map(files::read_text).transpose()?.map(String::into_bytes);
        Ok(Client::new(self.url.clone(), &self.token()?, ca_pem.as_deref())?.with_ledger(self.ledger_id))
    }

    fn token(&self) -> Result<String> {
        match (&self.token, &self.token_file) {
            (Some(token), _) => Ok(token.clone()),
            (None, Some(file)) => files::read_text(file),
            (None, None) => bail!("--url needs the API's token: give --token-file, or set TUTTI_TOKEN"),
        }
    }
}

/// A bare `HOST:PORT` is a valid URL too, whose scheme is `HOST`.
fn parse_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| "write it as https://HOST:PORT, or with http:// if the API has no TLS".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_without_its_scheme_is_refused_with_the_right_form() {
        assert!(["http://a:7700", "https://10.0.0.1:7700/", "https://[::1]"].iter().all(|url| parse_url(url).is_ok()));
        for url in ["coordinator-0:7700", "10.0.0.1:7700", "coordinator-0"] {
            assert!(parse_url(url).unwrap_err().contains("https://HOST:PORT"), "{url}");
        }
    }
}
