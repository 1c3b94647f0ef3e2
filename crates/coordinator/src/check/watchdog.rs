//! Holds a check to its limits, from the main thread of the process that runs it.
//!
//! The time that counts is the processor time used, plus the time for which the circuit's code chose to sleep, as in a
//! deadlock. So waiting for a core on a crowded host, a disk or the key store, or being paused, never
//! counts against a batch.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use procfs::process::Process;
use tutti_circuit::{AssetHash, AssetSource, Unavailable};
use tutti_keys::KeyStore;

use super::message::{Limits, Reply};

/// A core can fill some tens of MiB in this time, which is how far a check may pass its limit on memory.
const POLL_PERIOD: Duration = Duration::from_millis(20);

static STORE_READS_UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

/// The key store, wrapped so that time spent waiting for it does not count against the check's limit.
pub(super) struct UntimedKeyStore(pub KeyStore);

impl AssetSource for UntimedKeyStore {
    fn read(&self, name: &str, hash: &AssetHash) -> Result<Bytes, Unavailable> {
        STORE_READS_UNDER_WAY.fetch_add(1, Ordering::Relaxed);
        let read = self.0.read(name, hash);
        STORE_READS_UNDER_WAY.fetch_sub(1, Ordering::Relaxed);
        read
    }
}

pub(super) struct Watchdog {
    process: Process,
    time_max: Duration,
    memory_mib_max: u64,
}

impl Watchdog {
    /// What the process has used until now does not count.
    pub fn start(limits: Limits) -> Result<Watchdog> {
        let process = Process::myself()?;
        let time_max = processor_time(&process)?.saturating_add(Duration::from_secs(limits.seconds));
        let memory_mib_max = memory_mib(&process)?.saturating_add(limits.memory_mib);
        Ok(Watchdog { process, time_max, memory_mib_max })
    }

    /// The check's own reply, or the limit that it passed first.
    pub fn wait_for(&self, finish: &Receiver<Reply>) -> Result<Reply> {
        let mut asleep = Duration::ZERO;
        loop {
            if let Ok(reply) = finish.recv_timeout(POLL_PERIOD) {
                return Ok(reply);
            }
            // One period, however long the wait really was: the whole process may have been paused.
            if STORE_READS_UNDER_WAY.load(Ordering::Relaxed) == 0 && self.are_other_threads_asleep()? {
                asleep += POLL_PERIOD;
            }
            if processor_time(&self.process)? + asleep > self.time_max {
                return Ok(Reply::OutOfTime);
            }
            if memory_mib(&self.process)? > self.memory_mib_max {
                return Ok(Reply::OutOfMemory);
            }
        }
    }

    fn are_other_threads_asleep(&self) -> Result<bool> {
        let mut others = self.process.tasks()?.flatten().filter(|thread| thread.tid != self.process.pid);
        Ok(others.all(|thread| thread.stat().is_ok_and(|stat| stat.state == 'S')))
    }
}

fn processor_time(process: &Process) -> Result<Duration> {
    let stat = process.stat()?;
    Ok(Duration::from_millis((stat.utime + stat.stime) * 1000 / procfs::ticks_per_second()))
}

fn memory_mib(process: &Process) -> Result<u64> {
    let status = process.status()?;
    let resident_kib = status.vmrss.context("the kernel does not say how much memory a process has")?;
    Ok((resident_kib + status.vmswap.unwrap_or(0)) >> 10)
}
