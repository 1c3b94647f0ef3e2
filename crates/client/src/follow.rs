//! Reading a queue's outcomes in order, and noticing if the cluster forgets one that was read.

use std::time::Duration;

use crate::answer::json;
use crate::request::Request;
use crate::{Batch, Client, Error, PAGE_OUTCOMES_MAX, POLL_PAUSE, POLL_TIME_MAX, State};

/// It is enough to ask three coordinators.
const ONE_OUTCOME_WAIT_MAX: Duration = Duration::from_secs(2);

/// A place in a queue's outcomes.
///
/// A cluster that has lost its ledger may give ids out again. To go on from the same id would skip their new outcomes in
/// silence, so that is [`Error::WentBack`].
pub struct Follower {
    client: Client,
    after: u64,
    /// The outcome of `after`, once it has been seen.
    seen: Option<State>,
}

impl Client {
    /// Follows the outcomes after this id, which must be 0 or have been given out.
    pub fn follow(&self, after: u64) -> Follower {
        Follower { client: self.clone(), after, seen: None }
    }
}

impl Follower {
    /// The next outcomes. There may be none yet.
    pub async fn next_page(&mut self) -> Result<Vec<Batch>, Error> {
        let page = match self.client.outcomes_after(self.after).await {
            Err(error @ Error::GaveUp { .. }) => {
                Some(self.one_by_one().await).filter(|it| !it.is_empty()).ok_or(error)?
            }
            page => page?,
        };
        // Only now, so that the page cannot be from a later ledger than the one that was checked.
        self.check_place().await?;
        if let Some(last) = page.last() {
            (self.after, self.seen) = (last.batch_id, Some(last.state.clone()));
        }
        Ok(page)
    }

    /// Goes on from the same place through another client of the same queue, such as one with a new token.
    pub fn set_client(&mut self, client: Client) {
        self.client = client;
    }

    /// Waits until there may be more. The coordinators hold the request meanwhile, which costs them nothing.
    pub async fn wait(&self) -> Result<(), Error> {
        let client = self.client.at_least(self.client.at_least.max(self.after));
        let path = client.in_queue(&format!("outcomes?after={}&limit=1&wait={}", self.after, POLL_TIME_MAX.as_secs()));
        let answer = client.send_hedged(&Request::long_poll(&path, json::<Vec<Batch>>, POLL_TIME_MAX)).await?;
        if serde_json::from_slice::<Vec<Batch>>(&answer.body)?.is_empty() {
            tokio::time::sleep(POLL_PAUSE).await;
        }
        Ok(())
    }

    /// The next outcomes that can be read while the archive is down. Only a page that is not full needs the archive.
    async fn one_by_one(&self) -> Vec<Batch> {
        let (client, mut page) =
            (self.client.clone().with_patience(self.client.patience.min(ONE_OUTCOME_WAIT_MAX)), Vec::new());
        loop {
            let after = page.last().map_or(self.after, |last: &Batch| last.batch_id);
            match client.get::<Vec<Batch>>(&client.in_queue(&format!("outcomes?after={after}&limit=1"))).await {
                Ok(next)
                    if next.first().is_some_and(|it| it.batch_id > after)
                        && page.len() < PAGE_OUTCOMES_MAX as usize =>
                {
                    page.extend(next)
                }
                _ => return page,
            }
        }
    }

    async fn check_place(&mut self) -> Result<(), Error> {
        if self.after == 0 {
            return Ok(());
        }
        match self.client.batch(self.after).await {
            Ok(Batch { state, .. }) if self.seen.as_ref().is_none_or(|seen| *seen == state) => {
                self.seen = state.is_final().then_some(state);
                Ok(())
            }
            Ok(_) | Err(Error::Rejected { status: 404, .. }) => Err(Error::WentBack { batch_id: self.after }),
            Err(Error::Rejected { status: 410, .. }) => Ok(()), // It has been pruned.
            Err(error) => Err(error),
        }
    }
}
