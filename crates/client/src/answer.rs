//! Telling a coordinator's answer from a gateway's. Only a coordinator's says anything of the request.
//!
//! | The answer | It is a coordinator's if |
//! |---|---|
//! | an error | it is a problem document with Tutti's `source`, and with the answer's own status |
//! | a success | its body is what the route gives |
//! | a success that anybody might give, such as an empty one | it also has the ledger's header |

use bytes::Bytes;
use reqwest::StatusCode;
use reqwest::header::HeaderMap;
use serde::de::DeserializeOwned;
use tutti_api::{LEDGER_HEADER, PROBLEM_SOURCE, Problem};

/// Whether a body is what a route gives with a success.
pub(crate) type Form = fn(&[u8]) -> bool;

pub(crate) enum Reply {
    Success(Bytes),
    Problem(Problem),
    /// With words for a person, which quote the start of its body.
    Foreign(StatusCode, String),
}

impl Reply {
    pub fn of(form: Form, status: StatusCode, headers: &HeaderMap, body: Bytes) -> Reply {
        let is_telling = || !matches!(body.trim_ascii(), b"" | b"[]") && !form(b"{}");
        let is_empty_by_intent = !body.is_empty() || status == StatusCode::NO_CONTENT;
        if status.is_success() {
            if is_empty_by_intent && form(&body) && (headers.contains_key(LEDGER_HEADER) || is_telling()) {
                return Reply::Success(body);
            }
        } else if let Ok(problem) = serde_json::from_slice::<Problem>(&body)
            && problem.source == PROBLEM_SOURCE
            && problem.status == status.as_u16()
        {
            return Reply::Problem(problem);
        }
        let start = String::from_utf8_lossy(&body[..body.len().min(200)]);
        Reply::Foreign(
            status,
            format!(
                "{status}: {} (that is not a Tutti coordinator's answer; check the URL, and any gateway in front of it)",
                Vec::from_iter(start.split_whitespace()).join(" ")
            ),
        )
    }
}

pub(crate) fn json<T: DeserializeOwned>(body: &[u8]) -> bool {
    serde_json::from_slice::<T>(body).is_ok()
}

pub(crate) fn empty(body: &[u8]) -> bool {
    body.is_empty()
}

/// That of the checks of health.
pub(crate) fn ok(body: &[u8]) -> bool {
    body.trim_ascii() == b"ok"
}

/// Verifying keys, one on each line.
pub(crate) fn keys(body: &[u8]) -> bool {
    let is_key = |line: &[u8]| line.strip_prefix(b"0x").is_some_and(|hex| hex.iter().all(u8::is_ascii_hexdigit));
    body.trim_ascii().split(|&byte| byte == b'\n').all(is_key)
}
