//! The route by which another coordinator borrows a file of a set of keys (`key_loans`).

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use tutti_keys::Hash;

use crate::keyring::Keyring;

/// It checks no token, so it is only for the port on which coordinators have shown their certificates.
pub(crate) fn routes(keyring: Arc<Keyring>) -> Router {
    let lend = async |State(keyring): State<Arc<Keyring>>, Path((set, file)): Path<(Hash, Hash)>| {
        keyring.own_file(set, file).await.ok_or(StatusCode::NOT_FOUND)
    };
    Router::new().route("/key-files/{set}/{file}", get(lend)).with_state(keyring)
}
