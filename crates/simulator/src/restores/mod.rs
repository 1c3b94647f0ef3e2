//! A ledger under pairs of faults, with an operator who backs it up and restores it.
//!
//! [`Scenario::disasters`](crate::Scenario::disasters) keeps out every pair of faults that can lose data. This world draws those
//! pairs, and demands that nothing is lost while it has a sound copy. The ledger, its backups and its recovery are the real
//! ones. There is no fleet and no scheduler: a leader makes each proof itself, from the body and the seed that its ledger gives it.

mod clients;
mod coordinator;
mod copies;
mod episodes;
mod mount;
mod operator;
mod referee;
mod site;

use std::collections::BTreeSet;
use std::rc::Rc;

use tokio::task::{LocalSet, spawn_local};

use self::site::Site;
use crate::{Defect, Violation};

/// One run. Changing how it draws changes what every seed means.
#[derive(Clone, Copy, Debug, Default)]
pub struct Restores {
    /// Decides everything.
    pub seed: u64,
    /// A safeguard to leave out, to show that its absence is noticed.
    pub defect: Option<Defect>,
    /// Whether to print each step.
    pub is_traced: bool,
}

/// What a run did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Course {
    /// The name of each kind of fault, command and result that it reached.
    pub reached: BTreeSet<&'static str>,
    /// A digest of every step, to show that a replay takes the same ones.
    pub trace: u64,
}

impl Restores {
    /// The run of this seed.
    pub fn of(seed: u64) -> Restores {
        Restores { seed, ..Restores::default() }
    }

    /// Plays it to its end, or to the first broken promise.
    pub fn run(self) -> Result<Course, Violation> {
        LocalSet::new().block_on(&crate::paused_runtime(), async {
            let site = Rc::new(Site::new(self));
            spawn_local(site.clone().keep_reading());
            for _ in 0..site.pick(&[1, 2, 3]) {
                spawn_local(site.clone().keep_submitting());
            }
            tokio::select! {
                biased;
                () = site.has_failed.notified() => {}
                () = site.play() => {}
            }
            site.violation.take().map_or_else(|| Ok(site.course.take()), Err)
        })
    }
}
