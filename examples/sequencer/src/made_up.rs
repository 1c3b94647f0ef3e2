//! Made-up accounts and blocks. In a real rollup, wallets sign the payments and a mempool puts them in blocks.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tutti_payments::{Account, CHAIN_ID_DEFAULT, Packing, Payment, State, read_payments};

use crate::Scalar;
use crate::folder::{Folder, write_json};

const ACCOUNTS: u32 = 100;

/// Adds blocks that follow on from those in the folder, and a genesis if it has none.
pub fn add_blocks(folder: &Folder, blocks: u64, payments: u32, seed: u64) -> Result<()> {
    let mut state = State::<Scalar>::for_tests(ACCOUNTS, CHAIN_ID_DEFAULT);
    if folder.genesis().exists() {
        ensure!(State::load_genesis(&folder.genesis())? == state, "this folder's accounts are not made up");
    } else {
        write_json(&folder.genesis(), &Vec::from_iter(state.accounts().iter().map(account_json)))?;
    }
    let mut first = 1;
    while folder.block(first).exists() {
        state.pack(&read_payments(&folder.block(first))?, Packing::default())?;
        first += 1;
    }
    for block in first..first + blocks {
        let payments = state.make_up_payments(seed, payments, None);
        state.pack(&payments, Packing::default())?;
        write_json(&folder.block(block), &Vec::from_iter(payments.iter().map(payment_json)))?;
    }
    Ok(())
}

fn account_json(Account { key, funds }: &Account<Scalar>) -> Value {
    json!({ "public_key": key.map(|coordinate| coordinate.to_string()), "balance": funds.balance.to_string() })
}

fn payment_json(Payment { from, to, amount, nonce, signature }: &Payment<Scalar>) -> Value {
    let signature =
        json!({ "R8": signature.r8.map(|coordinate| coordinate.to_string()), "S": signature.s.to_string() });
    json!({ "from": from, "to": to, "amount": amount.to_string(), "nonce": nonce, "signature": signature })
}
