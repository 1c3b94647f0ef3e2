//! `tutti audit --contract`: whether a deployed contract accepts proofs under just these keys.
//!
//! A contract can answer whatever it likes, so its code is compared with the auditor's own. A router's constructor can
//! leave another key in storage, and no trace of that in the code. So the root of its storage is compared too.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::files;
use crate::receipt::{from_hex, to_hex};

const RPC_TIME_MAX: Duration = Duration::from_secs(30);
const RPC_ANSWER_BYTES_MAX: usize = 1 << 20;

/// Returns if the contract is the verifier of the only key, or a router whose verifiers hold just these keys.
/// `compiled` has each contract's creation code, in `NAME.bin`.
pub(super) async fn check(contract: &str, rpc: &str, compiled: &Path, keys: &[Vec<u8>]) -> Result<()> {
    let node = Node { rpc, compiled };
    if let [key] = keys {
        return node.check_verifier(contract, "TuttiVerifier", key).await;
    }
    let no_router =
        || format!("cannot ask {contract} for its verifiers; with several sizes, give the router's address");
    let list = node.call(contract, &tutti_solidity::verifiers_call()).await.with_context(no_router)?;
    let verifiers = tutti_solidity::addresses_in(&list).with_context(no_router)?;
    ensure!(
        verifiers.len() == keys.len(),
        "the audit failed: the router at {contract} has {} verifiers, and the keys have {} sizes",
        verifiers.len(),
        keys.len()
    );
    for (size, (verifier, key)) in verifiers.iter().zip(keys).enumerate() {
        node.check_verifier(&to_hex(verifier), &format!("TuttiVerifier{size}"), key).await?;
    }
    node.check_code(contract, "TuttiRouter", &list).await?;
    let account = node.ask("eth_getProof", json!([contract, [], "latest"])).await;
    let root = account.and_then(|account| bytes_in(&account["storageHash"]));
    ensure!(
        root.context("the audit failed: cannot see the router's storage; give an --rpc that has eth_getProof")?
            == tutti_solidity::router_storage_root(keys, &verifiers),
        "the audit failed: the storage of the router at {contract} is not just its list, so it may hold another key"
    );
    Ok(())
}

struct Node<'a> {
    rpc: &'a str,
    compiled: &'a Path,
}

impl Node<'_> {
    async fn check_verifier(&self, verifier: &str, name: &str, key: &[u8]) -> Result<()> {
        let digest = self.call(verifier, &tutti_solidity::key_digest_call()).await;
        ensure!(
            digest.with_context(|| format!("cannot ask {verifier} for its key"))? == tutti_verifier::key_digest(key),
            "the audit failed: the contract at {verifier} holds another key, or is no verifier"
        );
        self.check_code(verifier, name, &[]).await
    }

    /// A call with no address runs a constructor, and returns the code that it would deploy, with its immutables.
    async fn check_code(&self, contract: &str, name: &str, arguments: &[u8]) -> Result<()> {
        let path = self.compiled.join(format!("{name}.bin"));
        let text = files::read(&path).context("check --compiled")?;
        let creation = hex::decode(String::from_utf8_lossy(&text).trim().trim_start_matches("0x"));
        let creation = creation.with_context(|| format!("{} is not a contract's code in hex", path.display()))?;
        let trial = json!([{ "data": to_hex(&[&creation, arguments].concat()) }, "latest"]);
        let expected = self.ask("eth_call", trial).await.with_context(|| format!("cannot run {}", path.display()))?;
        let deployed = self.ask("eth_getCode", json!([contract, "latest"])).await?;
        ensure!(
            tutti_solidity::is_same_code(&bytes_in(&expected)?, &bytes_in(&deployed)?),
            "the audit failed: the code at {contract} is not that of {}. Compile with the deployer's release of solc, \
             and the same settings",
            path.display()
        );
        Ok(())
    }

    /// What the contract returns for this call data.
    async fn call(&self, contract: &str, data: &[u8]) -> Result<Vec<u8>> {
        bytes_in(&self.ask("eth_call", json!([{ "to": contract, "data": to_hex(data) }, "latest"])).await?)
    }

    async fn ask(&self, method: &str, params: Value) -> Result<Value> {
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params }).to_string();
        tutti_keys::install_tls();
        let request = reqwest::Client::new().post(self.rpc).header("content-type", "application/json").body(request);
        // A hosted node's URL holds its key.
        let answer = request.timeout(RPC_TIME_MAX).send().await.and_then(reqwest::Response::error_for_status);
        let mut answer = answer.map_err(reqwest::Error::without_url).context("check --rpc")?;
        let mut body = Vec::new();
        while let Some(chunk) = answer.chunk().await.map_err(reqwest::Error::without_url)? {
            body.extend(chunk);
            ensure!(body.len() <= RPC_ANSWER_BYTES_MAX, "the answer is too long; check --rpc");
        }
        let answer: Value = serde_json::from_slice(&body).context("the answer is no JSON; check --rpc")?;
        ensure!(!answer["result"].is_null(), "{method} failed: {}", answer["error"]);
        Ok(answer["result"].clone())
    }
}

fn bytes_in(result: &Value) -> Result<Vec<u8>> {
    from_hex(&result.as_str().context("the answer is not hex; check --rpc")?.to_ascii_lowercase())
}
