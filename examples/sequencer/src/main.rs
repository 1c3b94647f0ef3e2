//! A rollup's sequencer: it packs blocks of payments, has a Tutti cluster prove them, and keeps the receipts.
//!
//! README.md says how to run it, and `sequencer.rs` how it survives crashes, failed batches and reorgs.

mod folder;
mod made_up;
mod receipt;
mod sequencer;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use tutti_client::{Client, Url};

use crate::folder::Folder;
use crate::receipt::PinnedKeys;
use crate::sequencer::Sequencer;

/// The scalar field of the cluster's curve. For BLS12-381, make it `ark_bls12_381::Fr`.
type Scalar = ark_bn254::Fr;

#[derive(Parser)]
#[command(about)]
struct Options {
    /// The sequencer's folder, with genesis.json and blocks/
    folder: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Get each block proven, as it appears
    Run {
        /// The coordinators' URLs, separated by commas
        #[arg(long, required = true, value_delimiter = ',')]
        url: Vec<Url>,
        /// A file with a token that may submit
        #[arg(long, value_name = "FILE")]
        token_file: PathBuf,
        /// The authority to trust for https URLs [default: the system's]
        #[arg(long, value_name = "FILE")]
        ca: Option<PathBuf>,
        /// A verifying key to trust. Give this twice while the cluster changes its keys
        #[arg(long, required = true, value_name = "FILE")]
        key: Vec<PathBuf>,
        /// Exit once this block is proven
        #[arg(long, value_name = "BLOCK")]
        until: Option<u64>,
    },
    /// Abandon the proofs of the blocks after this one, so that those blocks can be replaced
    Rewind {
        /// The last block to keep, or 0 for none
        block: u64,
    },
    /// Add blocks of made-up payments, to try the sequencer out. Anyone can derive their accounts' secret keys
    MakeUp {
        /// How many blocks to add
        #[arg(long)]
        blocks: u64,
        /// How many payments each has
        #[arg(long)]
        payments: u32,
        /// Another seed gives other payments
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

#[tokio::main]
async fn main() -> Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).with_ansi(false).init();
    let options = Options::parse();
    let folder = Folder::create(options.folder)?;
    match options.command {
        Command::Run { url, token_file, ca, key, until } => {
            let token = std::fs::read_to_string(token_file).context("cannot read --token-file")?;
            let ca_pem = ca.map(std::fs::read).transpose().context("cannot read --ca")?;
            let client = Client::new(url, &token, ca_pem.as_deref())?;
            Sequencer::open(folder)?.run(&client, &PinnedKeys::read(&key)?, until.unwrap_or(u64::MAX)).await
        }
        Command::Rewind { block } => Sequencer::open(folder)?.rewind(block),
        Command::MakeUp { blocks, payments, seed } => made_up::add_blocks(&folder, blocks, payments, seed),
    }
}
