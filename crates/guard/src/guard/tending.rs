//! What a guard does while its etcd runs, and when it stops that etcd.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Guard, STALL_MAX};
use crate::inspection::Inspection;
use crate::process::Etcd;
use crate::undo::Undo;
use crate::{Error, disk, giving_way, quorum, upkeep, witness};

const PROBE_PERIOD: Duration = Duration::from_millis(400);

impl Guard {
    pub(super) async fn tend(&self, etcd: &mut Etcd) -> Result<Infallible, Error> {
        let Self { peers, me, copies, ledger, report, scrub_wanted, .. } = self;
        let inspection = Inspection { peers, me: *me, copies, ledger, report, scrub_wanted };
        let giving_way = giving_way::GivingWay {
            peers,
            me: *me,
            ledger,
            dir: &self.options.data_dir,
            report,
            etcd: etcd.pausable(),
        };
        tokio::select! {
            why = etcd.ended() => Err(why),
            why = witness::watch(peers, *me) => Err(why),
            flaw = inspection.run() => {
                self.copies.note_flaw(&flaw).await;
                upkeep::hand_over(peers, *me).await.ok();
                Err(Error::Flaw(flaw))
            }
            never = self.note_length() => match never {},
            never = self.bodies.keep_copying() => match never {},
            never = giving_way.run() => match never {},
            never = upkeep::keep(peers, *me, Undo::new(copies.in_use()), self.options.quota_mib << 20) => match never {},
        }
    }

    async fn note_length(&self) -> Infallible {
        while !(self.peers.works(self.me).await && disk::length::note(&self.copies.in_use()).await.is_ok()) {
            sleep(PROBE_PERIOD).await;
        }
        std::future::pending().await
    }

    /// Returns when our etcd should stop for a round. Never while a guard is silent, since a round needs them all.
    /// etcd has `delay` longer than usual to begin working.
    pub(super) async fn watch(&self, mut delay: Duration) -> Error {
        let mut worked = Instant::now();
        loop {
            sleep(PROBE_PERIOD).await;
            if self.peers.works(self.me).await {
                (worked, delay) = (Instant::now(), Duration::ZERO);
                self.report.send_modify(|report| (report.failures, report.trouble, report.order) = (0, None, None));
                self.order.send_if_modified(|order| {
                    *order = None;
                    false // This is no new order, so the session goes on.
                });
            } else if let Some(reports) = self.peers.reports().await {
                if reports.iter().filter(|report| report.will_vote()).count() < quorum(reports.len()) {
                    return Error::StartOver("too few members run to make a quorum");
                }
                if worked.elapsed() > STALL_MAX * self.backoff() + delay {
                    return Error::StartOver("etcd has not worked for a long time");
                }
            } else {
                worked = Instant::now(); // A silent guard explains the trouble.
            }
        }
    }
}
