//! Telling a coordinator that takes a body slowly from a client's own slow link. Only another upload can: a short *trial*.

use std::time::Duration;

use reqwest::Method;
use tokio::time::{Instant, sleep};
use tutti_api::TRIAL_BYTES;

use crate::Client;
use crate::progress::Progress;
use crate::request::Request;

/// An upload's speed is measured over this time, and then over twice as long each time.
const FIRST_PERIOD: Duration = Duration::from_secs(1);
/// An upload that has less than this left is not worth a trial.
const BYTES_LEFT_MIN: usize = 8 * TRIAL_BYTES;
/// A trial that fails may still be sent whole, from the socket's buffer. So a full one must follow a success with this part of
/// what the upload has sent in its last period. That bounds what a client with a slow link of its own spends in vain.
const FIRST_TRIAL_PART: usize = 16;
/// A trial that shares a full link with the upload is slower than that. One that is this many times quicker does not share one.
const SPEED_UP_MIN: f64 = 2.0;

impl Client {
    /// Returns once another coordinator has taken a trial far more quickly than this one takes the batch.
    pub(crate) async fn until_crawling(&self, coordinator: usize, request: &Request, progress: &Progress) {
        let others = (0..self.urls.len()).filter(|&other| other != coordinator);
        for (other, doublings) in others.cycle().zip(0..16) {
            let (began, before) = (Instant::now(), progress.bytes_sent());
            sleep(FIRST_PERIOD * (1 << doublings)).await;
            let (sent, left) =
                (progress.bytes_sent().saturating_sub(before), request.bytes().saturating_sub(progress.bytes_sent()));
            if sent == 0 || left < BYTES_LEFT_MIN.max(2 * sent) {
                continue;
            }
            let period = began.elapsed();
            let uploads_time = |bytes: usize| period.mul_f64(bytes as f64 / sent as f64);
            let passes = async |bytes: usize, time_max: Duration| {
                let trial = self.http_request(other, request, Method::POST, "v1/trial").body(vec![0; bytes]);
                self.headers_of(trial.timeout(time_max)).await.is_some()
            };
            // An empty trial opens the connection. It also times the round trips, which a small one may take beyond the upload's time.
            let (asked_at, first_bytes) = (Instant::now(), TRIAL_BYTES.min(sent / FIRST_TRIAL_PART));
            if passes(0, period).await
                && passes(first_bytes, uploads_time(first_bytes) + asked_at.elapsed()).await
                && passes(TRIAL_BYTES, uploads_time(TRIAL_BYTES).div_f64(SPEED_UP_MIN)).await
            {
                request.ask_next(Some(other));
                return;
            }
        }
        std::future::pending().await
    }
}
