//! A guard's steps under rule 2: agreeing on a round with all the others, and starting as it says.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Guard, POLL_PERIOD};
use crate::detour::{self, Detour};
use crate::disk::{self, Disk};
use crate::process::{Birth, Etcd};
use crate::report::{Report, Round, Start, State};
use crate::{Error, admin};

const COMPLAINT_PERIOD: Duration = Duration::from_secs(15);

/// A round to which every guard has pledged itself, and in which this one has a part.
pub(super) struct Part {
    pub round: Round,
    /// Whether this member is the [learner that is to lead](Round::learner_to_lead).
    needs_promotion: bool,
}

impl Guard {
    /// Pledges to a round as soon as there is one, and returns it once all have pledged, if we have a part in it.
    pub(super) async fn wait_for_round(&self) -> Result<Part, Error> {
        let (mut complained, mut needs_promotion) = (Instant::now(), false);
        loop {
            if let Some(reports) = self.peers.reports().await {
                let pledge = self.report.borrow().pledge.clone();
                match pledge {
                    None => {
                        let round = Round::plan(&reports);
                        needs_promotion =
                            round.as_ref().and_then(|round| round.learner_to_lead(&reports)) == Some(self.me);
                        self.report.send_modify(|report| report.pledge = round);
                    }
                    Some(round) if round.sessions != Report::sessions(&reports) => {
                        return Err(Error::StartOver("a guard has left the round"));
                    }
                    Some(round) if round.starts[self.me] == Start::No => {}
                    Some(round) if reports.iter().all(|report| report.pledge.as_ref() == Some(&round)) => {
                        return Ok(Part { round, needs_promotion });
                    }
                    Some(_) => {}
                }
            }
            if complained.elapsed() > COMPLAINT_PERIOD {
                let status = admin::describe(&self.peers).await;
                tracing::warn!("this member cannot start yet:\n{status}");
                complained = Instant::now();
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// Rule 2: starts as the round says. A new cluster is founded this way too.
    pub(super) async fn take_part(&self, part: &Part, etcd: &mut Option<Etcd>) -> Result<Infallible, Error> {
        let round = &part.round;
        tracing::info!(plan = ?round.starts, "all the guards agree; starting");
        let detour = Detour::open(&self.peers.members, self.me, round).await?;
        let birth = match &round.starts[self.me] {
            Start::Founder => {
                self.keep_as_previous().await?;
                self.follow(round.recovery).await?;
                Birth::Found(round.sessions[0])
            }
            Start::FromDisk => {
                self.copies.pin_database().await?;
                self.copies.forget_flaw().await?;
                self.bodies.open(&self.copies).await?;
                self.bodies.take_from_copy().await?;
                self.sync_disk().await?;
                self.follow(round.recovery).await?;
                disk::length::withdraw_note(&self.copies.in_use()).await?;
                if part.needs_promotion {
                    disk::confirm_promotion(&self.copies.in_use()).await?;
                }
                // This fails if the disk has gone.
                Birth::Join(vec![detour.old_url.clone().unwrap_or_else(|| self.options.address().peer_url())])
            }
            Start::Blank(urls) => return self.start_blank(round, urls, &detour, etcd).await,
            Start::No => unreachable!("a guard with no part goes on waiting"),
        };
        self.report.send_modify(|report| report.state = State::Voting);
        let announce = async {
            // etcd drops a change of members while another is under way, so just one guard asks.
            if round.starts.iter().position(|start| *start == Start::FromDisk) == Some(self.me) {
                detour::announce(&self.peers, self.me, &round.moves).await;
            }
            std::future::pending().await
        };
        let etcd = etcd.insert(self.spawn(&birth, &detour).await?);
        tokio::select! {
            ended = self.tend(etcd) => ended,
            never = announce => never,
        }
    }

    /// Takes up a voter's place with an empty disk, after the members before us that do the same.
    ///
    /// Until an etcd has made its log, it accepts connections but answers nothing, and it waits with no time limit for
    /// each other member to say its version. So two that start together with empty disks wait for each other for ever.
    async fn start_blank(
        &self,
        round: &Round,
        urls: &[String],
        detour: &Detour,
        etcd: &mut Option<Etcd>,
    ) -> Result<Infallible, Error> {
        self.report.send_modify(|report| report.state = State::Learning);
        self.keep_as_previous().await?;
        self.note_replacement();
        self.follow(round.recovery).await?;
        // etcd ends if it cannot get the list of members, and its partner may need a while to read its log.
        sleep(Duration::from_secs(1) * self.backoff()).await;
        for place in (0..self.me).filter(|&place| matches!(round.starts[place], Start::Blank(_))) {
            // If that guard leaves the round instead, `watch` ends this session.
            while !self.peers.ask(place, None).await.is_ok_and(|report| report.state == State::Voting) {
                sleep(POLL_PERIOD).await;
            }
        }
        let etcd = etcd.insert(self.spawn(&Birth::Join(urls.to_vec()), detour).await?);
        let make_log = async {
            while disk::load(&self.copies.in_use()).await == Disk::Blank {
                sleep(POLL_PERIOD).await;
            }
        };
        tokio::select! {
            why = etcd.ended() => return Err(why),
            () = make_log => {}
        }
        self.report.send_modify(|report| report.state = State::Voting);
        self.tend(etcd).await
    }
}
