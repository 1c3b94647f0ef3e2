//! Which coordinators there are, and when each was last heard from. It is only shown, and nothing is decided by it.
//!
//! No coordinator is told the others' names: the ledger names only the leader. So each standby checks in with the
//! leader every second, and gets the leader's list in return. The next leader then knows of the one that died.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tutti_api::Coordinator;

/// How often a standby checks in.
pub(crate) const CHECK_IN_PERIOD: Duration = Duration::from_secs(1);
/// After this long a coordinator counts as down. A change of leader takes less.
const SILENCE_MAX: Duration = Duration::from_secs(6);
/// After this long it is taken to have been removed.
const MEMORY_MAX: Duration = Duration::from_secs(24 * 3600);
const COORDINATORS_MAX: usize = 16;

pub(crate) struct Roster {
    name: String,
    url: String,
    /// What was last heard of each other coordinator, and when that came.
    others: Mutex<BTreeMap<String, (Coordinator, Instant)>>,
}

impl Roster {
    /// The roster of the coordinator with this name, whose clients reach it at `url`.
    pub fn new(name: String, url: String) -> Self {
        Roster { name, url, others: Mutex::default() }
    }

    /// This coordinator, as it describes itself.
    pub fn own_entry(&self, workers_linked: u32) -> Coordinator {
        let release = tutti_protocol::RELEASE.into();
        Coordinator { name: self.name.clone(), url: self.url.clone(), release, workers_linked, up: true, silent_ms: 0 }
    }

    /// Every coordinator, this one too, by name.
    pub fn list(&self, workers_linked: u32, now: Instant) -> Vec<Coordinator> {
        let aged = |heard: &(Coordinator, Instant)| {
            let silence = silence(heard, now);
            Coordinator { up: silence < SILENCE_MAX, silent_ms: silence.as_millis() as u64, ..heard.0.clone() }
        };
        let mut others = self.lock();
        others.retain(|_, heard| silence(heard, now) < MEMORY_MAX);
        let mut list: Vec<_> = others.values().map(aged).chain([self.own_entry(workers_linked)]).collect();
        list.sort_by(|a, b| a.name.cmp(&b.name));
        list
    }

    /// Keeps whichever of these entries are fresher than what is known. A full roster forgets the longest silent.
    pub fn learn(&self, entries: impl IntoIterator<Item = Coordinator>, now: Instant) {
        let mut others = self.lock();
        for entry in entries.into_iter().filter(|entry| entry.name != self.name) {
            let heard = (entry, now);
            if others.get(&heard.0.name).is_none_or(|known| silence(&heard, now) <= silence(known, now)) {
                others.insert(heard.0.name.clone(), heard);
            }
            if others.len() >= COORDINATORS_MAX {
                let stalest = others.values().max_by_key(|heard| silence(heard, now)).map(|heard| heard.0.name.clone());
                others.retain(|name, _| Some(name) != stalest.as_ref());
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, (Coordinator, Instant)>> {
        self.others.lock().expect("no holder of the lock panics")
    }
}

fn silence((entry, received): &(Coordinator, Instant), now: Instant) -> Duration {
    Duration::from_millis(entry.silent_ms).saturating_add(now.saturating_duration_since(*received))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(name: &str) -> Roster {
        Roster::new(name.into(), format!("http://{name}"))
    }

    fn states(roster: &Roster, now: Instant) -> Vec<String> {
        let state = |entry: Coordinator| format!("{} {}", entry.name, if entry.up { "up" } else { "down" });
        roster.list(0, now).into_iter().map(state).collect()
    }

    #[test]
    fn the_next_leader_knows_of_the_one_that_died_until_it_is_forgotten() {
        let [a, b, c] = ["a", "b", "c"].map(roster);
        let start = Instant::now();
        a.learn([b.own_entry(0), c.own_entry(0)], start);
        let stderr_tail = a.list(0, start);
        b.learn(stderr_tail.clone(), start);

        let later = start + SILENCE_MAX;
        b.learn([c.own_entry(0)], later);
        assert_eq!(states(&b, later), ["a down", "b up", "c up"]);
        b.learn(a.list(0, later).into_iter().filter(|entry| entry.name == "c"), later);
        assert_eq!(states(&b, later)[2], "c up", "older news changes nothing");
        assert_eq!(states(&b, start + MEMORY_MAX), ["b up", "c down"]);
    }

    #[test]
    fn a_full_roster_forgets_the_longest_silent() {
        let own = roster("own");
        let start = Instant::now();
        for k in 0..100 {
            own.learn([roster(&format!("{k:02}")).own_entry(0)], start + Duration::from_secs(k));
        }
        let list = own.list(0, start);
        assert_eq!((list.len(), &*list[0].name), (COORDINATORS_MAX, "85"));
    }
}
