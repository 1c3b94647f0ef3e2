//! JSON-RPC over HTTP, to a node or a signer. A URL may hold a secret, so no error from here quotes one.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use alloy_rpc_client::RpcClient;
use alloy_transport::{RpcError, TransportError, TransportErrorKind};
use anyhow::{Context, Error, Result, anyhow};
use reqwest::Url;
use reqwest::header::{AUTHORIZATION, HeaderMap};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(60);
/// A shorter part of a URL, such as `v2`, is no key.
const SECRET_BYTES_MIN: usize = 6;

/// The tokens, and each part of the URLs that may be a key. A server's own words may repeat one.
static SECRETS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

pub fn connect(url: &str, token: Option<&str>) -> Result<RpcClient> {
    let url: Url = url.parse().context("the URL is malformed")?;
    let parts = [Some(url.username()), url.password(), url.host_str(), Some(url.path()), url.query()];
    let parts = parts.into_iter().flatten().flat_map(|part| part.split(['/', '&', '='])).chain(token.map(str::trim));
    let secrets = parts.filter(|part| part.len() >= SECRET_BYTES_MIN).map(String::from);
    SECRETS.lock().expect("no holder panics").extend(secrets);
    let mut headers = HeaderMap::new();
    if let Some(token) = token {
        headers.insert(AUTHORIZATION, format!("Bearer {}", token.trim()).parse().context("the token is malformed")?);
    }
    let builder = || {
        reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .default_headers(headers.clone())
            .timeout(ANSWER_TIME_MAX)
    };
    // A machine with no authorities installed can still speak plain HTTP.
    let http = builder().build().or_else(|_| builder().tls_certs_only([]).build())?;
    Ok(RpcClient::new_http_with_client(http, url))
}

pub fn node_error(error: TransportError) -> Error {
    without_url(error).context("a request to the Ethereum node failed")
}

/// Leaves out a body that is no JSON-RPC too, since a web server's error page may repeat the path.
pub fn without_url(error: TransportError) -> Error {
    let error = match error {
        RpcError::Transport(
            TransportErrorKind::HttpError(error) | TransportErrorKind::HttpErrorWithRetryAfter { error, .. },
        ) => anyhow!("HTTP status {}", error.status),
        RpcError::Transport(TransportErrorKind::Custom(error)) => match error.downcast::<reqwest::Error>() {
            Ok(error) => error.without_url().into(),
            Err(error) => Error::from_boxed(error),
        },
        RpcError::DeserError { .. } => anyhow!("the answer is not the JSON-RPC that was expected, so check the URL"),
        error => error.into(),
    };
    let secrets = SECRETS.lock().expect("no holder panics");
    Error::msg(secrets.iter().rfold(format!("{error:#}"), |text, secret| text.replace(secret, "…")))
}
