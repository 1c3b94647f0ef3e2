//! Keeps one copy whole. Each coordinator tends its own mirror, and the leader tends the archive.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};
use tutti_records::Parts;
use tutti_store::{BODIES, Fault, Page, Store};

use crate::chain::Chain;
use crate::copies::ARCHIVE;
use crate::copying::{Check, Copying, Filled};
use crate::error::{Error, Result};
use crate::label::{self, replace};
use crate::layout::{self, LABEL, PACKED, Position};
use crate::node::Node;
use crate::object::{self, Stored};
use crate::older::Round;
use crate::survey::is_misnamed;
use crate::waiting::{PATIENCE, Signal, thrice, within};

const MIRROR: &str = "the mirror in --data-dir";

pub struct Tender {
    node: Arc<Node>,
    target: Arc<dyn Store>,
    is_archive: bool,
    /// Set when the copy is found to have a rival to a confirmed entry.
    pub is_forked: Signal<bool>,
    /// Set when the copy may lack older packs.
    has_fallen_behind: Signal<bool>,
}

impl Tender {
    pub fn of_mirror(node: Arc<Node>) -> Tender {
        let (is_forked, has_fallen_behind) = Default::default();
        Tender {
            target: Arc::new(Mending { store: node.own_store(), name: MIRROR, node: node.clone() }),
            node,
            is_archive: false,
            is_forked,
            has_fallen_behind,
        }
    }

    pub fn of_archive(node: Arc<Node>) -> Tender {
        let target = Arc::new(Mending { store: node.copies.archive.clone(), name: ARCHIVE, node: node.clone() });
        Tender { target, is_archive: true, ..Tender::of_mirror(node) }
    }

    pub async fn run(&self) {
        futures::join!(self.keep_recent(), self.keep_older(), self.keep_sweeping(), self.keep_scrubbing());
    }

    fn copying<'a>(&'a self, chain: &'a Chain) -> Copying<'a> {
        Copying::new(chain, self.node.sources(), self.target.clone())
    }

    fn name(&self) -> &'static str {
        if self.is_archive { ARCHIVE } else { MIRROR }
    }

    fn report(&self, subject: &'static str, result: &Result<()>) {
        let copy = self.name();
        self.node.warn(subject, result.as_ref().err().map(|error| format!("{copy} cannot be kept whole: {error}")));
    }

    /// The label, the markers, the last pack, the waiting bodies and the loose entries.
    async fn keep_recent(&self) {
        let (node, periods) = (&self.node, self.node.options.periods);
        let mut has_failed = false;
        loop {
            let chain = node.log.until(|_| true).await;
            let result = self.copy_recent(&chain).await;
            // One failure may be only a race with a pack or a sweep.
            if result.is_ok() || has_failed {
                self.report(if self.is_archive { "archive" } else { "mirror" }, &result);
            }
            has_failed = result.is_err();
            let is_outrun = async {
                let base = chain.base_mark();
                loop {
                    let position = node.log.until(|_| true).await.position();
                    sleep(2 * periods.heartbeat).await;
                    let head = node.mirror.head().await.ok().filter(|_| !self.is_archive);
                    let lags = head.is_some_and(|head| {
                        head.last < Some(position) || !head.is_settled && node.leader().0.is_some()
                    });
                    if lags || node.log.chain().is_some_and(|chain| chain.base_mark() != base) {
                        break;
                    }
                }
            };
            if has_failed {
                sleep(periods.probe).await;
            } else {
                let _ = timeout(periods.tend, is_outrun).await;
            }
        }
    }

    async fn copy_recent(&self, chain: &Chain) -> Result<()> {
        let (node, copying) = (&self.node, self.copying(chain));
        let is_current = node.leader().0.is_some() && node.heard().iter().all(|it| it.position <= chain.position());
        if !self.is_archive {
            within(PATIENCE, node.mirror.reread()).await?;
        }
        // A copy from before the last restore may have another history's packs.
        let is_unrestored = label::get(&*copying.target).await?.label().is_some_and(|it| it.era < chain.label().era);
        copying.heading().await?;
        let loose = layout::loose(&*copying.target).await?;
        copying.last_pack(Check::Names).await?;
        if is_unrestored && self.is_archive {
            node.wants_search.set(true);
        }
        if is_unrestored || copying.seems_to_lack_packs().await? {
            self.has_fallen_behind.set(true);
        }
        let bodies = copying.bodies(Check::Names).await;
        let filled = copying.entries(&loose, Check::Names, |_| false).await?;
        self.is_forked.change(|is_forked| *is_forked |= filled == Filled::Forked);
        if filled == Filled::Yes && is_current && !self.is_archive {
            node.mirror.settle();
        }
        // Something lies beyond the chain. Unless the leader is just writing it, only a survey can tell what.
        let latest = node.log.chain().map(|chain| chain.position().plus(1));
        if let Some(&last) = loose.last().filter(|&&last| Some(last) > latest) {
            if is_misnamed(&*copying.target, last).await? {
                label::set_aside(&*copying.target, &last.name(), None).await?;
                copying.target.delete(&last.name()).await?;
            } else if self.is_archive {
                node.wants_survey.set(true);
            }
        }
        if node.halt().is_none() {
            copying.free_slots(&loose).await?;
        }
        // A body that has gone since was published meanwhile.
        let waits_still = |latest: Arc<Chain>| {
            chain.state().waiting().all(|(queue, id, body)| latest.state().body(queue, id) == Some(body))
        };
        bodies.or_else(|error| if node.log.chain().is_some_and(waits_still) { Err(error) } else { Ok(()) })
    }

    /// The older packs, and the contents of the loose entries.
    async fn keep_older(&self) {
        // The last restore since which the copy's packs have been compared by their hashes.
        let (periods, mut compared) = (self.node.options.periods, 0);
        // A pass over many packs outlasts many a process, so each begins at another place.
        for turn in self.node.options.nonce / 2.. {
            // Whatever a start or a takeover has to read goes first.
            self.node.log.until(|_| true).await;
            sleep(periods.probe).await;
            self.node.log.reader.cache.until_idle().await;
            let (is_behind, began) = (self.has_fallen_behind.change(std::mem::take), Instant::now());
            let chain = self.node.log.until(|_| true).await;
            let compares_hashes = is_behind || compared != chain.label().era;
            let round = Round { turn, compares_hashes, deletes_states: self.node.halt().is_none() };
            let result = self.copy_older(&chain, round).await;
            if compares_hashes {
                compared = if result.is_ok() { chain.label().era } else { 0 };
            }
            self.report(if self.is_archive { "archive's packs" } else { "mirror's packs" }, &result);
            let pause = match result {
                Ok(()) => periods.tend_packs,
                // While no copy has some pack, each round looks at all the others.
                Err(Error::Refused(_)) => (10 * began.elapsed()).min(periods.tend_packs).max(periods.tend),
                Err(_) => periods.tend,
            };
            tokio::select! {
                biased;
                () = sleep(pause) => {}
                () = self.has_fallen_behind.until(|&is| is) => {}
                _ = self.node.log.until(|later| later.label() != chain.label()) => {}
            }
        }
    }

    async fn copy_older(&self, chain: &Chain, round: Round) -> Result<()> {
        let copying = self.copying(chain);
        copying.heading().await?;
        copying.last_pack(Check::Contents).await?;
        let filled = copying.entries(&layout::loose(&*copying.target).await?, Check::Contents, |_| false).await?;
        self.is_forked.change(|is_forked| *is_forked |= filled == Filled::Forked);
        copying.keep_packs(round).await.flatten().and(copying.closed_ends().await)
    }

    async fn keep_sweeping(&self) {
        let mut has_failed = false;
        loop {
            let chain = self.node.log.until(|_| true).await;
            // A coordinator that has neither surveyed the copies nor heard a leader would not know of a halt.
            let is_informed = self.node.is_surveyed.get() || self.node.leader().0.is_some();
            // A bad bit in a waiting batch's record could condemn its body.
            let busy_queues = Parts::Queues(chain.state().busy_queues().cloned().collect());
            if is_informed && self.node.halt().is_none() && chain.tip.is_intact(&busy_queues) {
                let failure = self.copying(&chain).sweep().await.err();
                let warning = failure
                    .as_ref()
                    .filter(|_| has_failed)
                    .map(|error| format!("{} does not delete the bodies of finished batches: {error}", self.name()));
                self.node.warn(if self.is_archive { "archive's bodies" } else { "mirror's bodies" }, warning);
                has_failed = failure.is_some();
            }
            let condemns_more = |later: &Chain| {
                later
                    .entries
                    .iter()
                    .rev()
                    .take_while(|entry| entry.position() > chain.position())
                    .any(|entry| entry.condemns)
            };
            let _ = timeout(self.node.options.periods.tend, self.node.log.until(condemns_more)).await;
        }
    }

    /// Reads one object in each period, from the bodies and from the packs in turn, and mends it if it is damaged.
    async fn keep_scrubbing(&self) {
        let periods = self.node.options.periods;
        let (mut last_body, mut packs, mut begun_at) = (String::new(), None, None::<Instant>);
        for turn in 0u64.. {
            sleep(periods.scrub).await;
            let chain = self.node.log.until(|_| true).await;
            let copying = self.copying(&chain);
            let mut bodies = Vec::new();
            if turn % 2 == 0 && chain.state().waiting().next().is_some() {
                bodies = copying.target.list(BODIES).await.unwrap_or_default();
            }
            if packs.is_none() && begun_at.is_none_or(|at| at.elapsed() > periods.tend_packs) && chain.base.is_some() {
                (packs, begun_at) = (Some(copying.runs().objects(self.node.options.nonce)), Some(Instant::now()));
            }
            // A failure leaves the object for the next pass.
            let _ = match bodies.iter().find(|name| **name > last_body).or(bodies.first()) {
                Some(name) => {
                    last_body.clone_from(name);
                    scrub_body(&copying, name).await
                }
                None => match packs.as_mut().and_then(Iterator::next) {
                    // That pass then begins as soon as this one ends.
                    Some(name) => thrice(|| self.scrub_pack(&copying, &name)).await.inspect_err(|_| begun_at = None),
                    None => {
                        packs = None;
                        self.scrub_slot(&copying, turn).await
                    }
                },
            };
        }
    }

    async fn scrub_pack(&self, copying: &Copying<'_>, name: &str) -> Result<()> {
        let pack_entries = self.node.options.pack_entries;
        let is_on_chain =
            Position::of_part(name).is_some_and(|(first, _)| copying.chain.has_packed(first, pack_entries));
        let stored = object::get(&*copying.target, name).await?;
        if !is_on_chain || matches!(stored, Stored::Absent | Stored::Readable(object::Opened { was_mended: false, .. }))
        {
            return Ok(());
        }
        copying.heading().await?;
        let sound = copying.sources.find(|store| async move { Ok(object::get(&*store, name).await?.readable()) }).await;
        let warning = || format!("{name} is damaged in every copy that answers");
        self.node.warn("damage", sound.is_err().then(warning));
        let sound = sound.map_err(|_| Error::Unavailable(warning()))?;
        tracing::warn!("mending {name}, which was damaged");
        Ok(replace(&*copying.target, name, object::wrap(&sound.payload)).await?)
    }

    /// Reads a slot since the last pack.
    async fn scrub_slot(&self, copying: &Copying<'_>, turn: u64) -> Result<()> {
        let slot = copying.chain.slot((turn % copying.chain.entries.len() as u64) as usize);
        if object::is_taken(&*copying.target, &slot.entry.position().name()).await? {
            copying.heading().await?;
            let filled = copying.place(&slot, true).await?;
            self.is_forked.change(|is_forked| *is_forked |= filled == Filled::Forked);
        }
        Ok(())
    }
}

async fn scrub_body(copying: &Copying<'_>, name: &str) -> Result<()> {
    let is_waiting = |upload| copying.chain.state().waiting().any(|(.., body)| body.upload == upload);
    let Some(hash) = layout::hash_in(name).filter(|_| layout::upload_of(name).is_some_and(is_waiting)) else {
        return Ok(());
    };
    copying.heading().await?;
    copying.body_object(name, hash).await
}

/// Tending `put`s only over damage or a loser, and the operator should hear of either.
struct Mending {
    store: Arc<dyn Store>,
    name: &'static str,
    node: Arc<Node>,
}

#[async_trait]
impl Store for Mending {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        self.store.create(name, bytes).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.store.put(name, bytes).await?;
        if name != LABEL && name != PACKED {
            let warning = format!("{} had a damaged or wrong object, which has been mended; test its disk", self.name);
            self.node.warn_for_a_day(self.name, warning);
        }
        Ok(())
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        self.store.get(name).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        self.store.list(prefix).await
    }

    async fn list_page(&self, page: Page<'_>, silence_max: Duration) -> Result<Vec<String>, Fault> {
        self.store.list_page(page, silence_max).await
    }

    async fn has_each(&self, names: &[String], silence_max: Duration) -> Result<Vec<bool>, Fault> {
        self.store.has_each(names, silence_max).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.store.delete(name).await
    }

    async fn delete_all(&self, names: Vec<String>) -> Result<(), Fault> {
        self.store.delete_all(names).await
    }
}
