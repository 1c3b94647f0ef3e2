//! The dashboard's files, built into the program. They hold no secret: the page asks for the token, and reads `/v1`.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

/// Nothing from outside may run in the page or frame it. It may connect anywhere, since it learns of the other
/// coordinators only once it has the token.
const POLICY: &str = "default-src 'self'; connect-src *; img-src data:; frame-ancestors 'none'; form-action 'none'";

macro_rules! asset {
    ($name:literal, $kind:literal) => {
        (concat!("/", $name), concat!($kind, "; charset=utf-8"), include_str!(concat!("../../dashboard/", $name)))
    };
}

/// Each file's path, media type and text.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    asset!("dashboard.css", "text/css"),
    asset!("dashboard.js", "text/javascript"),
    asset!("api.js", "text/javascript"),
    asset!("batches.js", "text/javascript"),
    asset!("control.js", "text/javascript"),
    asset!("page.js", "text/javascript"),
    asset!("queues.js", "text/javascript"),
    asset!("slices.js", "text/javascript"),
    asset!("summary.js", "text/javascript"),
    asset!("timeline.js", "text/javascript"),
    asset!("words.js", "text/javascript"),
    asset!("workers.js", "text/javascript"),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(path, kind, text)| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get((headers, text)))
    })
}
