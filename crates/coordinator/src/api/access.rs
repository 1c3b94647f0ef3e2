//! Who may ask what: the role that each request needs, and the list of tokens as it changes.

use std::path::PathBuf;
use std::time::Duration;

use axum::http::{Method, Request, StatusCode, header};
use tokio::sync::watch;
use tracing::{info, warn};
use tutti_net::credentials::{self, Grant, TokenRole, Tokens};

use crate::problem::Problem;

/// How often the list is read again, so that a token is added or removed with no restart.
const RELOAD_PERIOD: Duration = Duration::from_secs(1);

/// Refuses a request that needs more than `role`, which is `None` for a caller with no valid token.
pub(super) fn authorize(role: Option<TokenRole>, method: &Method, path: &str) -> Result<(), Problem> {
    match (role, role_needed(method, path)) {
        (None, Some(_)) => Err(Problem::new(
            StatusCode::UNAUTHORIZED,
            "send one of the cluster's tokens as `Authorization: Bearer TOKEN`",
        )),
        (Some(role), Some(needed)) if role < needed => {
            let detail = format!("this token has the role `{role}`; use one with the role `{needed}`");
            Err(Problem::new(StatusCode::FORBIDDEN, detail))
        }
        _ => Ok(()),
    }
}

/// A request that may change something needs an admin, unless it is named here. So a new route is closed by default.
fn role_needed(method: &Method, path: &str) -> Option<TokenRole> {
    let segments: Vec<_> = path.strip_prefix("/v1")?.split('/').collect();
    Some(match (method, &segments[..]) {
        (&Method::GET | &Method::HEAD, _) => TokenRole::Read,
        (&Method::POST, ["", "batches"] | ["", "batches", _, "cancel"]) => TokenRole::Submit,
        _ => TokenRole::Admin,
    })
}

/// What the token in a request grants, if it has one that is listed.
pub(super) fn grant<B>(request: &Request<B>, tokens: &Tokens) -> Option<Grant> {
    let (scheme, token) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    tokens.find(token).filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

/// Reads the tokens in the credentials now, and again whenever they change. A list that cannot be read changes nothing.
pub(crate) fn watch_tokens(dir: PathBuf) -> Result<watch::Receiver<Tokens>, credentials::Error> {
    let (sender, receiver) = watch::channel(Tokens::load(&dir)?);
    tokio::spawn(async move {
        let mut has_warned = !Tokens::has_list(&dir); // Old credentials have none, and that is no trouble.
        loop {
            tokio::time::sleep(RELOAD_PERIOD).await;
            let dir = dir.clone();
            let Ok(loaded) = tokio::task::spawn_blocking(move || Tokens::load_list(&dir)).await else { return };
            let has_failed = loaded.is_err();
            match loaded {
                Ok(tokens) if tokens != *sender.borrow() => {
                    info!(tokens = ?tokens.roles().collect::<Vec<_>>(), "the list of tokens has changed");
                    sender.send_replace(tokens);
                }
                Err(error) if !has_warned => warn!("keeping the tokens as they were: {error}"),
                _ => {}
            }
            has_warned = has_failed;
        }
    });
    Ok(receiver)
}
