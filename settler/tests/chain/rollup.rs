//! A rollup with blobs whose queue has one of everything, and the settlers that follow a queue.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolValue;
use serde_json::Value;
use tokio::process::Command;

use crate::anvil::{Anvil, OPERATOR_KEY, compile};
use crate::bridge;
use crate::cluster::Cluster;
use crate::gateway::SECRET;
use crate::stand_in::TAKES_ANYTHING;
use crate::support::*;

const SHAPE: &str = "--curve bls12-381 --blobs --payments 3 --accounts-max 1000";

/// Batch 1 is of the large size, 2 has failed, 3 is of the small size, and 4 is empty. Batch 6 rewinds behind 5, and has
/// new keys.
pub const TO_SETTLE: [u64; 4] = [1, 3, 4, 6];
/// One for each of those, and one to change the verifier.
pub const TRANSACTIONS: u64 = 5;
pub const WITH_KEY: &str = "--key-file operator.key --blobs generator.state.blobs";

pub struct Rollup {
    pub cluster: Cluster,
    /// The public inputs of the first batch, and of the last.
    pub first: Vec<U256>,
    last: Vec<U256>,
    sizes: [Bytes; 2],
    router: Bytes,
    next_verifier: Bytes,
    pub settlement: Bytes,
    pub first_settlement: Bytes,
    pub with_bridge: Bytes,
    pub stand_in: Bytes,
}

impl Rollup {
    pub async fn start() -> Rollup {
        let cluster = Cluster::start(&format!("{SHAPE} --sizes 2 --rows-log2 14")).await;
        write_secrets(&cluster);
        cluster.run("export-verifier --force --out Sizes.sol --settlement Settlement.sol").await;
        cluster.run(&format!("setup --keys keys/v2 --insecure-test-keys {SHAPE} --sizes 1 --rows-log2 15")).await;
        cluster.run("export-verifier --keys keys/v2 --force --out Next.sol").await;
        fs::write(cluster.dir().join("StandIn.sol"), TAKES_ANYTHING).unwrap();
        let code = async |file: &str, name| compile(&cluster.dir().join(file), name).await;
        let ((first, last), small, large, router, next_verifier, settlement, first_settlement, with_bridge, stand_in) = tokio::join!(
            fill_queue(&cluster),
            code("Sizes.sol", "TuttiVerifier0"),
            code("Sizes.sol", "TuttiVerifier1"),
            code("Sizes.sol", "TuttiRouter"),
            code("Next.sol", "TuttiVerifier"),
            code("Settlement.sol", "BlobSettlement"),
            first_contract("BlobSettlement"),
            bridge::contract(cluster.dir()),
            code("StandIn.sol", "StandIn"),
        );
        Rollup {
            cluster,
            first,
            last,
            sizes: [small, large],
            router,
            next_verifier,
            settlement,
            first_settlement,
            with_bridge,
            stand_in,
        }
    }

    /// A new chain, on which every batch can be settled.
    pub async fn chain(&self) -> Anvil {
        let (chain, next_verifier) = self.chain_with(&self.settlement).await;
        chain.allow(next_verifier).await;
        chain
    }

    /// A new chain with this contract, and the new keys' verifier, which is not allowed yet.
    pub async fn chain_with(&self, settlement: &[u8]) -> (Anvil, Address) {
        let mut chain = Anvil::start().await;
        let sizes = vec![chain.deploy(&self.sizes[0], &[]).await, chain.deploy(&self.sizes[1], &[]).await];
        let router = chain.deploy(&self.router, &sizes.abi_encode()).await;
        chain.deploy_settlement(settlement, router, &self.first).await;
        let next_verifier = chain.deploy(&self.next_verifier, &[]).await;
        (chain, next_verifier)
    }

    /// Each batch was settled once, nothing else was paid for, and a stranger rebuilds the last state from the chain's blobs.
    /// There is one withdrawal, since an earlier settler may have sent batch 5.
    pub async fn check(&self, chain: &Anvil) {
        self.check_with_withdrawals(chain, 1).await;
    }

    pub async fn check_with_withdrawals(&self, chain: &Anvil, withdrawals: u64) {
        chain.mine().await;
        assert_eq!(chain.settled().await, TO_SETTLE);
        assert_eq!(chain.paid_for().await, TRANSACTIONS + withdrawals);

        let stranger = tempfile::tempdir().unwrap();
        fs::copy(self.cluster.dir().join("genesis"), stranger.path().join("state")).unwrap();
        let mut fetch = Command::new("node");
        fetch.arg(repository().join("examples/sequencer/chain/chain.js")).env("RPC_URL", &chain.url);
        let files = succeeds(fetch.args(["fetch", &chain.settlement.to_string(), "."]).current_dir(&stranger)).await;
        let rebuild = format!("payments rebuild --state state --ends-at {},{} {files}", self.last[2], self.last[3]);
        let rebuilt: Value = serde_json::from_str(&succeeds(&mut tutti(stranger.path(), &rebuild)).await).unwrap();
        let word = |name: &str| rebuilt[name].as_str().unwrap().parse::<U256>().unwrap();
        assert_eq!([word("root"), word("payments_hash")], self.last[2..4]);
    }
}

async fn fill_queue(cluster: &Cluster) -> (Vec<U256>, Vec<U256>) {
    let pack = async |payments: u32, keys: &str| {
        cluster.run(&format!("generate --keys {keys} --seed 1 --fill {payments} --out batch")).await
    };
    // An empty batch leaves the made-up genesis as it is.
    pack(0, "keys").await;
    fs::copy(cluster.dir().join("generator.state"), cluster.dir().join("genesis")).unwrap();
    pack(3, "keys").await;
    let first = cluster.prove("--id 1").await;
    cluster.run("submit batch --id 2").await;
    for (id, payments) in [(3, 1), (4, 0), (5, 2)] {
        pack(payments, "keys").await;
        cluster.prove(&format!("--id {id}")).await;
    }
    for args in ["keys add v2", "keys switch v2", "payments rewind --state generator.state --back 1"] {
        cluster.run(args).await;
    }
    pack(1, "keys/v2").await;
    (first, cluster.prove("--id 6 --rewind").await)
}

pub async fn first_contract(name: &str) -> Bytes {
    compile(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/chain/FirstSettlement.sol"), name).await
}

pub fn write_secrets(cluster: &Cluster) {
    for (name, text, mode) in [
        ("operator.key", format!("0x{OPERATOR_KEY}\n"), 0o600),
        ("public.key", OPERATOR_KEY.into(), 0o644),
        ("malformed.key", format!("{OPERATOR_KEY}!"), 0o600),
        ("stranger.key", "11".repeat(32), 0o600),
        ("signer.token", format!("{SECRET}\n"), 0o600),
    ] {
        fs::write(cluster.dir().join(name), text).unwrap();
        fs::set_permissions(cluster.dir().join(name), fs::Permissions::from_mode(mode)).unwrap();
    }
}

/// Starts a settler in the cluster's folder, which reaches the chain at `rpc`.
pub fn settler(cluster: &Cluster, chain: &Anvil, rpc: &str, flags: &str) -> Running {
    settler_of(&cluster.url, cluster.dir(), chain, rpc, flags)
}

pub fn settler_of(queue_url: &str, dir: &Path, chain: &Anvil, rpc: &str, flags: &str) -> Running {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tutti-settler"));
    command.args(["--url", queue_url, "--contract", &chain.settlement.to_string()]).env("TUTTI_RPC", rpc);
    if !flags.contains("--token-file") {
        command.args(["--token-file", "credentials/token"]);
    }
    command.args("--metrics 127.0.0.1:0 --poll-ms 50".split(' '));
    Running::start(command.args(flags.split_whitespace()).current_dir(dir))
}

/// Waits until one answer of the settler's has all these figures.
pub async fn reports(settler: &Running, figures: &[(&str, u64)]) {
    let (url, http) = (settler.says("serving ").await, http());
    eventually(&format!("the settler reports {figures:?}"), async || {
        let page = http.get(&url).send().await.unwrap().text().await.unwrap();
        figures
            .iter()
            .all(|(name, value)| page.contains(&format!("tutti_settler_{name}{{queue=\"default\"}} {value}\n")))
    })
    .await;
}
