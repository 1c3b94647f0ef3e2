//! The wall clock that this thread's ledgers read. It follows the virtual clock.

use std::cell::Cell;

use tokio::time::Instant;
use tutti_ledger::Options;
use tutti_protocol::LedgerId;

/// What the wall clock shows as a run begins.
const BEGINNING_MS: u64 = 1_800_000_000_000;

thread_local! {
    /// When this thread's run began. [`Options::new_id`] takes no closure.
    static BEGAN: Cell<Instant> = Cell::new(Instant::now());
}

pub fn start() {
    BEGAN.set(Instant::now());
}

pub fn options() -> Options {
    let new_id = || LedgerId { made_ms: BEGINNING_MS + BEGAN.get().elapsed().as_millis() as u64, random: 0 };
    Options { new_id, ..Options::default() }
}
