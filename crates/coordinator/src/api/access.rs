//! Who may ask what: the role and the queue that each request needs, and the list of tokens as it changes.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue, Method, Request, StatusCode, header};
use tracing::{info, warn};
use tutti_net::credentials::{Grant, TokenRole, Tokens};
use tutti_records::{DEFAULT_QUEUE, QueueName};

use super::shares::{Place, Share, Shares};
use crate::node::Node;
use crate::problem::Problem;

/// How often the list is read again, so that a token is added or removed with no restart.
const RELOAD_PERIOD: Duration = Duration::from_secs(1);
/// On a forwarded request, names the coordinator that the client asked.
const VIA: &str = "tutti-via";
/// On a forwarded request, names the queue that the client's token is for, or is `*` if that is for all.
const SCOPE: &str = "tutti-scope";
/// On a forwarded request, tells the client's token from others, so that it is held to its share of the leader too.
const TOKEN_ID: &str = "tutti-token-id";

/// Who is asking.
#[derive(Clone, Debug)]
pub(super) struct Caller {
    pub role: TokenRole,
    /// The queue that its token is for, or `None` if that is for all. An answer about the fleet leaves the others out.
    pub scope: Option<QueueName>,
    /// The standby that has forwarded the request, if one has.
    pub via: Option<String>,
    /// Its token's share of this coordinator. The leader keeps another for the token's requests that standbys forward.
    pub share: Arc<Share>,
}

impl Caller {
    /// The client on a connection that has this place.
    pub fn holding(grant: &Grant, Place { share, .. }: &Place) -> Caller {
        Caller { role: grant.role, scope: grant.queue.clone(), via: None, share: share.clone() }
    }

    /// The client of a request that another coordinator has checked and forwarded, and that request's place.
    pub fn forwarded(headers: &HeaderMap, shares: &Shares) -> Result<(Caller, Place), Problem> {
        // With no header, the scope is a name that no queue has.
        let text = |name| String::from_utf8_lossy(headers.get(name).map_or(b"", HeaderValue::as_bytes));
        let scope = (text(SCOPE) != "*").then(|| text(SCOPE).into());
        let detail = "too many of this token's requests are being passed on to the leader";
        let place = shares.admit(&text(TOKEN_ID)).map_err(|_| Problem::unavailable(detail).public())?;
        Ok((Caller { role: TokenRole::Admin, scope, via: Some(text(VIA).into()), share: place.share.clone() }, place))
    }

    /// The headers that [`Caller::forwarded`] reads.
    pub fn headers(&self, standby: &str) -> [(&'static str, HeaderValue); 3] {
        let value = |text: &str| HeaderValue::from_bytes(text.as_bytes()).unwrap_or(HeaderValue::from_static(""));
        let scope = self.scope.as_deref().unwrap_or("*");
        [(VIA, value(standby)), (SCOPE, value(scope)), (TOKEN_ID, value(&self.share.token_id))]
    }

    pub fn sees(&self, queue: &str) -> bool {
        self.scope.as_deref().is_none_or(|own| own == queue)
    }
}

/// The queue that a path under `/v1` names, if it names one, and the segments that follow.
pub(super) fn split_path(path: &str) -> Option<(Option<&str>, Vec<&str>)> {
    let segments: Vec<_> = path.strip_prefix("/v1")?.split('/').skip(1).collect();
    Some(match &segments[..] {
        ["queues", queue, rest @ ..] => (Some(*queue), rest.to_vec()),
        _ => (None, segments),
    })
}

/// Refuses a request that the caller may not make. `caller` is `None` if it has no valid token.
///
/// A request that may change something needs an admin of the whole fleet, unless it is named here. So a new route is
/// closed by default.
pub(super) fn authorize(caller: Option<&Caller>, method: &Method, path: &str) -> Result<(), Problem> {
    let Some((named, segments)) = split_path(path) else { return Ok(()) };
    let Some(caller @ Caller { role, scope, .. }) = caller else {
        let detail = "send one of the cluster's tokens as `Authorization: Bearer TOKEN`";
        return Err(Problem::new(StatusCode::UNAUTHORIZED, detail));
    };
    let is_in_scope = caller.sees(named.unwrap_or(DEFAULT_QUEUE));
    let (needed, is_in_scope) = match (method, &segments[..]) {
        (&Method::GET | &Method::HEAD, ["cluster" | "queues"]) if named.is_none() => (TokenRole::Read, true),
        (&Method::GET | &Method::HEAD, _) => (TokenRole::Read, is_in_scope),
        (&Method::POST, ["batches"] | ["batches", _, "cancel"]) => (TokenRole::Submit, is_in_scope),
        (&Method::PUT, ["batches", _]) | (&Method::PATCH, ["uploads"] | ["uploads", _]) => {
            (TokenRole::Submit, is_in_scope)
        }
        (&Method::POST, ["trial"]) if named.is_none() => (TokenRole::Submit, true),
        // Adding is left to the fleet's admin, since the folder could hold another queue's keys.
        (&Method::POST, ["keys", _, "switch" | "remove"]) => (TokenRole::Admin, is_in_scope),
        _ => (TokenRole::Admin, scope.is_none()),
    };
    let detail = match scope {
        _ if *role < needed => format!("this token has the role `{role}`; use one with the role `{needed}`"),
        Some(own) if !is_in_scope => format!("this token is only for the queue `{own}`, under /v1/queues/{own}/"),
        _ => return Ok(()),
    };
    Err(Problem::new(StatusCode::FORBIDDEN, detail))
}

/// What the token in a request grants, if it has one that is listed.
pub(super) fn grant<B>(request: &Request<B>, tokens: &Tokens) -> Option<Grant> {
    let (scheme, token) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    tokens.find(token).filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

/// Reads the API's tokens and the join tokens again and again. A list that cannot be read changes nothing.
pub(super) async fn watch_tokens(node: Arc<Node>) {
    let mut has_warned = false;
    loop {
        tokio::time::sleep(RELOAD_PERIOD).await;
        node.credentials.admissions.reload_join_tokens().await;
        let dir = node.options.credentials.clone();
        let Ok(loaded) = tokio::task::spawn_blocking(move || Tokens::load(&dir)).await else { continue };
        let has_failed = loaded.is_err();
        match loaded {
            Ok(tokens) if tokens != *node.tokens.borrow() => {
                info!(tokens = ?Vec::from_iter(tokens.grants().map(|(name, grant)| (name, grant.role, &grant.queue))), "the list of tokens has changed");
                node.tokens.send_replace(tokens);
            }
            Err(error) if !has_warned => warn!("keeping the tokens as they were: {error}"),
            _ => {}
        }
        has_warned = has_failed;
    }
}
