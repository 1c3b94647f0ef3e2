//! The parameters that each route under `/v1` takes. Any other is refused, since a request that means something else than
//! its sender thinks may do harm: a dry run that is none, or a rewind with no check.

use axum::extract::{Query, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;

use super::access::split_path;
use super::call::Answer;
use crate::problem::Problem;

const OF_A_QUEUE: [&str; 7] = ["cadence", "deadline", "background", "backlog_max", "keep_outcomes", "dry_run", "force"];

/// Middleware for requests that have a route.
pub(super) async fn check(request: Request, next: Next) -> Answer<Response> {
    if let Some((_, route)) = split_path(request.uri().path()) {
        let known = known(request.method(), &route);
        let Query(given) = Query::<Vec<(String, String)>>::try_from_uri(request.uri()).map_err(Problem::bad_request)?;
        if let Some((name, _)) = given.iter().find(|(name, _)| !known.contains(&name.as_str())) {
            let known = if known.is_empty() { "none".into() } else { known.join(", ") };
            return Err(Problem::bad_request(format!("this request has no parameter `{name:.64}`; it takes {known}")));
        }
    }
    Ok(next.run(request).await)
}

fn known(method: &Method, route: &[&str]) -> Vec<&'static str> {
    let is_read = matches!(*method, Method::GET | Method::HEAD);
    let mut known = match route {
        ["batches", _] | ["batches", _, "receipt"] if is_read => vec!["wait"],
        ["uploads", ..] if !is_read => vec!["rewind", "rewind-from"],
        ["batches"] | ["batches", _] => vec!["rewind", "rewind-from"],
        ["outcomes"] => vec!["after", "limit", "wait"],
        ["status"] => vec!["alone"],
        ["outcomes", "stream"] => vec!["after"],
        ["key" | "verifying-keys"] => vec!["digest"],
        ["keys", _, "add" | "switch"] => vec!["force"],
        ["workers", _, "revoke"] => vec!["force", "not-a-token"],
        [] if method == Method::PUT => [&["keys", "new"][..], &OF_A_QUEUE].concat(),
        [] if method == Method::PATCH => OF_A_QUEUE.into(),
        _ => Vec::new(),
    };
    known.extend(is_read.then_some("at-least"));
    known
}
