//! JSON-RPC over HTTP, to a node or a signer. A URL may hold a secret, so no error from here quotes one.

use std::time::Duration;

use alloy_rpc_client::RpcClient;
use alloy_transport::{RpcError, TransportError, TransportErrorKind};
use anyhow::{Context, Error, Result, anyhow};
use reqwest::header::{AUTHORIZATION, HeaderMap};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(60);

pub fn connect(url: &str, token: Option<&str>) -> Result<RpcClient> {
    let mut headers = HeaderMap::new();
    if let Some(token) = token {
        headers.insert(AUTHORIZATION, format!("Bearer {}", token.trim()).parse().context("the token is malformed")?);
    }
    let http = reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .default_headers(headers)
        .timeout(ANSWER_TIME_MAX);
    Ok(RpcClient::new_http_with_client(http.build()?, url.parse().context("the URL is malformed")?))
}

pub fn node_error(error: TransportError) -> Error {
    without_url(error).context("a request to the Ethereum node failed")
}

/// Leaves out a body that is no JSON-RPC too, since a web server's error page may repeat the path.
pub fn without_url(error: TransportError) -> Error {
    match error {
        RpcError::Transport(TransportErrorKind::HttpError(error)) => anyhow!("HTTP status {}", error.status),
        RpcError::Transport(TransportErrorKind::Custom(error)) => match error.downcast::<reqwest::Error>() {
            Ok(error) => error.without_url().into(),
            Err(error) => Error::from_boxed(error),
        },
        RpcError::DeserError { .. } => anyhow!("the answer is not the JSON-RPC that was expected, so check the URL"),
        error => error.into(),
    }
}
