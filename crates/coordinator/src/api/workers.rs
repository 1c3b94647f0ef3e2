//! Taking a worker out of the cluster.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use tokio::time::{Instant, sleep};
use tracing::warn;
use tutti_api::{Draining, Revoked};
use tutti_net::credentials::{JoinToken, Tokens};
use tutti_records::{Refusal, Request};
use tutti_scheduler::Event;

use super::call::{Answer, Call, Leading};
use super::forward::POLL_PERIOD;
use super::ticket;
use crate::problem::Problem;

const DRAIN_ANSWER_WAIT_MAX: Duration = Duration::from_secs(3);

/// 202 means that the worker knows, and so will tell each later leader.
pub(super) async fn drain(call: Call, leader: Leading) -> Answer<(StatusCode, Json<Draining>)> {
    let name = call.item.clone();
    let link = || leader.view(|scheduler, _| scheduler.link_of(&name));
    let unknown = || Problem::not_found(format!("no worker named {name} is connected; /v1/cluster lists them"));
    let meant = link().ok_or_else(unknown)?;
    let order = async {
        // The request may have waited for another change.
        link().filter(|&now| now == meant).ok_or_else(unknown)?;
        leader.handle(Event::Drain(name.clone()));
        Ok(())
    };
    // A late copy must not drain a worker that has restarted since.
    ticket::redeem(&call, &leader, &format!("-{}", meant.0), order).await?;
    let deadline = Instant::now() + DRAIN_ANSWER_WAIT_MAX;
    while leader.view(|scheduler, _| scheduler.is_unaware_of_drain(&name)) {
        if Instant::now() >= deadline {
            let detail =
                "has not answered. It gets no new work, and exits if it hears of this before the leader changes";
            return Err(Problem::unavailable(format!("{name} {detail}; drain it again, or stop it")).public());
        }
        sleep(POLL_PERIOD).await;
    }
    Ok((StatusCode::ACCEPTED, Json(Draining { draining: name })))
}

#[derive(serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Overrides {
    #[serde(default)]
    force: bool,
    #[serde(default)]
    not_a_token: bool,
}

/// 200 means that the ledger holds the revocation, and the leader has acted on it. The name may be a join token's id.
pub(super) async fn revoke(call: Call, leader: Leading) -> Answer<Json<Revoked>> {
    let (Overrides { force, not_a_token }, Call { node, item: name, .. }) = (call.query()?, call);
    let admissions = &node.credentials.admissions;
    let was_connected = node.workers.contains(&name) || admissions.has_joined_by(&name);
    let is_revoked = node.credentials.revoked().borrow().contains(&name);
    let is_known = was_connected
        || is_revoked
        || leader.snapshot(None).await.workers.iter().any(|worker| *worker.name == *name)
        || (JoinToken::is_id(&name) && admissions.lists_join_token(&name).await);
    if let Some(why) = why_not_revocable(&name, is_known || not_a_token, &node.tokens.borrow()) {
        return Err(Problem::bad_request(why));
    }
    if !is_known && !force {
        return Err(Problem::not_found(why_unknown(&name, &node.tokens.borrow())));
    }
    match leader.term.submit(Request::Revoke(name.clone())).await?.changed() {
        Err(Refusal::Refused(why)) => return Err(Problem::conflict(why)),
        saved => _ = saved?,
    }
    node.credentials.add_revoked([name.clone()]);
    warn!(worker = name, "revoked");
    Ok(Json(Revoked { revoked: name, was_connected }))
}

/// A revoked name is kept for good, and the status shows it to every reader. So revoking a secret would publish it, and
/// would not stop it from working. Nor may a mistyped id pass for a withdrawal.
fn why_not_revocable(name: &str, is_a_name: bool, api_tokens: &Tokens) -> Option<String> {
    let why = if let Some(token) = JoinToken::parse(name.trim().as_bytes()) {
        return Some(format!("a join token is revoked by its id, which is {}", token.id()));
    } else if JoinToken::is_in(name) || (JoinToken::resembles_id(name) && !JoinToken::is_id(name)) {
        "a join token is revoked by its id, exactly as `tutti credentials show` lists it"
    } else if name.split(|it: char| !it.is_ascii_alphanumeric()).any(|word| api_tokens.find(word).is_some()) {
        "that is a token of the API; withdraw it with `tutti credentials remove-token`"
    } else if !is_a_name && Tokens::may_be_in(name) {
        "that looks like a token, which a revocation would publish; withdraw it with `tutti credentials remove-token`. \
         If it is a worker's name, give --force --not-a-token"
    } else if !tutti_net::is_name(name) || name.trim() != name {
        "no worker can have this name; /v1/cluster lists them"
    } else {
        return None;
    };
    Some(why.into())
}

/// The words do not quote the name, which may be a secret.
fn why_unknown(name: &str, api_tokens: &Tokens) -> String {
    let advice = if JoinToken::is_id(name) {
        "no listed join token has this id; `tutti credentials show` lists them. For one that was taken off the list"
    } else if api_tokens.grants().any(|(listed, _)| listed == name) {
        "that names a token of the API; withdraw it with `tutti credentials remove-token`. For a worker that is away"
    } else {
        "the leader knows no worker of this name; /v1/cluster lists them. For a worker that is away"
    };
    format!("nothing was revoked, since {advice}, give --force")
}
