//! The HTTP API, as docs/openapi.yaml describes it.

mod access;
mod at_least;
mod call;
mod cancel;
mod connection;
mod copies;
mod dashboard;
mod delivery;
mod forward;
mod gate;
mod key_change;
mod keys;
mod metrics;
mod outcomes;
mod parameters;
mod pass_on;
mod queues;
mod readiness;
mod repeat;
mod resume;
mod shares;
mod status;
mod submit;
mod ticket;
mod workers;

use std::sync::Arc;
use std::time::Duration;

use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::routing::{MethodRouter, get, post, put};
use axum::{Router, middleware};
use tower_http::cors::{AllowOrigin, CorsLayer};
use tutti_api::{Queue, Snapshot, Status};

pub(crate) use self::connection::{Standbys, serve};
use self::readiness::TellsOfAdmission;
use crate::node::Node;
use crate::problem::Problem;

const OPENAPI: &str = include_str!("../../openapi.yaml");

pub(crate) fn routes(node: Arc<Node>) -> Router {
    Router::new()
        .route("/v1/workers/{name}/drain", post(workers::drain))
        .route("/v1/workers/{name}/revoke", post(workers::revoke))
        .route("/v1/queues/{queue}", put(queues::add).patch(queues::set).delete(queues::remove))
        // Only the leader can answer the routes above this line.
        .route_layer(middleware::from_fn_with_state(node.clone(), forward::to_leader))
        .route("/v1/cluster", of_admission::<Snapshot>(get(status::snapshot), &node))
        .route("/v1/queues", of_admission::<Vec<Queue>>(get(queues::list), &node))
        .route("/v1/trial", post(resume::trial))
        .merge(routes_of_a_queue("/v1", &node))
        .merge(routes_of_a_queue("/v1/queues/{queue}", &node))
        .route_layer(middleware::from_fn(parameters::check))
        .merge(dashboard::routes())
        .route("/metrics", get(metrics::metrics))
        .route("/healthz", get("ok\n"))
        .route("/healthz/disk", get(gate::own_disk))
        .route("/healthz/others", get(gate::other_mirrors))
        .route("/readyz", get(gate::readyz))
        .route("/openapi.yaml", get(([(header::CONTENT_TYPE, "application/yaml")], OPENAPI)))
        .fallback(Problem::not_found("there is no such route; /openapi.yaml lists them"))
        .method_not_allowed_fallback(Problem::new(StatusCode::METHOD_NOT_ALLOWED, "/openapi.yaml lists the methods"))
        .layer(middleware::from_fn_with_state(node.clone(), at_least::check))
        // A layer covers only what is above it, and this one checks the token.
        .layer(middleware::from_fn_with_state(node.clone(), gate::pass))
        .layer(cross_origin_reads())
        .with_state(node)
}

/// The routes that each queue has under its own prefix. Those directly under `/v1` are for the queue `default`.
fn routes_of_a_queue(prefix: &str, node: &Arc<Node>) -> Router<Arc<Node>> {
    let at = |path: &str| format!("{prefix}{path}");
    Router::new()
        .route(&at("/batches/{id}/timeline"), get(status::timeline))
        .route(&at("/batches/{id}/cancel"), post(cancel::cancel))
        .route(&at("/keys"), get(keys::list))
        .route(&at("/keys/{name}/add"), post(keys::add))
        .route(&at("/keys/{name}/switch"), post(keys::switch))
        .route(&at("/keys/{name}/remove"), post(keys::remove))
        // Only the leader can answer the routes above this line.
        .route_layer(middleware::from_fn_with_state(node.clone(), forward::to_leader))
        .route(&at("/status"), of_admission::<Status>(get(status::status), node))
        .route(&at("/batches"), post(submit::submit))
        .route(&at("/batches/{id}"), get(outcomes::batch).put(submit::submit))
        .route(&at("/batches/{id}/receipt"), get(outcomes::receipt))
        .route(&at("/uploads"), get(resume::offset).patch(submit::submit))
        .route(&at("/uploads/{id}"), get(resume::offset).patch(submit::submit))
        .route(&at("/outcomes"), get(outcomes::list))
        .route(&at("/outcomes/stream"), get(outcomes::stream))
        .route(&at("/key"), get(keys::verifying_key))
        .route(&at("/verifying-keys"), get(keys::verifying_keys))
}

/// A route that only the leader can answer, and whose answer says whether batches are admitted.
fn of_admission<T: TellsOfAdmission + 'static>(
    route: MethodRouter<Arc<Node>>,
    node: &Arc<Node>,
) -> MethodRouter<Arc<Node>> {
    let route = route.route_layer(middleware::from_fn_with_state(node.clone(), forward::to_leader));
    route.route_layer(middleware::from_fn_with_state(node.clone(), readiness::correct::<T>))
}

/// Lets a page of any origin read `/v1`, so that a dashboard from one coordinator can go on reading from another. That
/// is safe because a browser never adds the token by itself, as it would a cookie. The routes that need no token are
/// not shared, or any web page could read `/metrics`.
fn cross_origin_reads() -> CorsLayer {
    let is_read = |_: &HeaderValue, head: &Parts| {
        let asked_for = head.headers.get(header::ACCESS_CONTROL_REQUEST_METHOD);
        asked_for.map_or(head.method == "GET", |method| method == "GET") && head.uri.path().starts_with("/v1/")
    };
    let layer = CorsLayer::new().allow_origin(AllowOrigin::predicate(is_read));
    let ledger = HeaderName::from_static(tutti_api::LEDGER_HEADER);
    layer
        .allow_headers([header::AUTHORIZATION, ledger.clone()])
        .expose_headers([ledger])
        .max_age(Duration::from_secs(3600))
}
