//! Writes a state and a full batch of signed payments, for timing `tutti payments pack` with bench/packer.py.
//!
//! `cargo run --release --example packer_input -- FOLDER [ACCOUNTS] [payments|rollup]`

use std::error::Error;
use std::path::Path;

use tutti_payments::{CHAIN_ID_DEFAULT, Packable, RollupRules, Rules, State};

const ACCOUNTS_DEFAULT: u32 = 1_000_000;
const PAYMENTS: u32 = 49_152;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |at| std::env::args().nth(at);
    let folder = argument(1).ok_or("give a folder")?;
    let accounts = argument(2).map_or(Ok(ACCOUNTS_DEFAULT), |text| text.parse())?;
    match argument(3).as_deref() {
        Some(RollupRules::KIND) => write::<RollupRules>(folder.as_ref(), accounts),
        _ => write::<ark_bls12_381::Fr>(folder.as_ref(), accounts),
    }
}

fn write<R: Packable>(folder: &Path, accounts: u32) -> Result<(), Box<dyn Error>> {
    std::fs::create_dir_all(folder)?;
    let state = State::<R>::for_tests(accounts, CHAIN_ID_DEFAULT);
    let payments = state.make_up_payments(1, PAYMENTS, None);
    state.save(&folder.join("first.state"), &state.snapshot())?;
    std::fs::write(folder.join("circuit"), R::KIND)?;
    Ok(std::fs::write(folder.join("payments.json"), String::from_iter(payments.iter().map(R::to_json_line)))?)
}
