//! Signs as the operator, with a key from a file or through a remote signer.
//!
//! No error quotes a file's contents, or even its name, which a slip can make the key itself.

use std::cell::RefCell;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use alloy_consensus::{SignableTransaction, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, Bytes};
use alloy_rpc_client::RpcClient;
use alloy_rpc_types_eth::TransactionRequest;
use alloy_signer::SignerSync;
use alloy_signer_local::PrivateKeySigner;
use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::options::Options;
use crate::rpc;

pub enum Signer {
    Key(PrivateKeySigner),
    /// A regular file is read again for each request, so that its token can be replaced. A pipe can be read only once.
    Remote {
        url: String,
        token_file: Option<PathBuf>,
        client: RefCell<RpcClient>,
    },
}

/// The two forms in which signers answer `eth_signTransaction`.
#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Signed {
    Bare(Bytes),
    Described { raw: Bytes },
}

impl Signer {
    pub fn new(options: &Options, operator: Address) -> Result<Signer> {
        if let Some(url) = &options.signer_url {
            let client = connect(url, options.signer_token_file.as_deref())?.into();
            return Ok(Signer::Remote { url: url.clone(), token_file: options.signer_token_file.clone(), client });
        }
        let path = options.key_file.as_ref().expect("clap demands one of the two");
        let key = read_key(path).context("cannot use --key-file")?;
        ensure!(
            key.address() == operator,
            "--key-file is for {}, but the contract's operator is {operator}",
            key.address()
        );
        Ok(Signer::Key(key))
    }

    /// The request must have every field. A signature covers the blobs' hashes, so the blobs are not needed.
    pub async fn sign(&self, request: TransactionRequest) -> Result<TxEnvelope> {
        let transaction = request.clone().build_consensus_tx().expect("the request has every field");
        let hash = transaction.signature_hash();
        let signature = match self {
            Signer::Key(key) => key.sign_hash_sync(&hash)?,
            Signer::Remote { url, token_file, client } => {
                if token_file.as_ref().is_some_and(|path| matches!(tutti_files::is_file(path), Ok(true))) {
                    client.replace(connect(url, token_file.as_deref())?);
                }
                let signer = client.borrow().clone();
                let answer = signer.request("eth_signTransaction", [&request]).await.map_err(rpc::without_url);
                let (Signed::Bare(raw) | Signed::Described { raw }) =
                    answer.context("the remote signer did not sign")?;
                *TxEnvelope::decode_2718_exact(&raw)
                    .context("the remote signer's answer is no transaction")?
                    .signature()
            }
        };
        ensure!(
            signature.recover_address_from_prehash(&hash).ok() == request.from,
            "the signer signed another transaction than it was given, or with another key than the operator's"
        );
        Ok(transaction.into_envelope(signature))
    }
}

fn connect(url: &str, token_file: Option<&Path>) -> Result<RpcClient> {
    let token = token_file.map(tutti_files::text::read).transpose().context("cannot read --signer-token-file")?;
    rpc::connect(url, token.as_deref()).context("cannot use --signer-url")
}

fn read_key(path: &Path) -> Result<PrivateKeySigner> {
    // The group may read it, since that is how systemd and Kubernetes hand a secret to a service.
    ensure!(
        fs::metadata(path)?.permissions().mode() & 0o007 == 0,
        "every user has access to it; run `chmod 600` on it"
    );
    tutti_files::text::read(path)?
        .trim()
        .parse()
        .ok()
        .context("it must hold a private key as 64 hex digits, and nothing else")
}
