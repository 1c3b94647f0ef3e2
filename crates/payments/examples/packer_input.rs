//! Writes a state and a full batch of signed payments, for timing `tutti payments pack` with bench/packer.py.
//!
//! `cargo run --release --example packer_input -- FOLDER`

use std::path::PathBuf;

use tutti_payments::{CHAIN_ID_DEFAULT, Payment, State};

const ACCOUNTS: u32 = 1_000_000;
const PAYMENTS: u32 = 49_152;

fn main() -> std::io::Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).expect("give a folder"));
    std::fs::create_dir_all(&folder)?;
    let state = State::<ark_bls12_381::Fr>::for_tests(ACCOUNTS, CHAIN_ID_DEFAULT);
    let payments = state.make_up_payments(1, PAYMENTS, None);
    std::fs::write(folder.join("first.state"), state.to_bytes())?;
    std::fs::write(folder.join("payments.json"), String::from_iter(payments.iter().map(Payment::to_json_line)))
}
