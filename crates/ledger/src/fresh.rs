//! A fresh view: one that has every entry that was confirmed before the request came.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::append::boundary;
use crate::calls::Head;
use crate::chain::Chain;
use crate::copies::ARCHIVE;
use crate::error::{Error, Result};
use crate::layout::Position;
use crate::node::Node;
use crate::object::is_taken;
use crate::quorum::{MirrorSet, Needs};
use crate::view::View;
use crate::waiting::{Signal, thrice, within};

/// How long a request waits to hear that the latest entry that a check has seen is confirmed.
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(2);
/// How long a check may take, in the archive and in the mirrors.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(5);
const MIRRORS_PATIENCE: Duration = Duration::from_secs(2);
/// How long a check waits for other mirrors, if the first show more than is confirmed.
const SECOND_OPINION: Duration = Duration::from_millis(200);

/// The latest position that a check saw in use, and how many mirrors the ledger had for that check.
type Sighting = (Position, u8);

#[derive(Default)]
struct Checks {
    begun: u64,
    wanted: u64,
    last: Option<(u64, Result<Sighting>)>,
}

pub struct Freshness {
    node: Arc<Node>,
    checks: Signal<Checks>,
}

impl Freshness {
    pub fn start(node: &Arc<Node>) -> Arc<Freshness> {
        let freshness = Arc::new(Freshness { node: node.clone(), checks: Signal::default() });
        let checker = freshness.clone();
        node.spawn(async move { checker.keep_checking().await });
        freshness
    }

    pub async fn view(&self) -> Result<View> {
        let node = &self.node;
        // A coordinator that has just started gets a moment to find out how things stand.
        let has_started = async {
            node.is_probed.until(|&is| is).await;
            if node.why_not_fresh().is_none() {
                node.is_surveyed.until(|&is| is).await;
            }
        };
        let _ = timeout(CONFIRMATION_PATIENCE, has_started).await;
        loop {
            node.why_not_fresh().map_or(Ok(()), Err)?;
            let (latest, mirrors) = self.next_check().await?;
            let confirmed = timeout(CONFIRMATION_PATIENCE, node.log.until(|chain| chain.position() >= latest));
            let Ok(chain) = confirmed.await else {
                node.wants_survey.set(true);
                return Err(Error::Unavailable(format!("no leader has confirmed the ledger's entry {latest}")));
            };
            if chain.state().mirrors() == mirrors {
                return node.halt().map_or(Ok(node.log.view_of(chain)), |why| Err(Error::Halted(why)));
            }
        }
    }

    /// The result of a check that begins after this call. All waiting requests share it.
    async fn next_check(&self) -> Result<Sighting> {
        let wanted = self.checks.change(|checks| {
            checks.wanted = checks.begun + 1;
            checks.wanted
        });
        let result = self.checks.find(|checks| checks.last.clone().filter(|(number, _)| *number >= wanted));
        tokio::select! {
            biased;
            (_, result) = result => result,
            () = self.node.is_closed.until(|&is| is) => Err(Error::Unavailable("the coordinator is stopping".into())),
        }
    }

    async fn keep_checking(&self) {
        loop {
            self.checks.until(|checks| checks.wanted > checks.begun).await;
            let number = self.checks.change(|checks| {
                checks.begun += 1;
                checks.begun
            });
            let result = self.check().await;
            self.checks.change(|checks| checks.last = Some((number, result)));
        }
    }

    async fn check(&self) -> Result<Sighting> {
        let node = &self.node;
        let chain = node.log.chain().filter(|_| node.is_surveyed.get()).ok_or_else(|| {
            Error::Unavailable(node.trouble().unwrap_or_else(|| "this coordinator has not read the ledger yet".into()))
        })?;
        let archive = async {
            within(ARCHIVE_PATIENCE, thrice(|| self.latest_in_archive(&chain))).await.map_err(|it| it.of(ARCHIVE))
        };
        let (archived, mirrored) = futures::try_join!(archive, self.latest_in_mirrors(&chain))?;
        Ok((archived.max(mirrored), chain.state().mirrors()))
    }

    /// Finds the first free slot, and only then reads its boundary: a pack frees its slots after its index is there.
    async fn latest_in_archive(&self, chain: &Chain) -> Result<Position> {
        let (copies, mut latest, mut next) = (&self.node.copies, chain.position(), chain.position().plus(1));
        loop {
            if is_taken(&*copies.archive, &next.name()).await? {
                latest = next.max(self.node.log.chain().map_or(next, |chain| chain.position()));
                next = latest.plus(1);
            } else if let Some(later) = boundary(copies, next).await? {
                (latest, next) = (later, later);
            } else {
                return Ok(latest);
            }
        }
    }

    /// The earliest position beyond which most mirrors show nothing.
    async fn latest_in_mirrors(&self, chain: &Chain) -> Result<Position> {
        let (node, needs) = (&self.node, Needs::most_of(chain.state().mirrors()));
        let links = node.copies.mirrors.iter().filter(|link| needs.all().has(link.number));
        let mut asked = FuturesUnordered::from_iter(links.map(|link| async { (link.number, link.head().await) }));
        let (mut heads, mut latest) = (BTreeMap::new(), None);
        loop {
            let patience = if latest.is_some() { SECOND_OPINION } else { MIRRORS_PATIENCE };
            let answer = tokio::select! {
                biased;
                _ = node.log.until(|chain| latest.is_some_and(|latest| chain.position() >= latest)) => break,
                answer = timeout(patience, asked.next()) => answer,
            };
            let Ok(Some((number, head))) = answer else { break };
            heads.extend(head.ok().filter(|head| head.label.is_some()).map(|head| (number, head)));
            latest = earliest_of_most(&heads, needs);
        }
        let too_few =
            || format!("most of the ledger's {} mirrors do not answer, or have only just started", needs.after);
        latest.ok_or_else(|| Error::Unavailable(node.trouble().unwrap_or_else(too_few)))
    }
}

fn earliest_of_most(heads: &BTreeMap<u8, Head>, needs: Needs) -> Option<Position> {
    let those = |is_wanted: &dyn Fn(&Head) -> bool| {
        MirrorSet::from_iter(heads.iter().filter(|it| is_wanted(it.1)).map(|it| *it.0))
    };
    let is_enough = |&latest: &Position| {
        let (quiet, settled) = (those(&|head| head.latest() <= latest), those(&|head| head.is_settled));
        // A mirror that has just started counts only once every mirror has been heard, and all that they show is waited for.
        needs.is_met_by(quiet.without(needs.counting(quiet, settled).others()))
    };
    heads.values().map(Head::latest).filter(is_enough).min()
}
