//! Whether a worker has all that it was told to fetch.

use tutti_protocol::NamedKeys;

use super::Agenda;

impl<S> Agenda<S> {
    /// Whether the worker has opened the sets of keys in service, and has no key of theirs left to fetch. Sets that it
    /// cannot prove with are passed over, unless it can prove with none.
    pub fn has_its_keys(&self) -> bool {
        let Some(sets) = self.key_sets() else { return false };
        let is_unable = |set: &NamedKeys| self.troubled_sets.contains_key(&set.id());
        let is_whole = |set: &NamedKeys| {
            self.is_open(set.id()) && self.keys.get(&set.srs).is_none_or(|keys| keys.to_fetch.is_empty())
        };
        sets.iter().all(|set| is_whole(set) || is_unable(set)) && (sets.is_empty() || sets.iter().any(is_whole))
    }
}
