//! The flags that say which batch to make up.

use anyhow::{Result, bail, ensure};
use tutti_payments::Flaw;

/// Which batch to make up. With only a seed, it is full and valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct Traffic {
    /// The same seed gives the same batch, from the same state
    #[arg(long, value_name = "S")]
    pub seed: u64,
    /// How many accounts the first batch starts from [default: 25 for each payment that fits, and at least 1,000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1 << tutti_payments::DEPTH))]
    pub accounts: Option<u32>,
    /// How many payments the batch holds; 0 makes an empty one [default: as many as fit]
    #[arg(long, value_name = "N")]
    pub fill: Option<u32>,
    /// Spoil one payment, counting from 0, by its signature, nonce, overdraft or no-account, such as nonce:3. The
    /// batch will fail, so the next one does not follow on from it
    #[arg(long, value_name = "KIND[:INDEX]", value_parser = flaw)]
    pub flaw: Option<(u32, Flaw)>,
}

impl Traffic {
    /// A full, valid batch.
    pub fn full(seed: u64) -> Self {
        Traffic { seed, ..Traffic::default() }
    }

    /// The seed, for a circuit that can honour no other flag.
    pub fn only_seed(self) -> Result<u64> {
        ensure!(self == Traffic::full(self.seed), "--accounts, --fill and --flaw are only for the circuit `payments`");
        Ok(self.seed)
    }
}

fn flaw(text: &str) -> Result<(u32, Flaw)> {
    let (kind, index) = text.split_once(':').unwrap_or((text, "0"));
    let flaw = match kind {
        "signature" => Flaw::Signature,
        "nonce" => Flaw::Nonce,
        "overdraft" => Flaw::Overdraft,
        "no-account" => Flaw::NoAccount,
        _ => bail!("choose signature, nonce, overdraft or no-account"),
    };
    Ok((index.parse()?, flaw))
}
