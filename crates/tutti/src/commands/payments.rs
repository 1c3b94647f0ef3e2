//! `tutti payments`: from signed payments to a batch.

use std::path::PathBuf;

use anyhow::Result;
use tutti_payments::{PackFiles, Packed, Packing, pack_files};

use crate::receipt::to_hex;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn signed payments into a batch, and advance the state. docs/payments.md has the formats
    Pack {
        /// The accounts and their tree
        #[arg(long)]
        state: PathBuf,
        /// The accounts to start a new state from
        #[arg(long, value_name = "ACCOUNTS.json")]
        genesis: Option<PathBuf>,
        /// Pack invalid payments as they are and leave the state alone, to test what a cluster does with them
        #[arg(long)]
        unchecked: bool,
        /// The cluster's payments for each slice. Any cluster takes the batch, but that one has the least to read
        #[arg(long, value_name = "COUNT")]
        payments_per_slice: Option<u32>,
        /// The signed payments
        #[arg(value_name = "PAYMENTS.json")]
        payments: PathBuf,
        /// Where to write the batch
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

impl Command {
    /// Prints what was packed, with the public inputs that its receipt must have.
    pub fn run(self) -> Result<()> {
        let Command::Pack { state, genesis, unchecked, payments_per_slice, payments, out } = self;
        let files = PackFiles { state: &state, genesis: genesis.as_deref(), payments: &payments, out: &out };
        let Packed { payments, bytes, public_inputs } =
            pack_files(files, Packing { unchecked, per_slice: payments_per_slice })?;
        let public_inputs: Vec<_> = public_inputs.iter().map(|word| to_hex(word)).collect();
        println!("{}", serde_json::json!({ "payments": payments, "bytes": bytes, "public_inputs": public_inputs }));
        Ok(())
    }
}
