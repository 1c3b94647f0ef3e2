//! A guard's steps under rule 1: joining the working members as a new member.

use std::convert::Infallible;

use super::{Guard, STALL_MAX, persist};
use crate::detour::Detour;
use crate::mending::mend;
use crate::process::{self, Birth, Etcd};
use crate::rejoin::Clearance;
use crate::relief::Relief;
use crate::report::{Report, State};
use crate::{Error, promotion, rejoin, upkeep};

impl Guard {
    pub(super) async fn wait_for_others(&self) -> Clearance {
        // Only one member may be out at a time, so the slow part comes first if it can.
        if self.bodies.is_open() {
            self.copy_bodies().await;
        }
        // A member that has been relieved itself waits longer, so two slow ones do not relieve each other for ever.
        let relief = Relief::after(STALL_MAX * (1 + 2 * self.report.borrow().failures.min(self.backoff())));
        let clear = || persist("cannot join the other members yet", || self.clear(&relief));
        let clearance = clear().await;
        let Report { failures, trouble, .. } = self.report.borrow().clone();
        // The source may have damage that no check knows. The fault may as well be ours, so it is changed ever more rarely.
        if trouble.is_none() || failures < 2 || !failures.is_power_of_two() {
            return clearance;
        }
        tracing::warn!(failures, "joining keeps failing, so another member is asked to lead, and to be copied from");
        upkeep::hand_over(&self.peers, clearance.source.place).await.ok();
        clear().await
    }

    /// Checks that this member may join the others. Damage that they all have is first mended from this member's copies.
    async fn clear(&self, relief: &Relief) -> Result<Clearance, Error> {
        let source = rejoin::check_source(&self.peers, self.me).await?;
        let etcd = &self.peers.etcd[source.place];
        if source.shared_flaw.is_some()
            && mend(etcd, &[vec![self.copies.in_use()], self.copies.earlier().await?].concat()).await?
        {
            return Err(Error::StartOver("the others' copies have just been mended"));
        }
        // Once this member has left, its disk counts for nothing in a round, and no other member can join until it has.
        let freeable_bytes = self.copies.freeable_bytes(&self.ledger, etcd, source.shared_flaw.as_deref());
        rejoin::check_room(etcd, &self.options.data_dir, freeable_bytes).await?;
        relief.give_if_due(&self.peers, self.me, etcd).await?;
        rejoin::clear(&self.peers, self.me, source).await
    }

    /// Rule 1 of the crate's two: joins the working members as a new member.
    pub(super) async fn rejoin(&self, clearance: &Clearance, etcd: &mut Option<Etcd>) -> Result<Infallible, Error> {
        tracing::info!("the others work; joining them as a new member");
        self.report.send_modify(|report| report.state = State::Learning);
        let id = rejoin::enrol(&self.peers, self.me, clearance).await?;
        self.keep_as_previous().await?;
        self.note_replacement();
        let (source, shared_flaw) = (&self.peers.etcd[clearance.source.place], clearance.source.shared_flaw.as_deref());
        if let Err(error) = self.copies.thin_previous(&self.ledger, source, shared_flaw).await {
            tracing::warn!(%error, "cannot delete the copies of earlier attempts");
        }
        self.follow(clearance.source.recovery).await?;
        self.copy_bodies().await;
        let dir = self.copies.in_use();
        self.learn_until(promotion::wait_until_enrolled(&dir), &Birth::join_all(&self.options), etcd).await?;
        while !promotion::promote(&self.peers, &clearance.working, id).await {
            tracing::info!("this member is too far behind to vote yet");
            let is_current = promotion::wait_until_current(&self.peers.etcd[self.me]);
            self.learn_until(is_current, &self.rebirth(id).await?, etcd).await?;
        }
        tracing::info!("caught up, and voting");
        let etcd = etcd.insert(self.spawn(&self.rebirth(id).await?, &Detour::default()).await?);
        self.report.send_modify(|report| report.state = State::Voting);
        self.tend(etcd).await
    }

    /// Runs etcd as a learner until it has `caught_up`, and stops it.
    async fn learn_until(
        &self,
        caught_up: impl Future<Output = ()>,
        birth: &Birth,
        etcd: &mut Option<Etcd>,
    ) -> Result<(), Error> {
        let learner = etcd.insert(self.spawn(birth, &Detour::default()).await?);
        tokio::select! {
            why = learner.ended() => return Err(why),
            () = caught_up => {}
        }
        etcd.take().expect("it was put there").kill().await;
        Ok(())
    }

    /// How to start the new member `id` again. It has not voted yet, so any disk that holds its enrolment will do.
    async fn rebirth(&self, id: u64) -> Result<Birth, Error> {
        persist("the learner has not stopped yet", || process::check_stopped(&self.options)).await;
        if promotion::enrolled_id(&self.copies.in_use()).await != Some(id) {
            return Err(Error::StartOver("the new member's disk has changed"));
        }
        Ok(Birth::Join(vec![self.options.address().peer_url()])) // This fails if the disk has gone.
    }

    async fn copy_bodies(&self) {
        if !self.report.borrow().has_bodies {
            let copy = async || {
                rejoin::working_quorum(&self.peers, self.me).await?;
                self.bodies.catch_up().await
            };
            persist("cannot join the other members yet", copy).await;
        }
    }
}
