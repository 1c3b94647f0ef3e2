//! `tutti export-verifier`: a key's verifier, in Solidity.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use tutti_keys::{KeyKind, KeyStore, is_test_key};

use crate::receipt::read_key;
use crate::{Circuits, files, keys, outputs};

const UNKNOWN_KIND: &str = "Keys of unknown origin: not test keys, but only `tutti audit` can tie them to a ceremony";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    keys: keys::Location,
    /// A verifying key as 0x and hex, instead of a key store
    #[arg(long, value_name = "KEY_FILE")]
    key: Option<PathBuf>,
    /// Where to write the contract. docs/on-chain.md says how to use it
    #[arg(long, value_name = "FILE", default_value = "TuttiVerifier.sol")]
    out: PathBuf,
    /// Also write the contract that settles batches of payments with that verifier, and with their blobs if the keys have them
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    settlement: Option<PathBuf>,
    /// Export an insecure test key all the same. Anyone can forge proofs that its contract accepts
    // Lets contracts be tried with quick test keys. Off, since anyone can forge proofs for them. Turn it on only for
    // a test chain. There is no gain to measure. No journal entry covers the switch; the contract's is
    // journal/verifier.md.
    #[arg(long)]
    force: bool,
}

impl Options {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let written = Vec::from_iter([self.out.clone()].into_iter().chain(self.settlement.clone()));
        outputs::check(&written, self.key.as_slice())?;
        let (key, kind) = match &self.key {
            Some(file) => {
                let key = read_key(file)?;
                let beside = kind_beside(file, &key).await;
                (key, beside)
            }
            None => self.keys.open(circuits).await.map(|keys| (keys.verifying_key().to_vec(), Some(keys.kind())))?,
        };
        let kind = if is_test_key(&key) { Some(KeyKind::Test) } else { kind };
        let kind_text = kind.map_or(UNKNOWN_KIND.to_owned(), |kind| kind.to_string());
        ensure!(
            kind != Some(KeyKind::Test) || self.force,
            "{kind_text}. Make real keys with `tutti setup`, or give --force for a test chain"
        );
        let source = format!("// {kind_text}.\n{}", tutti_solidity::verifier(&key)?);
        eprintln!("{kind_text}.");
        if let Some(path) = &self.settlement {
            let has_blobs = self.keys.open(circuits).await?.payments_params()?.blobs;
            files::replace(path, tutti_solidity::settlement(has_blobs).as_bytes())?;
            eprintln!("Wrote {}.", path.display());
        }
        files::replace(&self.out, source.as_bytes())?;
        eprintln!("Wrote {}. Compile it with `solc --via-ir --optimize`.", self.out.display());
        Ok(())
    }
}

/// The kind of key that the manifest in the same folder says this is, if there is one and it has this key.
async fn kind_beside(file: &Path, key: &[u8]) -> Option<KeyKind> {
    let folder = std::path::absolute(file).ok()?.parent()?.to_owned();
    let manifest = KeyStore::open(folder.to_str()?).ok()?.manifest().await.ok()?;
    (manifest.verifying_key == key).then(|| manifest.kind())
}
