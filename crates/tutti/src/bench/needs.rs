//! What a benchmark's faults need of the cluster that it starts.

use anyhow::{Result, bail, ensure};

use super::faults::Fault;
use crate::local;

/// Half of the workers, unless a flag says otherwise.
const SPOT_PERCENT: u32 = 50;

/// The cluster of these options, with spot workers if the faults strike any. It is an error if it could not outlast them.
pub fn cluster_for(faults: &[Fault], options: local::Options) -> Result<local::Options> {
    let any = |strikes: fn(Fault) -> bool| faults.iter().copied().any(strikes);
    let coordinators = options.coordinators.unwrap_or(1);
    ensure!(coordinators > 1 || !any(Fault::strikes_leader), "a leader's fault needs --coordinators 3");
    let zones = options.zones.unwrap_or(coordinators as u32);
    let has_zones = zones >= 3 && options.workers != Some(1);
    ensure!(has_zones || !any(Fault::strikes_zone), "a zone's fault needs several workers, and --zones 3 or more");
    let spot_percent = options.spot_percent.or(any(Fault::strikes_spot).then_some(SPOT_PERCENT));
    ensure!(spot_percent != Some(0) || !any(Fault::strikes_spot), "churn needs a --spot-percent above 0");
    Ok(local::Options { spot_percent, ..options })
}

/// A batch's fault is repaired only once its proof is out, so some worker must be left to make that proof.
pub fn check_workers(faults: &[Fault], workers: u32) -> Result<()> {
    match faults.iter().find(|fault| workers < 2 && fault.takes_a_worker()) {
        Some(fault) => bail!("--fault {} would leave no worker; give --workers 2 or more", fault.name()),
        None => Ok(()),
    }
}
