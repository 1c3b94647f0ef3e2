//! Made-up accounts and blocks. In a real rollup, wallets sign the payments and a mempool puts them in blocks.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use tutti_payments::{Account, CHAIN_ID_DEFAULT, Packing, Payment, PaymentField, State, read_payments};

use crate::folder::{Folder, exists, write_json};

const ACCOUNTS: u32 = 100;

/// Adds blocks that follow on from those in the folder, and a genesis if it has none.
pub fn add_blocks<F: PaymentField>(
    folder: &Folder,
    blocks: u64,
    payments: u32,
    seed: u64,
    fill_time: Duration,
) -> Result<()> {
    let mut state = State::<F>::for_tests(ACCOUNTS, CHAIN_ID_DEFAULT);
    if exists(folder.genesis())? {
        ensure!(State::load_genesis(&folder.genesis())? == state, "this folder's accounts are not made up");
    } else {
        let accounts = Vec::from_iter(state.accounts().iter().map(account_json));
        write_json(&folder.genesis(), &json!({ "curve": F::NAME, "accounts": accounts }))?;
    }
    let mut first = 1;
    while exists(folder.block(first))? {
        state.pack(&read_payments(&folder.block(first))?, Packing::default())?;
        first += 1;
    }
    for block in first..first + blocks {
        let payments = state.make_up_payments(seed, payments, None);
        state.pack(&payments, Packing::default())?;
        fill(folder, block, &payments, fill_time)?;
    }
    Ok(())
}

fn account_json<F: PaymentField>(Account { key, funds }: &Account<F>) -> Value {
    json!({ "public_key": key.map(|coordinate| coordinate.to_string()), "balance": funds.balance.to_string() })
}

/// Writes a block as a mempool does: a line at a time, and then the new name that closes it.
fn fill<F: PaymentField>(folder: &Folder, block: u64, payments: &[Payment<F>], fill_time: Duration) -> Result<()> {
    // If an earlier run left this block open, a sequencer may be reading it. So it is carried on, not replaced.
    let path = folder.open_block(block);
    let mut file = File::options().create(true).append(true).open(&path)?;
    let Some(rest) = payments.strip_prefix(&read_payments(&path)?[..]) else {
        bail!("block {block} is open, with other payments; stop the sequencer, and delete {}", path.display())
    };
    let pause = fill_time / (rest.len() as u32 + 1);
    for payment in rest {
        std::thread::sleep(pause);
        file.write_all(payment.to_json_line().as_bytes())?;
    }
    std::thread::sleep(pause);
    file.sync_all()?;
    Ok(tutti_files::rename(&path, &folder.block(block))?)
}
