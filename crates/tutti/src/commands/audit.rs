//! `tutti audit`: whether a verifying key is a circuit's, under a ceremony's secrets.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use tutti_ceremony::{Chain, Curve, Hash, HashedCircuit, audit};
use tutti_circuit::Recipe;
use tutti_keys::{KeySet, KeyStore};
use tutti_prover::{Bls12_381, Bn254};

use super::ceremony::show;
use crate::receipt::{read_key, to_hex};
use crate::{Circuits, CurveName, Request, files, keys, progress};

const RPC_TIME_MAX: Duration = Duration::from_secs(30);
const RPC_ANSWER_BYTES_MAX: usize = 1 << 16;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    keys: keys::Location,
    /// A fingerprint that you got from a contributor whom you trust. Give as many as you like
    #[arg(long, value_name = "FINGERPRINT", value_delimiter = ',')]
    trust: Vec<Hash>,
    /// The key that a verifier uses: as 0x and hex, or an exported .sol file [default: the store's verifying-key.hex]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// A deployed verifier, which must hold this key
    #[arg(long, value_name = "ADDRESS", requires = "rpc")]
    contract: Option<String>,
    /// A JSON-RPC endpoint of that contract's chain
    #[arg(long, value_name = "URL", requires = "contract")]
    rpc: Option<String>,
    #[command(flatten)]
    circuit: Request,
}

impl Options {
    pub async fn run(self, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let store = KeyStore::open(&self.keys.store().await?)?;
        let set = KeySet::open(store.clone()).await.context("give --dir, a cluster's folder, or --keys")?;
        let Some(origin) = &set.manifest.ceremony else {
            bail!("no ceremony made these keys, so there is nothing to audit them by. {}", set.manifest.kind());
        };
        let key = match &self.key {
            Some(path) if path.extension().is_some_and(|extension| extension == "sol") => {
                let key = tutti_solidity::key_of(&String::from_utf8_lossy(&files::read(path)?));
                key.with_context(|| {
                    format!("{} is not what `tutti export-verifier` writes for any key", path.display())
                })?
            }
            Some(path) => read_key(path)?,
            None => store.verifying_key().await?,
        };
        ensure!(key == set.manifest.verifying_key, "the audit failed: this key is not the one in the store's manifest");
        if let Some((contract, rpc)) = self.contract.as_ref().zip(self.rpc.as_ref()) {
            let digest =
                key_digest(contract, rpc).await.with_context(|| format!("cannot ask {contract} for its key"))?;
            let is_ours = digest.eq_ignore_ascii_case(&to_hex(&tutti_verifier::key_digest(&key)));
            ensure!(is_ours, "the audit failed: the contract at {contract} holds another key, or is no verifier");
        }

        // Such gates can only be compared with their source. The hash of it that the store names proves nothing.
        let has_store_gates = self.circuit == Request::default() && !circuits.is_built_in(&set.recipe.kind);
        ensure!(
            !has_store_gates || self.trust.is_empty(),
            "this circuit's gates come from the key store, so no contributor can vouch for them; \
             give --circuit, with a file that you compiled yourself"
        );

        let chain = store.object(origin.chain).await?;
        let subject = Subject { set: &set, chain: &chain, certificate: &origin.certificate, trusted: &self.trust };
        let recipe = self.recipe(&set, circuits)?;
        match set.manifest.curve {
            CurveName::Bn254 => subject.audit::<Bn254>(&recipe, circuits),
            CurveName::Bls12_381 => subject.audit::<Bls12_381>(&recipe, circuits),
        }?;
        // Two capacities can round up to the same gates, and a cluster on these keys would follow the store's.
        ensure!(
            recipe.kind == set.recipe.kind && recipe.params == set.recipe.params,
            "the audit failed: the key has this circuit's gates, but was made for `{}` with {}; check the flags",
            set.recipe.kind.escape_debug(),
            set.recipe.params
        );

        println!("The audit has passed: the key {} is this circuit's.", to_hex(&tutti_verifier::key_digest(&key)));
        if let Some(contract) = &self.contract {
            println!("The contract at {contract} says that it holds this key. Its code was not examined.");
        }
        if has_store_gates {
            println!(
                "That circuit's gates are the key store's own word. They were not compared with the source that it \
                 names, and may allow false statements. To compare them, give --circuit."
            );
        } else if self.circuit == Request::default() {
            println!("That circuit is the one that the key store names. To audit for yours, give its flags.");
        }
        if self.trust.is_empty() {
            println!(
                "Anyone can write any name. Get a fingerprint from a contributor whom you trust, and give --trust."
            );
        } else {
            println!("Nobody can forge a proof, if a contributor whom you trust drew random secrets and erased them.");
        }
        Ok(())
    }

    /// The circuit that the flags ask for. The curve and the slices' size are the key's unless they are given.
    fn recipe(&self, set: &KeySet, circuits: &Arc<dyn Circuits>) -> Result<Recipe> {
        if self.circuit == Request::default() {
            return Ok(set.recipe.clone());
        }
        #[cfg(feature = "circom")]
        let shown = show_sources(&self.circuit)?;
        let curve = set.manifest.curve;
        ensure!(self.circuit.curve.is_none_or(|asked| asked == curve), "the audit failed: the key is on {curve}");
        let chain_id = set.recipe.params["chain_id"].as_u64().filter(|_| set.recipe.kind == tutti_payments::KIND);
        if let Some(chain_id) = chain_id.filter(|&id| id != tutti_payments::CHAIN_ID_DEFAULT) {
            ensure!(
                self.circuit.chain_id.is_some(),
                "the audit failed: the key store names the chain id {chain_id}; give the one that you expect as --chain-id"
            );
        }
        let shape = set.manifest.shape;
        let of_key = Request {
            curve: Some(curve),
            slices: Some(shape.slices),
            rows_log2: Some(shape.rows_log2),
            ..Request::default()
        };
        let request = self.circuit.clone().or(of_key);
        // The same flags describe payments' keys with a cut tree, and older keys with none.
        if set.recipe.kind == tutti_payments::KIND && circuits.is_for(&set.recipe, &request)? {
            return Ok(set.recipe.clone());
        }
        let recipe = circuits.recipe(&request)?;
        #[cfg(feature = "circom")]
        if let Some(shown) = shown.filter(|_| recipe.kind == tutti_circom::KIND) {
            let is_as_shown = tutti_circom::Params::of(&recipe)?.source == shown;
            ensure!(is_as_shown, "the circuit's files have changed since they were hashed; run the audit again");
        }
        Ok(recipe)
    }
}

/// Prints the files that a circom circuit's gates are built from, as `sha256sum` would. It gives the digest by which a
/// recipe names those same bytes as its source.
#[cfg(feature = "circom")]
fn show_sources(circuit: &Request) -> Result<Option<String>> {
    use sha2::{Digest, Sha256};
    let Some(path) = circuit.circom_path() else { return Ok(None) };
    ensure!(path.is_file(), "{} is no file; an audit needs the whole name of the .r1cs", path.display());
    let mut sums = std::collections::BTreeMap::<PathBuf, Sha256>::new();
    let add = |source: &std::path::Path, bytes: &[u8]| sums.entry(source.into()).or_default().update(bytes);
    // The wasm says which wires are a step's state.
    let digest = tutti_circom::Files::find(path).digest_showing(circuit.steps.is_some(), add)?;
    println!("The circuit is read from these files, each after its SHA-256:");
    for (source, sum) in sums {
        let path = source.canonicalize().with_context(|| format!("cannot read {}", source.display()))?;
        println!("{}  {}", hex::encode(sum.finalize()), path.display());
    }
    Ok(Some(digest))
}

struct Subject<'a> {
    set: &'a KeySet,
    chain: &'a [u8],
    certificate: &'a [u8],
    trusted: &'a [Hash],
}

impl Subject<'_> {
    fn audit<C: Curve>(&self, recipe: &Recipe, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let chain = Chain::<C>::from_bytes(self.chain).context("the audit failed: the chain is not valid")?;
        show(&chain);
        println!("The circuit is `{}` with {}.", recipe.kind.escape_debug(), recipe.params);
        let _spinner = progress::spinner("Building the circuit");
        let circuit = C::circuit(&**circuits, recipe)?;
        let key = &self.set.manifest.verifying_key;
        Ok(audit(&chain, self.trusted, &HashedCircuit::new(&*circuit)?, key, self.certificate)?)
    }
}

/// What the contract's `keyDigest()` returns, as 0x and hex.
async fn key_digest(contract: &str, rpc: &str) -> Result<String> {
    let call = json!({ "to": contract, "data": to_hex(&tutti_solidity::key_digest_call()) });
    let request = json!({ "jsonrpc": "2.0", "id": 1, "method": "eth_call", "params": [call, "latest"] });
    tutti_keys::install_tls();
    let request = reqwest::Client::new().post(rpc).header("content-type", "application/json").body(request.to_string());
    let mut answer = request.timeout(RPC_TIME_MAX).send().await?.error_for_status()?;
    let mut body = Vec::new();
    while let Some(chunk) = answer.chunk().await? {
        body.extend(chunk);
        ensure!(body.len() <= RPC_ANSWER_BYTES_MAX, "the answer is too long; check --rpc");
    }
    let answer: Value = serde_json::from_slice(&body).context("the answer is no JSON; check --rpc")?;
    answer["result"].as_str().map(str::to_owned).with_context(|| format!("the call failed: {}", answer["error"]))
}
