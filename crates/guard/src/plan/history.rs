//! Which disks belong together, so that their logs can be compared.

use crate::quorum;
use crate::recovery::Recovery;
use crate::report::Report;

/// The ledger and the recovery to go on with. Logs can be compared only within one history.
#[derive(Clone, Copy)]
pub struct History {
    cluster_id: u64,
    recovery: Recovery,
}

impl History {
    /// `None` if no disk has a log, or the disks leave it in doubt.
    ///
    /// Ledgers have no order, so of several it is the one on most disks. Recoveries do: the latest may be on one disk alone.
    pub fn of(reports: &[Report]) -> Option<Self> {
        let placed = reports.iter().filter(|report| other_owner(reports, report).is_none());
        let disks: Vec<_> = placed.filter_map(|report| Some((report.log()?.cluster_id, report.recovery))).collect();
        let count = |cluster_id| disks.iter().filter(|&&(id, _)| id == cluster_id).count();
        let cluster_id =
            disks.iter().map(|&(id, _)| id).find(|&id| count(id) >= quorum(reports.len()).min(disks.len()))?;
        let recoveries = || disks.iter().filter(|&&(id, _)| id == cluster_id).map(|&(_, recovery)| recovery);
        let recovery = recoveries().max_by_key(|recovery| recovery.number)?;
        recoveries()
            .all(|other| other == recovery || other.number < recovery.number)
            .then_some(Self { cluster_id, recovery })
    }

    /// Why the log of `report` is of no use in this history, if it is not.
    pub fn objection(self, reports: &[Report], report: &Report) -> Option<String> {
        if report.log()?.cluster_id != self.cluster_id {
            Some("the disk of another ledger".into())
        } else if let Some(owner) = other_owner(reports, report) {
            Some(format!("the disk of member {owner}"))
        } else {
            (report.recovery != self.recovery).then(|| "a disk from before the last recovery".into())
        }
    }

    /// The reports, with each disk that is of no use counted as damaged.
    pub(super) fn usable(self, reports: &[Report]) -> Vec<Report> {
        let judge = |report| match self.objection(reports, report) {
            Some(why) => Report::as_damaged(report, why),
            None => report.clone(),
        };
        reports.iter().map(judge).collect()
    }

    /// Whether most disks are from before the recovery. An operator may have put them back, to undo it.
    pub fn is_disowned(self, reports: &[Report]) -> bool {
        let is_earlier = |report: &&Report| {
            report.log().is_some_and(|log| log.cluster_id == self.cluster_id) && report.recovery != self.recovery
        };
        reports.iter().filter(is_earlier).count() >= quorum(reports.len())
    }
}

/// The place of the member whose disk `report` has, if that is another. A young log does not yet name its own member.
fn other_owner(reports: &[Report], report: &Report) -> Option<usize> {
    let own = report.log()?;
    let others = reports.iter().filter_map(Report::log).filter(|log| log.cluster_id == own.cluster_id);
    let mut lists = [own].into_iter().chain(others).flat_map(|log| [&log.members_at_end, &log.members]);
    let url = &lists.find_map(|members| members.get(&own.member_id))?.peer_url;
    report.members.iter().position(|address| address.peer_url() == *url).filter(|&place| place != report.place)
}
