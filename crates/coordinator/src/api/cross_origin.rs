//! Cross-origin resource sharing (CORS), so that a dashboard from one coordinator can go on reading from another.
//!
//! Any origin may read `/v1`, which is safe because a browser never adds the token by itself, as it would a cookie.
//! Only reading is allowed. The routes that need no token are not shared, or any web page could read `/metrics`.

use axum::http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD,
};
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};

/// Whether a page of another origin may see the answer to this request.
pub(super) fn is_shared<B>(request: &Request<B>) -> bool {
    request.method() == Method::GET && request.uri().path().starts_with("/v1/")
}

pub(super) fn share(response: &mut Response) {
    response.headers_mut().insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
}

/// The answer, if this is a browser asking whether it may send a read with the token. It asks without one.
pub(super) fn preflight<B>(request: &Request<B>) -> Option<Response> {
    let is_for_a_read = request.headers().get(ACCESS_CONTROL_REQUEST_METHOD).is_some_and(|method| method == "GET");
    let headers = [
        (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (ACCESS_CONTROL_ALLOW_HEADERS, "authorization"),
        (ACCESS_CONTROL_MAX_AGE, "3600"),
    ];
    (request.method() == Method::OPTIONS && is_for_a_read).then(|| (StatusCode::NO_CONTENT, headers).into_response())
}
