//! `tutti audit --contract`: which keys a deployed contract says that it holds.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::receipt::{from_hex, to_hex};

const RPC_TIME_MAX: Duration = Duration::from_secs(30);
const RPC_ANSWER_BYTES_MAX: usize = 1 << 16;

/// Returns if the contract is the verifier of the only key, or a router whose verifiers hold just these keys.
pub(super) async fn check(contract: &str, rpc: &str, keys: &[Vec<u8>]) -> Result<()> {
    let verifiers = if keys.len() == 1 { vec![contract.to_owned()] } else { verifiers_of(contract, rpc).await? };
    ensure!(
        verifiers.len() == keys.len(),
        "the audit failed: the router at {contract} has {} verifiers, and the keys have {} sizes",
        verifiers.len(),
        keys.len()
    );
    for (verifier, key) in verifiers.iter().zip(keys) {
        let digest = call(verifier, &tutti_solidity::key_digest_call(), rpc).await;
        ensure!(
            digest.with_context(|| format!("cannot ask {verifier} for its key"))? == tutti_verifier::key_digest(key),
            "the audit failed: the contract at {verifier} holds another key, or is no verifier"
        );
    }
    Ok(())
}

async fn verifiers_of(router: &str, rpc: &str) -> Result<Vec<String>> {
    let no_router = || format!("cannot ask {router} for its verifiers; with several sizes, give the router's address");
    let answer = call(router, &tutti_solidity::verifiers_call(), rpc).await.with_context(no_router)?;
    Ok(tutti_solidity::addresses_in(&answer).with_context(no_router)?.iter().map(|address| to_hex(address)).collect())
}

/// What the contract returns for this call data.
async fn call(contract: &str, data: &[u8], rpc: &str) -> Result<Vec<u8>> {
    let call = json!({ "to": contract, "data": to_hex(data) });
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
    let result = answer["result"].as_str().with_context(|| format!("the call failed: {}", answer["error"]))?;
    from_hex(&result.to_ascii_lowercase())
}
