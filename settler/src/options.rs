//! The command line, and the files that it names.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use alloy_primitives::Address;
use alloy_primitives::utils::{ParseUnits, parse_units};
use anyhow::{Context, Result, bail};
use clap::{ArgGroup, Parser, value_parser};
use tutti_client::{Client, LedgerId, Url};

use crate::fees::Caps;
use crate::gas;
use crate::proof::Proof;

/// How long the cluster may hold a turn up.
const CLUSTER_PATIENCE: Duration = Duration::from_secs(10);

/// Follows a Tutti queue, and settles each proof on Ethereum together with its blobs
#[derive(Parser)]
#[command(version, group(ArgGroup::new("signer").required(true)))]
pub struct Options {
    /// The coordinators' URLs, with commas between
    #[arg(long, env = "TUTTI_URL", required = true, value_delimiter = ',')]
    url: Vec<Url>,
    /// A file with a token that may read the queue. It is read again whenever the cluster refuses the token
    #[arg(long, env = "TUTTI_TOKEN_FILE", value_name = "FILE")]
    token_file: PathBuf,
    /// The cluster's api-ca.pem
    #[arg(long, env = "TUTTI_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// The queue to follow
    #[arg(long, env = "TUTTI_QUEUE", default_value = "default")]
    pub queue: String,
    /// Read only from coordinators of the ledger with this id, which `tutti status` shows
    #[arg(long, env = "TUTTI_LEDGER_ID", value_name = "ID")]
    ledger_id: Option<LedgerId>,
    /// For keys with blobs, the packer's folder STATE.blobs
    #[arg(long, value_name = "FOLDER")]
    pub blobs: Option<PathBuf>,
    /// The receipt of a batch whose outcome a restore of the ledger has lost
    #[arg(long, value_name = "FILE")]
    receipt: Vec<PathBuf>,
    /// Settle no batch after this one, and withdraw any that waits. Use it while the rollup replaces those batches
    #[arg(long, value_name = "ID")]
    pub hold_after: Option<u64>,

    /// An Ethereum node's HTTP URL
    #[arg(long, env = "TUTTI_RPC", hide_env_values = true, value_name = "URL")]
    pub rpc: String, // Not a `Url`, since clap would quote a malformed one, with any secret in it.
    /// The settlement contract
    #[arg(long, value_name = "ADDRESS")]
    pub contract: Address,
    /// A verifier or router to consider at a change of keys, besides those in the contract's recent events
    #[arg(long, value_name = "ADDRESS")]
    pub verifier: Vec<Address>,

    /// A file with the operator's private key in hex
    #[arg(long, group = "signer", value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// A remote signer that answers eth_signTransaction for the operator
    #[arg(long, group = "signer", env = "TUTTI_SIGNER_URL", hide_env_values = true, value_name = "URL")]
    pub signer_url: Option<String>,
    /// A file with a bearer token for the remote signer
    #[arg(long, conflicts_with = "key_file", value_name = "FILE")]
    pub signer_token_file: Option<PathBuf>,

    /// A batch is confirmed once it is this many blocks deep, its own included
    #[arg(long, default_value_t = 12, value_name = "BLOCKS", value_parser = value_parser!(u64).range(1..))]
    pub confirmations: u64,
    /// Raise a transaction's fees once it has waited for this many blocks
    #[arg(long, default_value_t = 5, value_name = "BLOCKS", value_parser = value_parser!(u64).range(1..))]
    pub raise_after: u64,
    /// The least tip to offer for a unit of gas, whatever the node suggests
    #[arg(long, value_name = "GWEI", value_parser = wei)]
    pub tip_min: Option<u128>,
    /// The most to pay for a unit of gas, tip included. A batch bids at most half, so that it can be withdrawn
    #[arg(long, default_value = "200", value_name = "GWEI", value_parser = wei)]
    pub fee_max: u128,
    /// The most to pay for a unit of blob gas. A batch bids at most half, so that it can be withdrawn
    #[arg(long, default_value = "200", value_name = "GWEI", value_parser = wei)]
    pub blob_fee_max: u128,
    /// Each transaction's gas limit, to which a bridge list adds its own, up to 2^24 in all. Gas that is not used is not paid for
    #[arg(long, default_value_t = gas::BASE_DEFAULT, value_name = "GAS")]
    pub gas_limit: u64,
    /// The most transactions that wait for a block at once
    #[arg(long, default_value_t = 4, value_name = "COUNT", value_parser = value_parser!(u8).range(1..=16))]
    pub in_flight_max: u8,

    /// Serve Prometheus's /metrics here
    #[arg(long, default_value = "127.0.0.1:7790", value_name = "ADDRESS:PORT")]
    pub metrics: SocketAddr,
    /// The pause between two looks at the chain and the queue
    #[arg(long, default_value_t = 1000, value_name = "MS", value_parser = value_parser!(u32).range(1..))]
    poll_ms: u32,
    /// Exit once this batch, or a later one, is confirmed
    #[arg(long, value_name = "ID")]
    pub until: Option<u64>,
}

impl Options {
    pub fn poll_period(&self) -> Duration {
        Duration::from_millis(self.poll_ms.into())
    }

    pub fn caps(&self) -> Caps {
        Caps { gas: self.fee_max, blob: self.blob_fee_max }
    }

    pub fn receipts(&self) -> Result<Vec<Proof>> {
        let read =
            |path: &PathBuf| Proof::read(path).with_context(|| format!("cannot use --receipt {}", path.display()));
        self.receipt.iter().map(read).collect()
    }

    /// A client with the token and the authorities that the files have now, if those can be used. A pipe can be read only once.
    pub fn cluster_again(&self) -> Option<Client> {
        let is_file = |path| matches!(tutti_files::is_file(path), Ok(true));
        self.ca.iter().chain([&self.token_file]).all(is_file).then(|| self.cluster().ok())?
    }

    pub fn cluster(&self) -> Result<Client> {
        let token = tutti_files::text::read(&self.token_file).context("cannot read --token-file")?;
        let ca = self.ca.as_ref().map(std::fs::read).transpose().context("cannot read --ca")?;
        let ca = ca.as_deref().map(tutti_files::text::decode);
        Ok(Client::new(self.url.clone(), &token, ca.as_deref().map(str::as_bytes))?
            .for_queue(&self.queue)
            .with_ledger(self.ledger_id)
            .with_patience(CLUSTER_PATIENCE))
    }
}

fn wei(gwei: &str) -> Result<u128> {
    match parse_units(gwei, "gwei")? {
        ParseUnits::U256(wei) if !wei.is_zero() => Ok(u64::try_from(wei).context("that is too much")?.into()),
        _ => bail!("give an amount above zero"),
    }
}
