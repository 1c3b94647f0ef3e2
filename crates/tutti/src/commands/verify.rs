//! `tutti verify`: the same verdicts as the frozen verifier, in milliseconds.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tutti_keys::{INSECURE_WARNING, is_test_key};

use crate::receipt::{Receipt, read_keys};

#[derive(clap::Args)]
pub struct Options {
    /// The verifying key as 0x and hex, or one to a line for keys with several sizes. Take it from a source that you trust, not from the prover
    #[arg(long, value_name = "KEY_FILE")]
    key: PathBuf,
    /// What `tutti submit --wait` printed
    #[arg(required = true, value_name = "RECEIPT_FILE")]
    receipts: Vec<PathBuf>,
}

impl Options {
    pub fn run(self) -> Result<ExitCode> {
        let keys = read_keys(&self.key)?;
        if keys.iter().any(|key| is_test_key(key)) {
            eprintln!("warning: {INSECURE_WARNING}. With them, \"accepted\" proves nothing.");
        }
        let mut code = ExitCode::SUCCESS;
        for path in &self.receipts {
            match Receipt::read(path).and_then(|receipt| receipt.verify(&keys)) {
                Ok(()) => println!("{}: accepted", path.display()),
                Err(reason) => {
                    println!("{}: REJECTED: {reason:#}", path.display());
                    code = ExitCode::FAILURE;
                }
            }
        }
        Ok(code)
    }
}
