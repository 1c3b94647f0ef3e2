//! Resuming an upload: a large batch that is sent again leaves out the first bytes, if its coordinator holds them.

use std::time::Duration;

use tutti_api::{ContentDigest, ContentHasher, RESUMABLE_BYTES_MIN, UPLOAD_OFFSET};

use crate::Client;
use crate::request::Request;

/// A coordinator that takes longer to say what it holds is sent the whole body.
const OFFSET_WAIT_MAX: Duration = Duration::from_secs(30);

/// The first bytes of a body, which one attempt leaves out.
#[derive(Clone, Copy)]
pub(crate) struct Skipped {
    pub bytes: usize,
    pub digest: ContentDigest,
}

impl Client {
    /// What this coordinator says it holds of an earlier attempt. It checks the digest before it uses any of that.
    pub(crate) async fn held_by(&self, coordinator: usize, request: &Request) -> Option<Skipped> {
        if !request.note_attempt() || request.bytes() < RESUMABLE_BYTES_MIN {
            return None;
        }
        let path = request.upload_path();
        let question = self.http_request(coordinator, request, reqwest::Method::GET, path.split('?').next()?);
        let headers = self.headers_of(question.timeout(OFFSET_WAIT_MAX)).await?;
        let offset = headers.get(UPLOAD_OFFSET)?.to_str().ok()?.parse().ok()?;
        let (bytes, parts) = (Some(offset).filter(|offset| (1..=request.bytes()).contains(offset))?, request.parts());
        let hash = move || {
            let (mut hasher, mut left) = (ContentHasher::default(), bytes);
            for part in parts {
                hasher.update(&part[..left.min(part.len())]);
                left = left.saturating_sub(part.len());
            }
            Skipped { bytes, digest: hasher.digest() }
        };
        tokio::task::spawn_blocking(hash).await.ok()
    }
}
