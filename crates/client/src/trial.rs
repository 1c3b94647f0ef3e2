//! Telling a coordinator that takes a body slowly from a slow link of the client's own.
//!
//! Both answer small questions at once, so only a second copy shows which it is. That copy is a *trial*: it is broken off
//! after a few seconds unless it moves much faster, since it would otherwise share the link to the end.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::progress::Progress;

/// How long an upload moves before the first trial, and between two trials.
pub(crate) const TRIAL_PERIOD: Duration = Duration::from_secs(30);
/// A new connection fills its buffers at once, however slow it is. So its speed is measured only after this long.
const WARM_UP_TIME: Duration = Duration::from_secs(1);
const MEASURED_TIME: Duration = Duration::from_secs(2);
/// A trial goes on if it is this many times as fast.
const SPEED_UP_MIN: f64 = 2.0;

/// The bytes a second of the fastest of these uploads, since their batch was sealed.
pub(crate) fn speed<'a>(uploads: impl Iterator<Item = &'a Progress>, sealed_at: Instant) -> f64 {
    uploads.map(|upload| upload.bytes_sent() as f64 / sealed_at.elapsed().as_secs_f64()).fold(0.0, f64::max)
}

/// Whether a trial is too slow to go on, beside uploads of this [`speed`]. One that has handed over all `bytes` is not.
pub(crate) async fn fails(trial: &Progress, speed: f64, bytes: usize) -> bool {
    sleep(WARM_UP_TIME).await;
    let before = trial.bytes_sent();
    sleep(MEASURED_TIME).await;
    let sent = trial.bytes_sent();
    sent < bytes && (sent - before) as f64 <= SPEED_UP_MIN * speed * MEASURED_TIME.as_secs_f64()
}
