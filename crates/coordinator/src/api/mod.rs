//! The HTTP API, as docs/openapi.yaml describes it.

mod access;
mod cancel;
mod check_in;
mod cluster;
mod connection;
mod cross_origin;
mod dashboard;
mod forward;
mod keys;
mod outcomes;
mod readiness;
mod revoke;
mod scrapes;
mod submit;

use std::sync::Arc;

use axum::http::{StatusCode, header};
use axum::routing::{get, post};
use axum::{Extension, Router, middleware};

pub(crate) use self::access::watch_tokens;
pub(crate) use self::check_in::check_in;
pub(crate) use self::connection::{serve, serve_standby};
pub(crate) use self::readiness::routes_while_starting;
use crate::node::Node;
use crate::problem::Problem;

const OPENAPI: &str = include_str!("../../openapi.yaml");

/// Every route. The token's role has been checked before a request gets here.
pub(crate) fn routes(node: Arc<Node>) -> Router {
    let of_the_leader = Router::new()
        .route("/v1/status", get(cluster::status))
        .route("/v1/cluster", get(cluster::snapshot))
        .route("/v1/batches/{id}/timeline", get(cluster::timeline))
        .route("/v1/batches/{id}/cancel", post(cancel::cancel))
        .route("/v1/workers/{name}/drain", post(cluster::drain))
        .route("/v1/workers/{name}/revoke", post(revoke::revoke))
        .route("/v1/keys", get(keys::list))
        .route("/v1/keys/{name}/add", post(keys::add))
        .route("/v1/keys/{name}/switch", post(keys::switch))
        .route("/v1/keys/{name}/remove", post(keys::remove))
        .route_layer(middleware::from_fn_with_state(node.clone(), forward::to_leader));
    Router::new()
        .route("/v1/batches", post(submit::submit))
        .route("/v1/batches/{id}", get(outcomes::batch))
        .route("/v1/outcomes", get(outcomes::list))
        .route("/v1/outcomes/stream", get(outcomes::stream))
        .route("/v1/key", get(keys::verifying_key))
        .merge(of_the_leader)
        .merge(routes_that_need_no_ledger())
        .route("/readyz", get(readiness::readyz))
        .fallback(Problem::new(StatusCode::NOT_FOUND, "there is no such route; /openapi.yaml lists them"))
        .method_not_allowed_fallback(Problem::new(StatusCode::METHOD_NOT_ALLOWED, "/openapi.yaml lists the methods"))
        .layer(middleware::map_response_with_state(node.clone(), readiness::explain))
        .with_state(node)
}

/// These answer even while the coordinator is starting.
fn routes_that_need_no_ledger() -> Router<Arc<Node>> {
    dashboard::routes()
        .route("/metrics", get(scrapes::metrics))
        .route("/healthz", get("ok\n"))
        .route("/openapi.yaml", get(([(header::CONTENT_TYPE, "application/yaml")], OPENAPI)))
}

/// The routes as a standby reaches them. What it forwards goes no further.
pub(crate) fn forwarded_routes(node: Arc<Node>) -> Router {
    let check_in = post(check_in::answer).with_state(node.clone());
    routes(node).route(check_in::PATH, check_in).layer(Extension(forward::Forwarded))
}
