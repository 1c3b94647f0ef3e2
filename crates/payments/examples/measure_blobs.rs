//! Times what blobs add to packing, and rebuilding the state from them, at the real batch's size.
//!
//! `cargo run --release -p tutti-payments --example measure_blobs`
//!
//! `RAYON_NUM_THREADS` sets the threads.

use std::time::Instant;

use ark_bls12_381::Fr;
use serde_json::json;
use tutti_payments::{Account, BLOB_BYTES, Blobs, CHAIN_ID_DEFAULT, Packing, State, rebuild_files};

const ACCOUNTS: u32 = 1_000_000;
const PAYMENTS: u32 = 40_000;

fn main() {
    time("load the trusted setup", || Blobs::commit(vec![0; BLOB_BYTES], [[0; 32]; 2]).unwrap());
    let folder = tempfile::tempdir().unwrap();
    let [genesis, rebuilt] = ["genesis.json", "state"].map(|name| folder.path().join(name));
    let mut state = State::<Fr>::for_tests(ACCOUNTS, CHAIN_ID_DEFAULT);
    let account = |Account { key, funds }: &Account<Fr>| json!({ "public_key": key.map(|x| x.to_string()), "balance": funds.balance });
    let accounts = Vec::from_iter(state.accounts().iter().map(account));
    std::fs::write(&genesis, json!({ "curve": "bls12-381", "accounts": accounts }).to_string()).unwrap();

    let mut files = Vec::new();
    for seed in 0..3 {
        println!();
        let payments = state.make_up_payments(seed, PAYMENTS, None);
        let mut packer = state.packer(Packing { blobs: true, ..Packing::default() });
        packer.extend(&payments).unwrap();
        let file = folder.path().join(format!("{seed}.blobs"));
        let blobs = time("seal: encode and commit", || packer.seal().blobs.unwrap());
        time("save the blobs", || blobs.save(&file).unwrap());
        time("open them", || blobs.save_openings(&file).unwrap());

        files.push(file);
        let from_genesis = folder.path().join(format!("{seed}.state"));
        let name = format!("rebuild {} from the genesis", files.len());
        assert_eq!(
            time(&name, || rebuild_files(&from_genesis, Some(&genesis), &files, None).unwrap()),
            state.checkpoint_words()
        );
        std::fs::remove_file(from_genesis).unwrap();
        if seed == 0 {
            rebuild_files(&rebuilt, Some(&genesis), &[], None).unwrap();
        }
        let end =
            time("rebuild 1 from a state", || rebuild_files(&rebuilt, None, &files[seed as usize..], None).unwrap());
        assert_eq!(end, state.checkpoint_words());
    }
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what:28}{:9.1} ms", start.elapsed().as_secs_f64() * 1e3);
    result
}
