//! How a standby tells the leader that it is alive, for the [roster](crate::roster). Only coordinators have this route.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::{Request, header};
use tokio::time::{sleep, timeout};
use tutti_api::Coordinator;

use super::forward::{self, Route};
use crate::node::Node;
use crate::roster::CHECK_IN_PERIOD;

pub(super) const PATH: &str = "/check-in";
const CHECK_IN_TIME_MAX: Duration = Duration::from_secs(2);
const ANSWER_BYTES_MAX: usize = 64 << 10;

/// The leader's side.
pub(super) async fn answer(State(node): State<Arc<Node>>, Json(standby): Json<Coordinator>) -> Json<Vec<Coordinator>> {
    node.roster.learn([standby], Instant::now());
    Json(node.coordinators())
}

/// The standby's side, for ever. A check-in that fails is not worth a line in the log: the roster shows it.
pub(crate) async fn check_in(node: Arc<Node>) {
    loop {
        if let Ok(Some(coordinators)) = timeout(CHECK_IN_TIME_MAX, ask_leader(&node)).await {
            node.roster.learn(coordinators, Instant::now());
        }
        sleep(CHECK_IN_PERIOD).await;
    }
}

async fn ask_leader(node: &Node) -> Option<Vec<Coordinator>> {
    let Route::There(leader) = forward::route(node).await.ok()?? else { return None };
    let request = Request::post(PATH).header(header::CONTENT_TYPE, "application/json");
    let body = serde_json::to_vec(&node.roster.own_entry(node.workers_linked())).ok()?;
    let response = forward::ask(node, &leader, request, body.into()).await.ok()?;
    serde_json::from_slice(&axum::body::to_bytes(response.into_body(), ANSWER_BYTES_MAX).await.ok()?).ok()
}
