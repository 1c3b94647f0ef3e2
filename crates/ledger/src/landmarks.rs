//! A *landmark* is the last entry of a pack, with a later entry that is known to descend from it.
//!
//! That follows from their hashes. So a landmark never goes out of date, whichever chain it is held against.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::entry::Mark;
use crate::layout::Position;

const REMEMBERED_MAX: usize = 64;
/// The cache's disk may hang.
const CACHE_PATIENCE: Duration = Duration::from_secs(1);

/// A coordinator's cache, which has the last entry of every pack.
#[async_trait]
pub trait PackEnds: Send + Sync {
    /// The last entry of the pack that begins at `first`, and a descendant of that entry: the last one of the pack that begins
    /// at `later`, or else the last that is known.
    async fn pack_ends(&self, first: Position, later: Position) -> Option<(Mark, Mark)>;
}

#[derive(Default)]
pub struct Landmarks {
    pub cache: OnceLock<Arc<dyn PackEnds>>,
    /// Those at which long walks have ended.
    remembered: Mutex<BTreeMap<Position, (Mark, Mark)>>,
}

impl Landmarks {
    pub fn remember(&self, landmark: Mark, descendant: Mark) {
        let mut remembered = self.remembered.lock();
        if remembered.len() >= REMEMBERED_MAX {
            remembered.clear();
        }
        remembered.insert(landmark.position, (landmark, descendant));
    }

    /// The nearest landmarks from the pack that begins at `first` on. A descendant in the pack at `later` is the best.
    pub async fn near(&self, first: Position, later: Position) -> Vec<(Mark, Mark)> {
        let mut near = Vec::from_iter(self.remembered.lock().range(first..).next().map(|(_, &it)| it));
        if let Some(cache) = self.cache.get() {
            near.extend(timeout(CACHE_PATIENCE, cache.pack_ends(first, later)).await.ok().flatten());
        }
        near
    }
}
