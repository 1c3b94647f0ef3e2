//! Checking a body against the digest that its client has sent.
//!
//! A body lies in buffers, for seconds if it waits for room, before this coordinator can hash it. Only the client's digest
//! covers that time. A standby passes the digest on as it got it, so the leader makes the same check.

use std::sync::{Arc, OnceLock};

use axum::http::header::TRAILER;
use axum::http::{HeaderMap, HeaderValue};
use tutti_api::{CONTENT_DIGEST, ContentDigest, ContentHasher, REPR_DIGEST};

use crate::problem::Problem;

/// What a client says of its body's digest.
#[derive(Clone)]
pub(crate) enum Claim {
    None,
    InHeader(ContentDigest),
    /// It comes with the seal, unless a proxy drops it.
    InTrailer(Arc<OnceLock<ContentDigest>>),
}

impl Claim {
    pub fn of(headers: &HeaderMap) -> Result<Self, Problem> {
        let mut trailers = headers.get_all(TRAILER).iter().flat_map(|names| text(names).split(','));
        Ok(match digest_in(headers, CONTENT_DIGEST)? {
            Some(digest) => Claim::InHeader(digest),
            None if trailers.any(|name| name.trim().eq_ignore_ascii_case(CONTENT_DIGEST)) => {
                Claim::InTrailer(Arc::default())
            }
            None => Claim::None,
        })
    }

    /// The claim of a request that has only the rest of its body.
    pub fn of_resumed(headers: &HeaderMap) -> Result<Self, Problem> {
        match Claim::of(headers)? {
            Claim::None => Ok(digest_in(headers, REPR_DIGEST)?.map_or(Claim::None, Claim::InHeader)),
            _ => Err(Problem::bad_request("a resumed upload takes its whole body's digest, as Repr-Digest")),
        }
    }

    /// The header that makes this claim to the leader, if a digest goes by this name.
    pub fn header(&self, name: &'static str) -> Option<(&'static str, String)> {
        match self {
            Claim::None => None,
            Claim::InHeader(digest) => Some((name, digest.to_string())),
            Claim::InTrailer(_) => Some(("trailer", CONTENT_DIGEST.into())),
        }
    }

    /// The trailer for the leader, once it has come.
    pub(super) fn trailers(&self) -> Option<HeaderMap> {
        let Claim::InTrailer(digest) = self else { return None };
        let mut trailers = HeaderMap::new();
        trailers.insert(CONTENT_DIGEST, digest.get()?.to_string().parse().ok()?);
        Some(trailers)
    }

    /// `None` if there will be nothing to compare with.
    pub(super) fn hasher(&self, of_prefix: ContentHasher) -> Option<ContentHasher> {
        (!matches!(self, Claim::None)).then_some(of_prefix)
    }

    pub(super) fn note_trailers(&self, trailers: &HeaderMap) -> Result<(), Problem> {
        match (self, digest_in(trailers, CONTENT_DIGEST)?) {
            (Claim::InTrailer(claimed), Some(digest)) => _ = claimed.set(digest),
            (Claim::None, Some(_)) => {
                return Err(Problem::bad_request("a digest in a trailer needs the header `Trailer: Content-Digest`"));
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks a whole body, which has gone through [`Claim::hasher`]. The damage may be the cluster's, so the refusal is not final.
    pub(super) fn check(&self, hasher: Option<ContentHasher>) -> Result<(), Problem> {
        let claimed = match self {
            Claim::None => None,
            Claim::InHeader(digest) => Some(digest),
            Claim::InTrailer(digest) => digest.get(),
        };
        if claimed.zip(hasher).is_none_or(|(claimed, hasher)| hasher.digest() == *claimed) {
            return Ok(());
        }
        let detail = "batch not saved: it does not match its Content-Digest, so it was damaged on its way or in a \
                      coordinator's memory; send it again. If this recurs, check how the client computes the digest";
        Err(Problem::unavailable(detail).public())
    }
}

fn digest_in(fields: &HeaderMap, name: &str) -> Result<Option<ContentDigest>, Problem> {
    let lines = Vec::from_iter(fields.get_all(name).iter().map(text));
    (!lines.is_empty()).then(|| lines.join(",").parse().map_err(Problem::bad_request)).transpose()
}

fn text(value: &HeaderValue) -> &str {
    value.to_str().unwrap_or_default()
}
