//! `tutti audit`: whether a verifying key is a circuit's, under a ceremony's secrets.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tutti_ceremony::{Chain, Curve, Hash, audit_sizes};
use tutti_circuit::Recipe;
use tutti_keys::{CeremonyOrigin, KeySet, KeyStore, VERIFYING_KEYS_FILE};
use tutti_prover::{Bls12_381, Bn254};

use super::audit_contract;
use super::ceremony::show;
use crate::receipt::{read_keys, to_hex};
use crate::words::counted;
use crate::{Circuits, CurveName, Request, files, keys, progress};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    keys: keys::Location,
    /// A fingerprint that you got from a contributor whom you trust. Give one or more
    #[arg(long, value_name = "FINGERPRINT", value_delimiter = ',')]
    trust: Vec<Hash>,
    /// The keys that a verifier uses: one to a line as 0x and hex, or an exported .sol file [default: the store's copies]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// A deployed verifier, or with several sizes their router, which must hold just these keys
    #[arg(long, value_name = "ADDRESS", requires = "rpc")]
    contract: Option<String>,
    /// A JSON-RPC endpoint of that contract's chain
    #[arg(long, value_name = "URL", requires = "contract")]
    rpc: Option<String>,
    /// The code that the contract must have: the folder that `solc --bin -o DIR` wrote for your own export of these keys
    #[arg(long, value_name = "DIR", requires = "contract")]
    compiled: Option<PathBuf>,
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
        let keys = set.manifest.verifying_keys();
        self.check_copies(&store, &keys).await?;
        let chain = store.object(origin.chain).await?;
        let subject = Subject { set: &set, chain: &chain, origin, trusted: &self.trust };
        let recipe = self.recipe(&set, circuits)?;
        match set.manifest.curve {
            CurveName::Bn254 => subject.audit::<Bn254>(&recipe, circuits),
            CurveName::Bls12_381 => subject.audit::<Bls12_381>(&recipe, circuits),
        }?;
        // Two capacities can round up to the same gates, and a cluster on these keys would follow the store's.
        ensure!(
            recipe.kind == set.recipe.kind && has_params(&set.recipe, &recipe),
            "the audit failed: the key has this circuit's gates, but was made for `{}` with {}; check the flags",
            set.recipe.kind.escape_debug(),
            set.recipe.params
        );
        check_files(&set.recipe, &recipe)?;
        ensure!(
            !self.trust.is_empty(),
            "the audit failed: nothing shows whose ceremony this is, since anyone can write any name; get a fingerprint \
             from a contributor whom you trust, and give --trust"
        );
        if let Some((contract, rpc)) = self.contract.as_ref().zip(self.rpc.as_ref()) {
            let compiled = self.compiled.as_ref().context(
                "the audit failed: a contract can claim any key, so its code must be compared; export these keys, \
                 compile that file with `solc --via-ir --optimize --bin -o DIR`, and give --compiled DIR",
            )?;
            audit_contract::check(contract, rpc, compiled, &keys).await?;
        }

        for key in &keys {
            println!("The audit has passed: the key {} is this circuit's.", to_hex(&tutti_verifier::key_digest(key)));
        }
        if let Some(contract) = &self.contract {
            println!("The contract at {contract} has the code that you compiled, and holds no other key.");
        }
        println!("Nobody can forge a proof, if a contributor whom you trust drew random secrets and erased them.");
        Ok(())
    }

    /// Returns if what verifiers are given has the manifest's `keys`, and no other.
    async fn check_copies(&self, store: &KeyStore, keys: &[Vec<u8>]) -> Result<()> {
        let not_the_one = "the audit failed: this key is not the one in the store's manifest";
        let list = match &self.key {
            Some(path) if path.extension().is_some_and(|extension| extension == "sol") => {
                let source = String::from_utf8_lossy(&files::read(path)?).replace("\r\n", "\n");
                tutti_solidity::keys_of(&source).with_context(|| {
                    format!("{} is not what `tutti export-verifier` writes for any key", path.display())
                })?
            }
            Some(path) => read_keys(path)?,
            None => {
                let largest = store.verifying_key().await?;
                ensure!(keys.last() == Some(&largest), not_the_one);
                match store.verifying_keys().await {
                    Err(tutti_keys::Error::Missing(_)) if keys.len() == 1 => vec![largest],
                    list => list?,
                }
            }
        };
        ensure!(list.len() > 1 || list.iter().all(|key| keys.contains(key)), not_the_one);
        ensure!(
            list == keys,
            "the audit failed: this list of {} is not the one in the store's manifest, which has {}; verifiers need \
             just the keys in {VERIFYING_KEYS_FILE}, in that order",
            counted(list.len() as u32, "key"),
            keys.len()
        );
        Ok(())
    }

    /// The circuit that the flags ask for. The curve, the shape and the count of sizes are the key's unless they are given.
    fn recipe(&self, set: &KeySet, circuits: &Arc<dyn Circuits>) -> Result<Recipe> {
        let kind = &set.recipe.kind;
        // Such gates can only be compared with their source. The hash of it that the store names proves nothing.
        ensure!(
            self.circuit != Request::default() || circuits.is_built_in(kind),
            "the audit failed: this circuit's gates come from the key store, so no contributor can vouch for them; \
             give --circuit, with a file that you compiled yourself"
        );
        if ["rollup", "random", "random-plain", "circom"].contains(&kind.as_str()) {
            ensure!(
                self.circuit.circuit.is_some(),
                "the audit failed: the key store names the circuit `{kind}`; if you expect that, give --circuit"
            );
            ensure!(self.circuit.chain_id.is_none(), "the audit failed: the circuit `{kind}` has no chain id");
        }
        #[cfg(feature = "circom")]
        let shown = show_sources(&self.circuit)?;
        let curve = set.manifest.curve;
        ensure!(self.circuit.curve.is_none_or(|asked| asked == curve), "the audit failed: the key is on {curve}");
        let chain_id = set.recipe.params["chain_id"].as_u64().filter(|_| set.recipe.kind == tutti_payments::KIND);
        if let Some(chain_id) = chain_id {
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
            sizes: Some(set.manifest.sizes().count() as u32).filter(|&count| count > 1),
            is_for_audit: true,
            keeps_wasm: true,
            ..Request::default()
        };
        let request = self.circuit.clone().or(of_key);
        // The same flags describe payments' keys with a cut tree, and older keys with none.
        if set.recipe.kind == tutti_payments::KIND
            && circuits.is_for(&set.recipe, &request).with_context(|| other_flags(set))?
        {
            return Ok(set.recipe.clone());
        }
        let recipe = circuits.recipe(&request).with_context(|| other_flags(set))?;
        #[cfg(feature = "circom")]
        if let Some(shown) = shown.filter(|_| recipe.kind == tutti_circom::KIND) {
            let is_as_shown = tutti_circom::Params::of(&recipe)?.source == shown;
            ensure!(is_as_shown, "the circuit's files have changed since they were hashed; run the audit again");
        }
        Ok(recipe)
    }
}

fn other_flags(set: &KeySet) -> String {
    format!(
        "the key store names `{}` with {}; give the flags that you expect its setup had, such as --circuit, --payments, \
         --accounts-max, --blobs, --steps and --sizes",
        set.recipe.kind.escape_debug(),
        set.recipe.params
    )
}

/// Whether `stored` has the parameters of `own`. Older keys do not say how a cluster runs circom's steps, and none does.
fn has_params(stored: &Recipe, own: &Recipe) -> bool {
    let mut params = own.params.clone();
    if let Some(params) =
        params.as_object_mut().filter(|_| own.kind == "circom" && stored.params.get("in_cluster").is_none())
    {
        params.remove("in_cluster");
    }
    params == stored.params
}

/// Returns if each file that nodes and packers take from the store is the one that the auditor's source gives. The key
/// vouches only for the gates, and a circom circuit's wasm decides which steps are refused, and what open outputs are.
fn check_files(stored: &Recipe, own: &Recipe) -> Result<()> {
    let excused = BTreeSet::<String>::new();
    #[cfg(feature = "circom")]
    let excused = if own.kind == tutti_circom::KIND { tutti_circom::excused_assets(stored, own)? } else { excused };
    let (stored, own) = (stored.assets.hashes(), own.assets.hashes());
    for name in stored.keys().chain(own.keys()).filter(|name| !excused.contains(*name)) {
        ensure!(stored.contains_key(name), "the audit failed: the key store's manifest leaves out the file `{name}`");
        ensure!(
            own.get(name) == stored.get(name),
            "the audit failed: the key store's file `{}` is not what your circuit gives. For a circom circuit, --circuit \
             needs the .wasm and the .sym of the same compilation beside it",
            name.escape_debug()
        );
    }
    Ok(())
}

/// Prints the files that a circom circuit's gates are built from, as `sha256sum` would. It gives the digest by which a
/// recipe names those same bytes as its source.
#[cfg(feature = "circom")]
fn show_sources(circuit: &Request) -> Result<Option<String>> {
    use sha2::{Digest, Sha256};
    let Some(path) = circuit.circom_path() else { return Ok(None) };
    ensure!(tutti_files::is_file(path)?, "{} is no file; an audit needs the whole name of the .r1cs", path.display());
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
    origin: &'a CeremonyOrigin,
    trusted: &'a [Hash],
}

impl Subject<'_> {
    fn audit<C: Curve>(&self, recipe: &Recipe, circuits: &Arc<dyn Circuits>) -> Result<()> {
        let chain = Chain::<C>::from_bytes(self.chain).context("the audit failed: the chain is not valid")?;
        show(&chain);
        let (claimed, found) = (self.origin.contributions, chain.contributions().len());
        ensure!(
            claimed as usize == found,
            "the audit failed: the manifest claims {claimed} contributions, and the chain has {found}"
        );
        println!("The circuit is `{}` with {}.", recipe.kind.escape_debug(), recipe.params);
        let _spinner = progress::spinner("Building the circuit");
        let circuit = C::circuit(&**circuits, recipe)?;
        let audited =
            audit_sizes(&chain, self.trusted, &*circuit, &self.set.manifest.verifying_keys(), &self.origin.certificate);
        if recipe.params == self.set.recipe.params {
            Ok(audited?)
        } else {
            audited.with_context(|| other_flags(self.set))
        }
    }
}
