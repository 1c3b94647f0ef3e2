//! A rollup's sequencer: it packs blocks of payments, has a Tutti cluster prove them, and keeps the receipts.
//! For the circuit `rollup` it also makes those blocks, from a contract's queue and from what users post.
//!
//! README.md says how to run it, and `sequencer.rs` how it survives crashes, failed batches and reorgs.

mod block_file;
mod checksum;
mod cluster;
mod filling;
mod folder;
mod made_up;
mod receipt;
mod rollup;
mod sealed;
mod sequencer;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand, ValueEnum};
use tutti_client::api::parse_state;
use tutti_payments::{Blobs, CheckpointWords, Cut, Packing, PaymentField, State};

use crate::cluster::Cluster;
use crate::folder::Folder;
use crate::receipt::PinnedKeys;
use crate::sequencer::Sequencer;

#[derive(Parser)]
#[command(about)]
struct Options {
    /// The sequencer's folder. For the circuit `payments`, it has genesis.json and blocks/
    folder: PathBuf,
    /// The cluster's curve, for the circuit `payments`
    #[arg(long, global = true, default_value = "bn254")]
    curve: Curve,
    #[command(subcommand)]
    command: Command,
}

#[derive(Clone, Copy, ValueEnum)]
enum Curve {
    Bn254,
    #[value(name = "bls12-381")]
    Bls12_381,
}

#[derive(Subcommand)]
enum Command {
    /// Get each block proven, starting while it is still open
    Run {
        #[command(flatten)]
        cluster: Cluster,
        /// A file of verifying keys to trust, one to a line. Give this twice while the cluster changes its keys
        #[arg(long, required = true, value_name = "FILE")]
        key: Vec<PathBuf>,
        /// The keys were made with --blobs. Each block's blobs and their openings go in blobs/
        // Writes the blobs that such keys bind a block to. Off, since other keys refuse that block. Turn it on for
        // keys with blobs. A blob takes 13 ms of CPU at the seal: journal/packer.md.
        #[arg(long)]
        blobs: bool,
        /// The key's payments for each slice, so that workers get the least to read
        #[arg(long, value_name = "COUNT")]
        payments_per_slice: Option<u32>,
        /// The key's cut, as JSON from the circuit's parameters in /v1/status. It spares the cluster's leader some hashing
        // Takes the leader's CPU for a full batch from seconds to under a quarter of one. Off, since only the keys know
        // their cut. Set it whenever they have one: journal/cut-tree.md.
        #[arg(long, value_name = "JSON", value_parser = |text: &str| serde_json::from_str::<Cut>(text))]
        cut: Option<Cut>,
        /// The most payments that the key has room for
        #[arg(long, value_name = "COUNT")]
        capacity: Option<u32>,
        /// Exit once this block is proven
        #[arg(long, value_name = "BLOCK")]
        until: Option<u64>,
        #[command(flatten, next_help_heading = "For the circuit `rollup`")]
        rollup: Option<rollup::Options>,
    },
    /// Abandon the blocks after this one, and cancel their batches, so that those blocks can be replaced
    Rewind {
        /// The last block to keep, or 0 for none
        block: u64,
        /// Take over a queue whose last proof is not this rollup's last, if that proof ends at this state
        #[arg(long, value_name = "ROOT,HASH", value_parser = checkpoint)]
        chain_end: Option<CheckpointWords>,
        /// The queue to take over
        #[arg(long, value_name = "NAME", default_value = "default", requires = "chain_end")]
        queue: String,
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
        /// Keep each block open for this long, and add its payments one by one
        #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "0")]
        fill_time: Duration,
    },
}

fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

fn checkpoint(text: &str) -> Result<CheckpointWords, &'static str> {
    parse_state(text)?.try_into().map_err(|_| "a state of payments has two words: the root and the payments hash")
}

#[tokio::main]
async fn main() -> Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false).with_ansi(false).init();
    let options = Options::parse();
    let folder = Folder::create(options.folder)?;
    match options.curve {
        Curve::Bn254 => execute::<ark_bn254::Fr>(folder, options.command).await,
        Curve::Bls12_381 => execute::<ark_bls12_381::Fr>(folder, options.command).await,
    }
}

/// `F` is the scalar field of the cluster's curve.
async fn execute<F: PaymentField>(folder: Folder, command: Command) -> Result<()> {
    let genesis = |folder: &Folder| Ok(State::<F>::load_genesis(&folder.genesis())?);
    match command {
        Command::Run { cluster, key, blobs, payments_per_slice, cut, capacity, until, rollup } => {
            let packing = Packing { unchecked: false, per_slice: payments_per_slice, capacity, blobs, cut };
            let (keys, last_block) = (PinnedKeys::read(&key)?, until.unwrap_or(u64::MAX));
            let cluster = cluster.with_absolute_paths()?;
            if let Some(options) = rollup {
                return rollup::run(folder, options, cluster, &keys, packing, last_block).await;
            }
            ensure!(
                !rollup::is_in(&folder)?,
                "this folder is for the circuit `rollup`; give --rpc, --contract and --listen"
            );
            if blobs {
                ensure!(F::NAME == ark_bls12_381::Fr::NAME, "--blobs needs --curve bls12-381");
                Blobs::prepare();
            }
            let sequencer = Sequencer::open(folder, genesis)?;
            sequencer.run(&cluster.identified().await?, &keys, packing, last_block).await
        }
        Command::Rewind { block, chain_end, queue } if rollup::is_in(&folder)? => {
            rollup::rewind(folder, block, chain_end, &queue).await
        }
        Command::Rewind { block, chain_end, queue } => {
            Sequencer::open(folder, genesis)?.rewind(block, chain_end, &queue).await
        }
        Command::MakeUp { blocks, payments, seed, fill_time } => {
            made_up::add_blocks::<F>(&folder, blocks, payments, seed, fill_time)
        }
    }
}
