//! Noticing that the coordinator which has an upload is silent, slow or replaced, while another is not.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, select_all};
use futures::stream::{FuturesUnordered, StreamExt};
use reqwest::Method;
use tokio::time::sleep;
use tutti_api::{ROLE_HEADER, Role};

use crate::Client;
use crate::request::{HEDGE_DELAY, Request};

/// The pause between two questions to the coordinator that has an upload, to see that it is still there.
pub(crate) const PROBE_PERIOD: Duration = Duration::from_millis(100);
/// A question that has had no answer for this long is asked again, on a new connection.
const PROBE_TIME_MAX: Duration = Duration::from_secs(30);
/// How long it gets to answer before it is left for any other.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// The same, before it is left for one that leads. With a pause before, that is less than a change of leader takes.
const SILENCE_BESIDE_LEADER_MAX: Duration = Duration::from_millis(200);
/// How often the others are then asked whether they lead.
const SEARCH_PERIOD: Duration = Duration::from_millis(20);
/// A coordinator is slow if another answers first, though asked this much later, so many times in a row.
const HEAD_START: Duration = Duration::from_millis(100);
const SLOW_ANSWERS_MAX: u32 = 6;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Lag {
    #[error("has stopped answering")]
    Silent,
    #[error("answers slowly")]
    Slow,
    #[error("has been replaced, or is cut off from the leader")]
    Replaced,
}

impl Client {
    /// Looks for the leader and asks it first from now on, which saves a large batch one hop. It may find none.
    pub async fn prefer_leader(&self) {
        let all = || 0..self.urls.len();
        // A coordinator that is silent may be a leader that is about to be replaced. So the others are asked again meanwhile.
        let mut searches = FuturesUnordered::from_iter(all().map(|k| self.until_leading(k)));
        let leader = tokio::select! {
            leader = searches.next() => leader,
            roles = join_all(all().map(|k| self.role_of(k))) => roles.iter().position(|&it| it == Some(Some(Role::Leader))),
            () = sleep(HEDGE_DELAY) => None,
        };
        leader.inspect(|&leader| self.preferred.store(leader, Relaxed));
    }

    /// Returns once a coordinator has stopped answering, or has become slow, and another has not.
    ///
    /// A coordinator owes an open batch no answer, so the upload itself cannot show that it is paused or cut off. It
    /// counts as silent only if a question that was asked later is answered, by another or on a new connection. So a slow link,
    /// or the loss of all coordinators, does not make the client start again.
    pub(crate) async fn until_lagging(&self, coordinator: usize, request: &Request) -> Lag {
        let (mut slow_answers, mut role) = (0, None);
        while slow_answers < SLOW_ANSWERS_MAX {
            let mut was_overtaken = false;
            let another_is_ready = async {
                let silence = sleep(SILENCE_MAX);
                sleep(HEAD_START).await;
                self.until_another_is_ready(coordinator).await?;
                was_overtaken = true;
                silence.await;
                self.until_another_is_ready(coordinator).await
            };
            let is_cut_off = role == Some(Role::CutOff);
            let patience = match role {
                Some(Role::CutOff) => Duration::ZERO,
                // A leader that is merely late has no rival, so this can raise no false alarm.
                Some(Role::Leader) => HEAD_START,
                Some(Role::Standby) | None => SILENCE_BESIDE_LEADER_MAX,
            };
            let another_leads = async {
                sleep(patience).await;
                self.first_of_others(coordinator, |other| self.until_leading(other)).await
            };
            let answer = async {
                sleep(if is_cut_off { PROBE_PERIOD } else { Duration::ZERO }).await;
                self.until_ready(coordinator).await
            };
            tokio::select! {
                biased;
                answer = answer => role = answer,
                Some(leader) = another_leads => {
                    request.ask_next(Some(leader));
                    return if matches!(role, Some(Role::Leader | Role::CutOff)) { Lag::Replaced } else { Lag::Silent };
                }
                Some(()) = another_is_ready => return Lag::Silent,
                () = self.until_new_connections_answer() => return Lag::Silent,
            }
            slow_answers = if was_overtaken && !is_cut_off { slow_answers + 1 } else { 0 };
            if slow_answers == 0 && role != Some(Role::CutOff) {
                sleep(PROBE_PERIOD).await;
            }
        }
        Lag::Slow
    }

    /// All the connections that the client has may have died at once. It takes two answers, since a coordinator may just have
    /// become ready.
    async fn until_new_connections_answer(&self) {
        sleep(SILENCE_MAX).await;
        let renewed = self.on_new_connections();
        let any_is_ready = || select_all((0..self.urls.len()).map(|k| Box::pin(renewed.until_ready(k))));
        any_is_ready().await;
        sleep(2 * PROBE_PERIOD).await;
        any_is_ready().await;
    }

    /// `None` if there is no other.
    pub(crate) async fn until_another_is_ready(&self, coordinator: usize) -> Option<()> {
        self.first_of_others(coordinator, |other| self.until_ready(other)).await.map(drop)
    }

    async fn first_of_others<F: Future>(&self, coordinator: usize, ask: impl Fn(usize) -> F) -> Option<F::Output> {
        let others = (0..self.urls.len()).filter(|&other| other != coordinator);
        others.map(ask).collect::<FuturesUnordered<_>>().next().await
    }

    async fn until_leading(&self, coordinator: usize) -> usize {
        while self.until_ready(coordinator).await != Some(Role::Leader) {
            sleep(SEARCH_PERIOD).await;
        }
        coordinator
    }

    /// Gives the coordinator's role, if its answer has one.
    pub(crate) async fn until_ready(&self, coordinator: usize) -> Option<Role> {
        loop {
            if let Some(role) = self.role_of(coordinator).await {
                return role;
            }
            sleep(PROBE_PERIOD).await;
        }
    }

    /// Asks once. `None` if the coordinator is not ready.
    async fn role_of(&self, coordinator: usize) -> Option<Option<Role>> {
        let request = Request::get("readyz", crate::answer::ok);
        let question = self.http_request(coordinator, &request, Method::GET, &request.path).timeout(PROBE_TIME_MAX);
        Some(self.headers_of(question).await?.get(ROLE_HEADER).and_then(|name| Role::named(name.as_bytes())))
    }
}
