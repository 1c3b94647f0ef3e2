//! Times the packer from files to files, as `pack` runs it with keys whose tree is cut. Each step is a process of its own.
//!
//! ```text
//! measure_pack FOLDER payments|rollup ACCOUNTS      writes a state, and the payments of batches 0, 1 and 2. Batch 0 is empty
//! measure_pack FOLDER payments|rollup - NUMBER      packs one of those
//! ```

use std::error::Error;
use std::fs;
use std::path::Path;
use std::time::Instant;

use tutti_payments::*;

const PAYMENTS: [u32; 3] = [0, 49_152, 49_152];
const CUT: Cut = Cut { height: 8, entries_log2: 16, branch_log2: 7 };

fn main() -> Result<(), Box<dyn Error>> {
    let (start, arguments) = (Instant::now(), Vec::from_iter(std::env::args()));
    match &Vec::from_iter(arguments.iter().map(String::as_str))[1..] {
        [folder, KIND, accounts] => prepare::<ark_bls12_381::Fr>(folder.as_ref(), accounts.parse()?),
        [folder, _, accounts] => prepare::<RollupRules>(folder.as_ref(), accounts.parse()?),
        [folder, circuit, _, number] => {
            let [state, json, batch] = ["state", number, "batch"].map(|name| Path::new(folder).join(name));
            let (payments, out) = (Source::File(&json), Sink::File(&batch));
            let packing = Packing { per_slice: Some(67), blobs: true, cut: Some(CUT), ..Packing::default() };
            match *circuit {
                KIND => pack_files(PackFiles { state: &state, genesis: None, payments, out }, packing, |_| Ok(()))?,
                _ => pack_rollup(&state, None, payments, out, Packing { per_slice: Some(136), ..packing }, |_| Ok(()))?,
            };
            println!(
                "{:.3} s, and the state has {} MB",
                start.elapsed().as_secs_f64(),
                state.metadata()?.len() / 1_000_000
            );
            Ok(())
        }
        _ => Err("the top of measure_pack.rs has the arguments".into()),
    }
}

fn prepare<R: Packable>(folder: &Path, accounts: u32) -> Result<(), Box<dyn Error>> {
    fs::create_dir_all(folder)?;
    let mut state = State::<R>::for_tests(accounts, CHAIN_ID_DEFAULT);
    state.save(&folder.join("state"), &state.snapshot())?;
    for (number, count) in PAYMENTS.into_iter().enumerate() {
        let payments = state.make_up_payments(1, count, None);
        state.pack(&payments, Packing::default())?;
        fs::write(folder.join(number.to_string()), String::from_iter(payments.iter().map(R::to_json_line)) + "[]")?;
    }
    Ok(())
}
