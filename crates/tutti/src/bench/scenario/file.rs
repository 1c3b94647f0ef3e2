//! What a scenario's file says. Its times are whole seconds, from when the first timed batch opens.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tutti_records::{DEFAULT_QUEUE, check_queue_name};

use crate::bench::faults::Fault as Kind;
use crate::files;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Batches open for this long.
    pub duration: u32,
    /// The fleet, at full scale.
    pub workers: u32,
    /// Every batch that is sealed in this stretch is full.
    #[serde(default)]
    pub full: Range<u32>,
    /// How full the other batches are, as pairs of a second and a percentage, with straight lines between them. With
    /// none, each is as full as chance has it.
    #[serde(default)]
    pub demand: Vec<(u32, u32)>,
    pub rollups: Vec<Rollups>,
    #[serde(default)]
    pub faults: Vec<Faults>,
}

/// Rollups that are alike, and share a set of keys.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollups {
    pub queues: Vec<String>,
    /// `payments`, which is the default, or `rollup`.
    pub circuit: Option<String>,
    /// The most in a batch, at full scale.
    pub payments: u32,
    #[serde(default)]
    pub blobs: bool,
    /// How many sizes the keys have at full scale. A smaller scale has fewer.
    pub sizes: Option<u32>,
    pub cadence: NonZeroU32,
    pub deadline: u32,
    /// Whether the queues' seals are spread evenly over the cadence. Otherwise they come together.
    #[serde(default)]
    pub stagger: bool,
}

/// The times at which one kind of fault strikes.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Faults {
    pub fault: Fault,
    pub at: Vec<u32>,
    /// Each strikes again this often.
    pub every: Option<NonZeroU32>,
    /// How long each lasts.
    #[serde(rename = "for")]
    pub length: NonZeroU32,
}

/// bench/README.md describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    Churn,
    SlowWorker,
    KillLeader,
    SlowZone,
    LoseZone,
    LoseOtherZone,
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&files::read_text(path)?).with_context(|| format!("{} is no scenario", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let scenario: Scenario = toml::from_str(text)?;
        ensure!(!scenario.rollups.is_empty(), "it has no rollups");
        ensure!(scenario.demand.is_sorted_by(|a, b| a.0 < b.0), "the seconds of its demand must rise");
        // A new cluster has this queue from its start, with the first keys.
        let is_misplaced = scenario.rollups[1..].iter().flat_map(|it| &it.queues).any(|name| name == DEFAULT_QUEUE);
        ensure!(!is_misplaced, "the queue `{DEFAULT_QUEUE}` can only be among its first [[rollups]]");
        let mut names = BTreeSet::new();
        for rollups in &scenario.rollups {
            ensure!(!rollups.queues.is_empty(), "each of its [[rollups]] needs a queue");
            ensure!(rollups.cadence.get() <= scenario.duration, "its duration is shorter than a cadence");
            for name in &rollups.queues {
                check_queue_name(name).map_err(anyhow::Error::msg)?;
                ensure!(names.insert(name), "it names the queue `{name}` twice");
            }
        }
        Ok(scenario)
    }

    /// Its faults, as `--fault` names them.
    pub fn kinds_of_fault(&self) -> Vec<Kind> {
        self.faults.iter().map(|it| it.fault.into()).collect()
    }

    /// How full a batch that is sealed at this second is, in percent, unless that is left to chance.
    pub fn percent_at(&self, second: u32) -> Option<f64> {
        if self.full.contains(&second) {
            return Some(100.0);
        }
        let next = self.demand.partition_point(|&(at, _)| at <= second);
        let &(since, from) = self.demand.get(next.saturating_sub(1))?;
        let &(until, to) = self.demand.get(next).unwrap_or(&(since, from));
        let share = f64::from(second.saturating_sub(since)) / f64::from((until - since).max(1));
        Some(f64::from(from) + (f64::from(to) - f64::from(from)) * share)
    }
}

impl From<Fault> for Kind {
    fn from(fault: Fault) -> Kind {
        match fault {
            Fault::Churn => Kind::Churn,
            Fault::SlowWorker => Kind::Slow,
            Fault::KillLeader => Kind::KillLeader,
            Fault::SlowZone => Kind::SlowZone,
            Fault::LoseZone => Kind::LoseZone,
            Fault::LoseOtherZone => Kind::LoseOtherZone,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_runs_straight_between_its_points_and_level_beyond_them() {
        let text = "duration = 9\nworkers = 1\nfull = { start = 50, end = 60 }\ndemand = [[10, 80], [20, 40]]\n\
                    rollups = [{ queues = ['a'], payments = 1, cadence = 1, deadline = 1 }]";
        let scenario = Scenario::parse(text).unwrap();
        let percents = [0, 10, 15, 20, 40, 50].map(|second| scenario.percent_at(second).unwrap());
        assert_eq!(percents, [80.0, 80.0, 60.0, 40.0, 40.0, 100.0]);
    }

    #[test]
    fn a_scenario_may_be_in_utf_16_as_the_settings_may() {
        let text = "\u{feff}duration = 9\nworkers = 1\nrollups = [{ queues = ['a'], payments = 1, cadence = 1, deadline = 1 }]";
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
        assert_eq!(Scenario::read(file.path()).unwrap().duration, 9);
    }

    #[test]
    fn the_shipped_scenario_is_valid_and_a_mistake_in_it_is_named() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/scenarios/sixteen-rollups.toml");
        assert_eq!(Scenario::read(&path).unwrap().rollups.iter().flat_map(|it| &it.queues).count(), 16);
        for (right, wrong, words) in [
            ("stagger", "staggered", "unknown field `staggered`"),
            ("\"small-2\"", "\"small-1\"", "`small-1` twice"),
            ("small-2", "default", "among its first"),
            ("cadence = 60", "cadence = 0", "nonzero"),
            ("duration = 1200", "duration = 59", "shorter than a cadence"),
            ("[\"default\"]", "[]", "needs a queue"),
        ] {
            let text = std::fs::read_to_string(&path).unwrap().replace(right, wrong);
            let error = Scenario::parse(&text).unwrap_err().to_string();
            assert!(error.contains(words), "{error}");
        }
    }
}
