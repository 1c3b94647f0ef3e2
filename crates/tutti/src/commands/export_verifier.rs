//! `tutti export-verifier`: a key's verifier in Solidity, or each size's with their router.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use tutti_files::Output;
use tutti_keys::{KeyKind, KeySet, KeyStore, VERIFYING_KEYS_FILE, is_test_key};
use tutti_payments::{RollupRules, Rules};
use tutti_verifier::{Bn254, Curve};

use crate::outputs::Kind;
use crate::receipt::read_keys;
use crate::{Circuits, CurveName, files, keys, outputs, real_keys};

const UNKNOWN_KIND: &str = "Keys of unknown origin: not test keys, but only `tutti audit` can tie them to a ceremony";

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    keys: keys::Location,
    /// A file of verifying keys, one to a line as 0x and hex, instead of a key store
    #[arg(long, value_name = "KEY_FILE")]
    key: Option<PathBuf>,
    /// Where to write the contract. docs/building/on-chain.md says how to use it
    #[arg(long, value_name = "FILE", default_value = "TuttiVerifier.sol")]
    out: PathBuf,
    /// Also write the contract that settles batches with that verifier: Rollup for the circuit `rollup`, and for `payments`
    /// Settlement, or BlobSettlement if the keys have blobs
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    settlement: Option<PathBuf>,
    /// The curve that the keys are on. A contract on bn254, which is treated as insecure, is written only if this names it
    #[arg(long, value_name = "bn254|bls12-381")]
    curve: Option<CurveName>,
    /// Export an insecure test key all the same. Anyone can forge proofs that its contract accepts
    // Lets contracts be tried with quick test keys. Off, since anyone can forge proofs for them. Turn it on only for
    // a test chain. There is no gain to measure. No journal entry covers the switch; the contract's is
    // journal/verifier.md.
    #[arg(long)]
    force: bool,
}

impl Options {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let mut written = vec![(Output::new(&self.out), Kind::Verifier)];
        written.extend(self.settlement.iter().map(|path| (Output::new(path), Kind::Settlement)));
        outputs::check(&written, self.key.as_slice())?;
        let (keys, kind) = match &self.key {
            Some(file) => {
                let keys = read_keys(file)?;
                let beside = set_beside(file, &keys).await;
                beside.iter().try_for_each(|set| circuits.vet(set.manifest.curve, &set.recipe))?;
                let beside = beside.map(|set| set.manifest);
                if beside.as_ref().is_some_and(|manifest| manifest.sizes().count() > keys.len()) {
                    eprintln!(
                        "warning: this contract refuses the batches of the other sizes; give {VERIFYING_KEYS_FILE} for all."
                    );
                }
                (keys, beside.map(|manifest| manifest.kind()))
            }
            None => {
                let keys = self.keys.open(circuits).await?;
                keys.vet()?;
                (keys.verifying_keys(), Some(keys.kind()))
            }
        };
        let kind = if keys.iter().any(|key| is_test_key(key)) { Some(KeyKind::Test) } else { kind };
        let kind_text = kind.map_or(UNKNOWN_KIND.to_owned(), |kind| kind.to_string());
        ensure!(
            kind != Some(KeyKind::Test) || self.force,
            "{kind_text}. Make real keys with `tutti setup`, or give --force for a test chain"
        );
        let source = format!("// {kind_text}.\n{}", tutti_solidity::verifiers(&keys)?);
        let curve = if keys[0].len() == Bn254::KEY_BYTES { CurveName::Bn254 } else { CurveName::Bls12_381 };
        ensure!(self.curve.is_none_or(|named| named == curve), "the keys are on {curve}; check --curve");
        if kind != Some(KeyKind::Test) && curve == CurveName::Bn254 {
            let caution = real_keys::caution(curve);
            ensure!(
                self.curve.is_some(),
                "the keys are on BN254. {caution} To get their contract all the same, give --curve bn254"
            );
            eprintln!("{caution}");
        }
        eprintln!("{kind_text}.");
        if let Some(path) = &self.settlement {
            let keys = self.keys.open(circuits).await?;
            let contract = if keys.recipe().kind == RollupRules::KIND {
                tutti_solidity::rollup()
            } else {
                tutti_solidity::settlement(keys.payments_params()?.blobs)
            };
            files::replace(path, contract.as_bytes())?;
            eprintln!("Wrote {}.", path.display());
        }
        files::replace(&self.out, source.as_bytes())?;
        eprintln!("Wrote {}. Compile it with `solc --via-ir --optimize`.", self.out.display());
        if let last @ 1.. = keys.len() - 1 {
            eprintln!("Deploy TuttiVerifier0 to TuttiVerifier{last}, and then TuttiRouter with their addresses.");
        }
        Ok(())
    }
}

/// The set in the same folder, if there is one and it has all of these keys.
async fn set_beside(file: &Path, keys: &[Vec<u8>]) -> Option<KeySet> {
    let folder = std::path::absolute(file).ok()?.parent()?.to_owned();
    let set = KeySet::open(KeyStore::open(folder.to_str()?).ok()?).await.ok()?;
    let known = set.manifest.verifying_keys();
    keys.iter().all(|key| known.contains(key)).then_some(set)
}
