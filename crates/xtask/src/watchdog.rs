//! Ends a step that has hung, and says what its processes were waiting for.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, bail};

use crate::processes::kill_all;

/// How long a step may take to fail once its processes are killed.
const GRACE: Duration = Duration::from_secs(60);

/// Does `work` on this thread, and fails if that takes longer than `time_max`.
///
/// If killing its processes does not end the work, this ends the whole program.
pub fn limit<T>(name: &str, time_max: Duration, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let own_thread = fs::canonicalize("/proc/thread-self")?;
    thread::scope(|scope| {
        let (working, ended) = mpsc::channel::<()>();
        let outlasts = move |time| ended.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        let watchdog = scope.spawn(move || {
            outlasts(time_max).then(|| {
                let processes = kill_all(&own_thread);
                if outlasts(GRACE) {
                    println!("== {name}: FAILED: it hung, and outlived these processes:{processes}");
                    std::process::exit(1);
                }
                processes
            })
        });
        let result = work();
        drop(working);
        let Some(processes) = watchdog.join().expect("the watchdog does not panic") else { return result };
        let ending = result.err().map(|error| format!("\n  | {error:#}")).unwrap_or_default();
        bail!("it hung, so these processes were killed:{processes}{ending}")
    })
}
