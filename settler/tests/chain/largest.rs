//! A batch with six blobs. To prove one would take a fleet, so the queue and the verifier are stand-ins.

use axum::http::{StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::rollup::*;
use crate::stand_in;

pub async fn settles_after_pruned_outcomes(rollup: &Rollup) {
    let (chain, dir) = (stand_in::chain(rollup).await, rollup.cluster.dir());
    let batch = stand_in::published(dir, 9, [0, 1], 6);
    let status = serde_json::from_str(&rollup.cluster.run("status --json --wait-ready").await).unwrap();
    let url = pruned_queue(batch, status).await;

    let _settler = settler_of(&url, dir, &chain, &chain.url, "--key-file operator.key --blobs .");
    chain.mine_until(9).await;
    assert_eq!(chain.paid_for().await, 1);
}

/// The URL of a queue that has only batch 9 left.
async fn pruned_queue(batch: Value, mut status: Value) -> String {
    status["last_pruned"] = 8.into();
    let page = json!([batch]);
    let gone =
        (StatusCode::GONE, Json(json!({ "source": "tutti", "title": "Gone", "status": 410, "detail": "pruned" })));
    let pruned_batch = get(gone.clone());
    let outcomes = async move |uri: Uri| {
        let answer = match uri.query() {
            Some("after=8") => (StatusCode::OK, Json(page)),
            Some("after=9") => (StatusCode::OK, Json(json!([]))),
            _ => gone,
        };
        ([("tutti-ledger", "1")], answer)
    };
    let routes = Router::new()
        .route("/v1/queues/default/outcomes", get(outcomes))
        .route("/v1/queues/default/batches/8", pruned_batch)
        .route("/v1/queues/default/batches/9", get(Json(batch)))
        .route("/v1/queues/default/status", get(Json(status)))
        .fallback((
            StatusCode::NOT_FOUND,
            Json(json!({ "source": "tutti", "title": "Not Found", "status": 404, "detail": "no batch has id 10" })),
        ));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}
