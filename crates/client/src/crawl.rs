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
        let passes = |other, bytes, time_max| async move {
            let trial = self.http_request(other, request, Method::POST, "v1/trial").body(vec![0; bytes]);
            self.headers_of(trial.timeout(time_max)).await.is_some()
        };
        let quicker = find_quicker(others, || (progress.bytes_sent(), request.bytes()), passes).await;
        request.ask_next(Some(quicker));
    }
}

/// Waits until one of the `others` is far quicker. `upload` gives the bytes that have been sent, and those of the whole body.
/// `passes` tells whether a coordinator takes so many bytes within so long.
async fn find_quicker<F: Future<Output = bool>>(
    others: impl Iterator<Item = usize> + Clone,
    upload: impl Fn() -> (usize, usize),
    passes: impl Fn(usize, usize, Duration) -> F,
) -> usize {
    for (other, doublings) in others.cycle().zip(0..16) {
        let (began, (before, _)) = (Instant::now(), upload());
        sleep(FIRST_PERIOD * (1 << doublings)).await;
        let (so_far, whole) = upload();
        let (sent, left) = (so_far.saturating_sub(before), whole.saturating_sub(so_far));
        if sent == 0 || left < BYTES_LEFT_MIN.max(2 * sent) {
            continue;
        }
        let period = began.elapsed();
        let uploads_time = |bytes: usize| period.mul_f64(bytes as f64 / sent as f64);
        // An empty trial opens the connection. It also times the round trips, which a small one may take beyond the upload's time.
        let (asked_at, first_bytes) = (Instant::now(), TRIAL_BYTES.min(sent / FIRST_TRIAL_PART));
        if passes(other, 0, period).await
            && passes(other, first_bytes, uploads_time(first_bytes) + asked_at.elapsed()).await
            && passes(other, TRIAL_BYTES, uploads_time(TRIAL_BYTES).div_f64(SPEED_UP_MIN)).await
        {
            return other;
        }
    }
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeSet;

    use tokio::time::timeout;

    use super::*;

    const MIB: usize = 1 << 20;

    /// An upload to coordinator 0, and the ways to the other two. Rates are in Mbit/s.
    #[derive(Clone, Copy)]
    struct Links {
        body_mib: usize,
        upload_rate: f64,
        trial_rates: [f64; 2],
        round_trip_ms: u64,
    }

    const CRAWLING: Links = Links { body_mib: 16, upload_rate: 4.0, trial_rates: [200.0; 2], round_trip_ms: 1 };

    /// The coordinator to which the client turns before its upload ends, with the second in which it does so, and all its trials' bytes.
    /// A trial that times out is sent whole, as from a socket's buffer, and its connection is lost.
    async fn turn(links: Links) -> (Option<(usize, u64)>, usize) {
        let (began, body_bytes) = (Instant::now(), links.body_mib * MIB);
        let time_of = |bytes: usize, rate: f64| Duration::from_secs_f64(8e-6 * bytes as f64 / rate);
        let upload = || ((began.elapsed().as_secs_f64() * links.upload_rate / 8e-6) as usize, body_bytes);
        let (trial_bytes, connected) = (&Cell::new(0), &RefCell::new(BTreeSet::new()));
        let passes = |other: usize, bytes, time_max| async move {
            trial_bytes.set(trial_bytes.get() + bytes);
            // TCP and TLS each take a round trip to connect.
            let round_trips = if connected.borrow_mut().remove(&other) { 1 } else { 3 };
            let time =
                Duration::from_millis(round_trips * links.round_trip_ms) + time_of(bytes, links.trial_rates[other - 1]);
            timeout(time_max, sleep(time)).await.is_ok() && connected.borrow_mut().insert(other)
        };
        let quicker = timeout(time_of(body_bytes, links.upload_rate), find_quicker(1..3, upload, passes)).await;
        (quicker.ok().map(|quicker| (quicker, began.elapsed().as_secs())), trial_bytes.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_leaves_a_crawling_coordinator_at_its_first_trial_however_far_it_is() {
        for round_trip_ms in [1, 80, 160] {
            assert_eq!(turn(Links { round_trip_ms, ..CRAWLING }).await.0, Some((1, 1)), "{round_trip_ms} ms away");
        }
        assert_eq!(turn(Links { round_trip_ms: 300, ..CRAWLING }).await.0, Some((1, 2)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_turns_only_to_a_coordinator_that_is_far_quicker() {
        assert_eq!(turn(Links { trial_rates: [4.0, 200.0], ..CRAWLING }).await.0.map(|(to, _)| to), Some(2));
        assert_eq!(turn(Links { trial_rates: [7.0; 2], ..CRAWLING }).await.0, None);
    }

    /// A trial shares the client's link with the upload, and so has half of it at best.
    #[tokio::test(start_paused = true)]
    async fn a_client_with_a_slow_link_of_its_own_stays_and_sends_little_in_vain() {
        for (body_mib, upload_rate) in [(12, 2.0), (12, 7.0), (40, 4.0), (40, 20.0)] {
            let links = Links { body_mib, upload_rate, trial_rates: [upload_rate / 2.0; 2], round_trip_ms: 1 };
            let (turned, trial_bytes) = turn(links).await;
            assert_eq!(turned, None);
            assert!((1..=body_mib * MIB / 16).contains(&trial_bytes), "{trial_bytes} bytes for {body_mib} MiB");
        }
    }

    /// Its round trips hide how slowly the small trial goes, so it may send a full one. But the periods double.
    #[tokio::test(start_paused = true)]
    async fn a_client_that_is_both_slow_and_far_stays_and_sends_few_full_trials() {
        let links = Links { body_mib: 40, upload_rate: 4.0, trial_rates: [2.0; 2], round_trip_ms: 160 };
        let (turned, trial_bytes) = turn(links).await;
        assert_eq!(turned, None);
        assert!(trial_bytes <= 40 * MIB / 8, "{trial_bytes} bytes");
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_will_soon_end_gets_no_trial() {
        assert_eq!(turn(Links { body_mib: 8, ..CRAWLING }).await, (None, 0), "little is left");
        let quick = Links { body_mib: 30, upload_rate: 100.0, trial_rates: [1000.0; 2], ..CRAWLING };
        assert_eq!(turn(quick).await, (None, 0), "it takes less than two more periods");
    }
}
