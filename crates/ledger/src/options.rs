//! What a coordinator tells its ledger.

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tutti_records::{BatchId, LastIds, State};
use tutti_store::Store;

use crate::layout::PACK_ENTRIES;

/// Whether a stored outcome is a proof of this queue's batch, under one of the state's keys.
pub type ReceiptCheck = dyn Fn(&State, &str, BatchId, &Bytes) -> bool + Send + Sync;

/// One coordinator's settings. All time is tokio's, so a paused runtime is a virtual clock.
#[derive(Clone)]
pub struct Options {
    /// Its mirror's number.
    pub number: u8,
    /// Its name, for its terms.
    pub name: String,
    /// Where the others reach it, for its terms.
    pub address: String,
    /// The cache's file. Without one, the cache is in memory, and the ledger uses no thread.
    pub cache: Option<PathBuf>,
    /// The folder of `--mark-file`.
    pub mark: Option<Arc<dyn Store>>,
    /// That file's name.
    pub mark_name: String,
    /// How often things are done.
    pub periods: Periods,
    /// How many entries a pack holds. Only tests change this, and then for every coordinator and command alike.
    pub pack_entries: u64,
    /// A lost id turns into an abandoned proof only if the proof passes this.
    pub is_receipt_sound: Arc<ReceiptCheck>,
    /// The ids that an earlier version's mark shows to have been given out. The ledger halts unless it has given out as many.
    pub earlier_ids: LastIds,
    /// Tells this process's tests of the archive apart from any other's.
    pub nonce: u64,
}

/// How often things are done.
#[derive(Clone, Copy, Debug)]
pub struct Periods {
    /// Between two heartbeats.
    pub heartbeat: Duration,
    /// How long most coordinators must have heard no able leader before one bids. It allows for a heartbeat that TCP sends
    /// again after 200 ms, and is about what the members take to replace a leader of their own.
    pub silence: Duration,
    /// Between two readings of the archive's label.
    pub probe: Duration,
    /// Between two comparisons of a copy's slots and bodies with the chain.
    pub tend: Duration,
    /// The same for its newest packs and some older ones, and for the contents of its slots.
    pub tend_packs: Duration,
    /// Between two objects that are read in search of damage.
    pub scrub: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            number: 0,
            name: "coordinator".into(),
            address: String::new(),
            cache: None,
            mark: None,
            mark_name: String::new(),
            periods: Periods::default(),
            pack_entries: PACK_ENTRIES,
            is_receipt_sound: Arc::new(|_, _, _, _| false),
            earlier_ids: LastIds::default(),
            nonce: RandomState::new().hash_one(0),
        }
    }
}

impl Default for Periods {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(100),
            silence: Duration::from_millis(350),
            probe: Duration::from_secs(1),
            tend: Duration::from_secs(10),
            tend_packs: Duration::from_secs(600),
            scrub: Duration::from_secs(5),
        }
    }
}
