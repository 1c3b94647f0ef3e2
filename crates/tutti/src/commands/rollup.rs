//! `tutti rollup`: what `tutti payments` does, for the circuit `rollup`, and an account's way out of a frozen contract.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tutti_payments::{
    CheckpointWords, Escape, RollupRules, Rules, Sink, Source, domain_of, escape_from_file, pack_rollup, rebuild_rollup,
};

use super::payments::{Admit, Common, Packer, checkpoint, print_checkpoint};
use crate::Circuits;
use crate::blocking::blocking;
use crate::receipt::to_hex;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn operations into a batch, and advance the state. docs/building/rollup-operations.md has the formats
    Pack(Pack),
    /// Apply settled batches' blobs to a state, or to the empty tree. It needs no cluster and no keys
    Rebuild(Rebuild),
    /// Print an account, and the path that proves its balance to the contract
    Path(AccountPath),
    #[command(flatten)]
    Common(Common),
}

impl Command {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        match self {
            Command::Pack(pack) => pack.run(circuits).await,
            Command::Rebuild(rebuild) => blocking(move || rebuild.run()).await,
            Command::Path(path) => blocking(move || path.run()).await,
            Command::Common(command) => command.run().await,
        }
    }
}

#[derive(clap::Args)]
pub struct Pack {
    #[command(flatten)]
    common: Packer,
    /// The rollup's contract, which signatures name. The first batch of a new or a rebuilt state needs it
    #[arg(long, value_name = "ADDRESS", value_parser = address, requires = "chain_id")]
    contract: Option<[u8; 20]>,
    /// The id of that contract's chain
    #[arg(long, value_name = "ID", requires = "contract")]
    chain_id: Option<u64>,
}

impl Pack {
    async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let domain = self.chain_id.zip(self.contract).map(|(chain_id, contract)| domain_of(chain_id, contract));
        let state = self.common.state.clone();
        let pack = move |operations: Source, out: Sink, packing, admit: &Admit| {
            pack_rollup(&state, domain, operations, out, packing, admit)
        };
        self.common.run(circuits, RollupRules::KIND, true, Vec::new(), pack).await
    }
}

fn address(text: &str) -> Result<[u8; 20], &'static str> {
    let bytes = text.strip_prefix("0x").and_then(|digits| hex::decode(digits).ok()?.try_into().ok());
    bytes.ok_or("give 0x and 40 hex digits")
}

#[derive(clap::Args)]
pub struct Rebuild {
    /// The accounts and their tree. If there is no such file, it starts from the empty tree
    #[arg(long)]
    state: PathBuf,
    /// Where the batches must end, as the contract or the last receipt has it
    #[arg(long, value_name = "ROOT,PAYMENTS_HASH", value_parser = checkpoint)]
    ends_at: CheckpointWords,
    /// A file for each batch, in the order of settlement, or a folder of files named NUMBER.blobs. The keys of
    /// sign-ups come from keys.json in the same folder, or from FILE.bridge
    #[arg(value_name = "FILE.blobs")]
    batches: Vec<PathBuf>,
}

impl Rebuild {
    fn run(self) -> Result<()> {
        let files = self.batches.iter().map(|path| files_in(path)).collect::<Result<Vec<_>>>()?.concat();
        print_checkpoint(rebuild_rollup(&self.state, &files, self.ends_at)?);
        Ok(())
    }
}

/// A folder's blobs, in the order of their numbers. Any other path stands for itself.
fn files_in(path: &Path) -> Result<Vec<PathBuf>> {
    if !tutti_files::is_dir(path)? {
        return Ok(vec![path.into()]);
    }
    let mut numbered = Vec::new();
    for entry in path.read_dir().with_context(|| format!("cannot read {}", path.display()))? {
        let file = entry?.path();
        if file.extension().is_some_and(|extension| extension == "blobs") {
            let number = file.file_stem().and_then(|stem| stem.to_str()?.parse::<u64>().ok());
            let unordered = || format!("{} is not named by a number, so name the files in order", file.display());
            numbered.push((number.with_context(unordered)?, file));
        }
    }
    ensure!(!numbered.is_empty(), "{} has no file named NUMBER.blobs", path.display());
    numbered.sort();
    Ok(numbered.into_iter().map(|(_, file)| file).collect())
}

#[derive(clap::Args)]
pub struct AccountPath {
    /// A state that is at the contract's root
    #[arg(long)]
    state: PathBuf,
    /// The account
    index: u32,
}

impl AccountPath {
    fn run(self) -> Result<()> {
        let (Escape { key, funds, keys_hash, words, path }, [root, _]) = escape_from_file(&self.state, self.index)?;
        let [root, key, keys_hash, words] = [root, key, keys_hash, words].map(|word| to_hex(&word));
        let (balance, path) = (funds.balance.to_string(), Vec::from_iter(path.iter().map(|node| to_hex(node))));
        let escape = json!({
            "index": self.index, "key": key, "balance": balance, "nonce": funds.nonce,
            "root": root, "keys_hash": keys_hash, "words": words, "path": path,
        });
        println!("{escape}");
        Ok(())
    }
}
