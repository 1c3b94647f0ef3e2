//! Taking a worker out of the cluster.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use tokio::time::{Instant, sleep};
use tracing::warn;
use tutti_api::{Draining, Revoked};
use tutti_ledger::Error;
use tutti_scheduler::Event;

use super::call::{Answer, Call, Leading};
use super::forward::POLL_PERIOD;
use super::ticket;
use crate::problem::Problem;

const DRAIN_ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

pub(super) async fn drain(call: Call, leader: Leading) -> Answer<(StatusCode, Json<Draining>)> {
    let name = call.item.clone();
    if !leader.view(|scheduler, _| scheduler.knows_worker(&name)) {
        return Err(Problem::not_found(format!("no worker is named {name}; /v1/cluster lists them")));
    }
    let order = async {
        leader.handle(Event::Drain(name.clone()));
        Ok(())
    };
    ticket::redeem(&call, &leader, order).await?;
    // Until the worker knows, the drain would end with this term. One that is stuck can be drained all the same.
    let deadline = Instant::now() + DRAIN_ANSWER_WAIT_MAX;
    while leader.view(|scheduler, _| scheduler.is_unaware_of_drain(&name)) && Instant::now() < deadline {
        sleep(POLL_PERIOD).await;
    }
    Ok((StatusCode::ACCEPTED, Json(Draining { draining: name })))
}

/// 200 means that the ledger holds the revocation, and the leader has acted on it.
pub(super) async fn revoke(Call { node, item: name, .. }: Call, leader: Leading) -> Answer<Json<Revoked>> {
    if !tutti_net::is_name(&name) {
        return Err(Problem::bad_request("no worker can have this name; /v1/cluster lists them"));
    }
    let was_connected = node.workers.contains(&name);
    match leader.term.revoke(&name).await {
        Err(Error::Refused(why)) => return Err(Problem::conflict(why)),
        saved => saved?,
    }
    node.credentials.add_revoked([name.clone()]);
    warn!(worker = name, "revoked");
    Ok(Json(Revoked { revoked: name, was_connected }))
}
