//! What one coordinator's tasks share, and its health as that follows from their findings.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use tutti_store::{Endpoint, Fault, Store};

use crate::append::Appender;
use crate::cache::{self, Cache};
use crate::copies::{ARCHIVE, Copies};
use crate::delay::{Delays, Lag, RoundTrips};
use crate::entry::Mark;
use crate::error::{Error, Result};
use crate::evidence::Evidence;
use crate::health::{Health, Peer};
use crate::heartbeat::{Gossip, HEARD_FOR, Heard, Heartbeat, Role};
use crate::layout::Position;
use crate::log::Log;
use crate::mirror::Mirror;
use crate::options::Options;
use crate::outflow::Outflow;
use crate::quorum::MirrorSet;
use crate::sources::Sources;
use crate::stalls::Stalls;
use crate::waiting::Signal;

/// The archive counts as down once it has not answered for this long beyond the period of its probes.
const ARCHIVE_SILENCE: Duration = Duration::from_millis(1500);

pub struct Node {
    pub options: Options,
    pub copies: Copies,
    pub disk: Arc<dyn Store>,
    pub mirror: Arc<Mirror>,
    pub log: Log,
    pub status: Mutex<Status>,
    pub stalls: Mutex<Stalls>,
    pub role: Signal<Role>,
    pub outflow: Signal<Outflow>,
    /// What [`Node::find_lagging`] last found.
    pub lagging: Signal<BTreeMap<u8, Lag>>,
    /// Raised whenever something lies beyond the confirmed entry, and nobody confirms it. A leader then writes a `Note`, which
    /// either passes it or ends the term.
    pub doubts: Signal<u64>,
    /// Whether the copies have been surveyed since the start, and so are known to keep what `--mark-file` remembers.
    pub is_surveyed: Signal<bool>,
    /// Whether a probe of the archive has ended since the start.
    pub is_probed: Signal<bool>,
    /// Whether `--mark-file` and the end of the coordinator's own disk have been read.
    pub has_recalled: Signal<bool>,
    pub wants_survey: Signal<bool>,
    /// Set when a copy may have got abandoned entries that the leader has not searched.
    pub wants_search: Signal<bool>,
    /// The last entry for which a write of `--mark-file` has ended.
    pub marked: Signal<Option<Position>>,
    /// Set from an upload that the archive did not take, until it takes a body again.
    pub body_fault: Signal<Option<Fault>>,
    pub is_closed: Signal<bool>,
    pub has_panicked: Signal<bool>,
    pub is_salvaging: Signal<bool>,
}

pub struct Status {
    /// When the archive last gave this ledger's label, or else the start.
    pub archive_seen: Instant,
    /// How long the last two probes took, beyond what this coordinator's own bodies explain.
    pub archive_times: Option<[Duration; 2]>,
    /// Why the last probe failed, and whether the archive answered it with no label or a wrong one.
    pub archive_fault: Option<(Error, bool)>,
    /// Set while the archive lets two writers win.
    pub archive_is_unsafe: Option<String>,
    /// When each other mirror last took a heartbeat, and why it has not since.
    pub mirrors: BTreeMap<u8, (Option<Instant>, Option<String>)>,
    /// The span of the latest call that each other coordinator has answered, of heartbeats and of the probes between them.
    pub answered: BTreeMap<u8, Range<Instant>>,
    /// The loss that the last survey found.
    pub loss: Option<String>,
    /// Why `--mark-file` has not been read yet.
    pub mark_fault: Option<String>,
    /// Set while the ledger that was imported is still being written to.
    pub old_ledger_lives: Option<String>,
    /// Since when the cache has not covered the chain.
    pub cache_behind: Option<Instant>,
    /// When this coordinator was last an able leader, or else the start.
    pub led: Instant,
    pub appender: Weak<Appender>,
    pub delays: Delays,
    pub record: Bytes,
    /// By their subjects, each with the time at which it lapses.
    warnings: BTreeMap<&'static str, (String, Option<Instant>)>,
}

impl Status {
    /// An answer that a later call's has overtaken shows nothing new.
    pub fn note_answer(&mut self, number: u8, sent: Instant) {
        if self.answered.get(&number).is_none_or(|latest| latest.start < sent) {
            self.answered.insert(number, sent..Instant::now());
        }
    }

    /// One slow probe shows nothing.
    fn archive_time(&self) -> Option<Duration> {
        self.archive_times.map(|[last, before]| last.min(before))
    }
}

impl Node {
    pub fn new(
        archive: Arc<dyn Store>,
        disk: Arc<dyn Store>,
        others: BTreeMap<u8, Arc<dyn Endpoint>>,
        options: Options,
    ) -> Node {
        let mirror = Mirror::new(options.number, disk.clone(), options.pack_entries);
        let copies = Copies::new(archive.clone()).with_pack_entries(options.pack_entries);
        let copies = others.into_iter().fold(copies, |copies, (number, other)| copies.with_mirror(number, other));
        let others = copies.mirrors.iter().filter(|link| link.number != options.number).map(|link| link.store());
        let others = Vec::from_iter(others);
        let copies = copies.with_answers(options.number, mirror.clone());
        let own = copies.only(MirrorSet::from_iter([options.number])).mirrors[0].store();
        let sources = Sources::new([vec![own], others, vec![archive]].concat(), options.pack_entries);
        let other_numbers = copies.mirrors.iter().map(|link| link.number).filter(|&number| number != options.number);
        let status = Status {
            archive_seen: Instant::now(),
            archive_times: None,
            archive_fault: Some((Error::Unavailable("it has not answered yet".into()), true)),
            archive_is_unsafe: None,
            mirrors: BTreeMap::new(),
            answered: BTreeMap::new(),
            loss: None,
            mark_fault: None,
            old_ledger_lives: None,
            cache_behind: None,
            led: Instant::now(),
            appender: Weak::new(),
            delays: Delays(other_numbers.map(|number| (number, RoundTrips::default())).collect()),
            record: Bytes::new(),
            warnings: BTreeMap::new(),
        };
        let log = Log::new(sources, options.cache.clone());
        log.note(
            (!options.earlier_ids.0.is_empty()).then(|| Evidence::of_earlier_version(options.earlier_ids.clone())),
        );
        let status = Mutex::new(status);
        Node {
            stalls: Stalls::new(options.periods.heartbeat).into(),
            options,
            copies,
            disk,
            mirror,
            log,
            status,
            role: Signal::default(),
            outflow: Signal::default(),
            lagging: Signal::default(),
            doubts: Signal::default(),
            is_surveyed: Signal::default(),
            is_probed: Signal::default(),
            has_recalled: Signal::default(),
            wants_survey: Signal::default(),
            wants_search: Signal::default(),
            marked: Signal::default(),
            body_fault: Signal::default(),
            is_closed: Signal::default(),
            has_panicked: Signal::default(),
            is_salvaging: Signal::default(),
        }
    }

    /// Runs a task until the ledger is closed. A panic closes the ledger, so that no heartbeat vouches for what is left.
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let node = self.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = node.is_closed.until(|&is_closed| is_closed) => {}
                result = AssertUnwindSafe(task).catch_unwind() => {
                    if result.is_err() {
                        node.has_panicked.set(true);
                        node.is_closed.set(true);
                    }
                }
            }
        });
    }

    pub fn sources(&self) -> &Sources {
        &self.log.reader.sources
    }

    pub fn own_store(&self) -> Arc<dyn Store> {
        self.copies.only(MirrorSet::from_iter([self.options.number])).mirrors[0].store()
    }

    pub fn heard(&self) -> Vec<Mark> {
        self.mirror.gossip.read(|gossip| gossip.confirmed().collect())
    }

    pub fn doubt(&self) {
        self.doubts.change(|doubts| *doubts += 1);
    }

    /// Sets or clears a warning.
    pub fn warn(&self, subject: &'static str, warning: Option<String>) {
        self.warn_until(subject, warning, None);
    }

    pub fn warn_for_a_day(&self, subject: &'static str, warning: String) {
        self.warn_until(subject, Some(warning), Some(Instant::now() + Duration::from_secs(24 * 3600)));
    }

    pub fn warn_until(&self, subject: &'static str, warning: Option<String>, lapses: Option<Instant>) {
        let warnings = &mut self.status.lock().warnings;
        match warning {
            Some(warning) if warnings.insert(subject, (warning.clone(), lapses)).is_none() => {
                tracing::warn!("{warning}")
            }
            Some(_) => {}
            None => drop(warnings.remove(subject)),
        }
    }

    /// Records whether a survey that heard enough copies found a loss.
    pub fn note_survey<T>(&self, result: &Result<T>) {
        let loss = match result {
            // The evidence has come since that survey or bid began, so only a later one can end the halt.
            Ok(_) if self.log.has_unjudged_evidence() => self.status.lock().loss.clone(),
            Ok(_) => None,
            Err(Error::Halted(why)) => Some(why.clone()),
            Err(_) => return,
        };
        if let (Some(why), None) = (&loss, std::mem::replace(&mut self.status.lock().loss, loss.clone())) {
            tracing::error!("{why}");
        }
        self.is_surveyed.set(true);
    }

    fn own_halt(&self) -> Option<String> {
        let status = self.status.lock();
        status.loss.clone().or(status.old_ledger_lives.clone())
    }

    pub fn halt(&self) -> Option<String> {
        let heard = |gossip: &Gossip| {
            let announced = || gossip.recent(HEARD_FOR).find_map(|heard| heard.beat.halt.clone());
            gossip.halt.clone().map(|(why, _)| why).or_else(announced)
        };
        self.own_halt().or_else(|| self.mirror.gossip.read(heard))
    }

    /// Why no fresh answer can be given, as far as that is known without asking any copy.
    pub fn why_not_fresh(&self) -> Option<Error> {
        if let Some(why) = self.halt() {
            return Some(Error::Halted(why));
        }
        let (number, mirrors) = (self.options.number, self.log.chain().map(|chain| chain.state().mirrors()));
        let status = self.status.lock();
        if let Some(why) = &status.mark_fault {
            return Some(Error::Unavailable(why.clone()));
        }
        if let Some(why) = &status.archive_is_unsafe {
            return Some(Error::Unavailable(why.clone()).of(ARCHIVE));
        }
        let usual = status.archive_times.map_or(Duration::ZERO, |[last, _]| last);
        let is_silent =
            self.awake_since(status.archive_seen) > self.options.periods.probe + ARCHIVE_SILENCE + 2 * usual;
        match (&status.archive_fault, mirrors) {
            (Some((fault, is_wrong)), _) if *is_wrong || is_silent => Some(fault.clone().of(ARCHIVE)),
            (None, _) if is_silent => {
                let why = format!("it has not answered for {} s", status.archive_seen.elapsed().as_secs());
                Some(Error::Unavailable(why).of(ARCHIVE))
            }
            (_, Some(mirrors)) if number >= mirrors => Some(Error::Unavailable(format!(
                "this coordinator is mirror {number}, but the ledger has only {mirrors}; run `tutti ledger mirrors`"
            ))),
            _ => None,
        }
    }

    /// Why nothing can be saved.
    pub fn why_not_saving(&self) -> Option<Error> {
        let appender =
            self.status.lock().appender.upgrade().filter(|_| matches!(self.role.get(), Role::Leading { .. }));
        self.why_not_fresh().or_else(|| appender?.obstacle().map(Error::Unavailable))
    }

    /// Why another coordinator would be a better leader.
    pub fn trouble(&self) -> Option<String> {
        self.why_unable().or_else(|| Some(format!("{ARCHIVE} takes no body: {}", self.body_fault.get()?)))
    }

    /// Why this coordinator could not even publish the batches that wait.
    pub fn why_unable(&self) -> Option<String> {
        let saving = self.why_not_saving().map(|error| error.to_string());
        saving.or_else(|| self.why_too_few_mirrors()).or_else(|| self.why_cache_is_useless())
    }

    /// The mirrors that have lately taken a heartbeat, and this one.
    pub fn reachable(&self) -> MirrorSet {
        let is_recent = |at: &Option<Instant>| at.is_some_and(|at| at.elapsed() < 3 * self.options.periods.silence);
        let status = self.status.lock();
        status
            .mirrors
            .iter()
            .filter(|(_, (at, _))| is_recent(at))
            .map(|(&it, _)| it)
            .chain([self.options.number])
            .collect()
    }

    fn why_too_few_mirrors(&self) -> Option<String> {
        let (needs, reachable) = (self.log.chain()?.tip.needs, self.reachable());
        if needs.is_met_by(reachable) {
            return None;
        }
        let status = self.status.lock();
        let reason = |number| match status.mirrors.get(&number) {
            _ if !self.copies.numbers().has(number) => format!("mirror {number} is not in --coordinators"),
            Some((_, Some(fault))) => format!("mirror {number} cannot be used: {fault}"),
            _ => format!("mirror {number} does not answer"),
        };
        let reasons = Vec::from_iter((0..needs.before.max(needs.after)).filter(|&it| !reachable.has(it)).map(reason));
        Some(format!("the ledger needs most of its {} mirrors, but {}", needs.after, reasons.join("; ")))
    }

    fn why_cache_is_useless(&self) -> Option<String> {
        let chain = self.log.chain()?;
        let is_covered = self.log.reader.cache.covered.read(|covered| Cache::covers(covered, &chain));
        let mut status = self.status.lock();
        status.cache_behind = (!is_covered).then(|| status.cache_behind.unwrap_or_else(Instant::now));
        // A leader's cache may lag for a moment, but a standby does not bid without one.
        let is_excused =
            |since: Instant| matches!(self.role.get(), Role::Leading { .. }) && since.elapsed() < HEARD_FOR;
        status.cache_behind.filter(|&since| !is_excused(since)).map(|_| cache::being_built().to_string())
    }

    /// For how long this process has run since then. Only that time is held against another coordinator, or the archive.
    pub fn awake_since(&self, since: Instant) -> Duration {
        self.stalls.lock().awake_since(since)
    }

    /// Finds the other coordinators that lag.
    pub fn find_lagging(&self) -> BTreeMap<u8, Lag> {
        let archive_times = self.mirror.gossip.read(|gossip| {
            let times = gossip.recent(HEARD_FOR).filter_map(|it| Some((it.beat.from, it.beat.archive_time?)));
            BTreeMap::from_iter(times)
        });
        let (status, silence) = (self.status.lock(), self.options.periods.silence);
        // One quick probe shows nothing either, since a bucket's times vary widely.
        let own_archive_time = status.archive_times.map(|[last, before]| last.max(before));
        let lag_of = |&other: &u8| {
            let archive_times = archive_times.get(&other).copied().zip(own_archive_time);
            Some((other, status.delays.lag_of(other, silence, |at| self.awake_since(at), archive_times)?))
        };
        let lagging = status.delays.0.keys().filter_map(lag_of).collect();
        if self.lagging.read(|before| *before != lagging) {
            self.lagging.set(lagging);
        }
        self.lagging.get()
    }

    /// The able leader that is heard now, and for how long this process has run since any was.
    pub fn leader(&self) -> (Option<u8>, Duration) {
        if matches!(self.role.get(), Role::Leading { .. }) && self.trouble().is_none() {
            // Trouble shows only a while after the other mirrors have fallen silent, and that while counts as silence too.
            let others_needed = self.log.chain().map_or(0, |chain| usize::from(chain.tip.needs.after / 2));
            let mut status = self.status.lock();
            let mut answered = Vec::from_iter(status.mirrors.values().filter_map(|(at, _)| *at));
            answered.sort_unstable();
            let most_answered = others_needed.checked_sub(1).and_then(|nth| answered.iter().rev().nth(nth));
            status.led = most_answered.copied().unwrap_or_else(Instant::now);
            return (Some(self.options.number), Duration::ZERO);
        }
        let (led, answered) = {
            let status = self.status.lock();
            (status.led, status.answered.clone())
        };
        let epoch = self.log.chain().map_or(0, |chain| chain.state().epoch());
        self.mirror.gossip.read(|gossip| {
            let Some((number, its_epoch, at)) = gossip.leader else { return (None, self.awake_since(led)) };
            let heard = &gossip.heard[&number];
            let leads = its_epoch >= epoch && heard.beat.role == Role::Leading { epoch: its_epoch };
            let at = if leads && heard.beat.trouble.is_none() { heard.silent_from(answered.get(&number)) } else { at };
            ((leads && at.elapsed() < self.options.periods.silence).then_some(number), self.awake_since(at.max(led)))
        })
    }

    /// The epoch of the able leader that is heard now, unless that is still salvaging.
    pub fn epoch_in_service(&self) -> Option<u64> {
        let number = self.leader().0?;
        let heard =
            self.mirror.gossip.read(|it| it.heard.get(&number).map(|heard| (heard.beat.role, heard.beat.is_salvaging)));
        match heard.unwrap_or_else(|| (self.role.get(), self.is_salvaging.get())) {
            (Role::Leading { epoch }, false) => Some(epoch),
            _ => None,
        }
    }

    fn warnings(&self) -> Vec<String> {
        let warnings = &mut self.status.lock().warnings;
        warnings.retain(|_, (_, lapses)| lapses.is_none_or(|lapses| Instant::now() < lapses));
        warnings.values().map(|(warning, _)| warning.clone()).collect()
    }

    /// This coordinator's heartbeat, without the parts that a receiver may have already.
    pub fn heartbeat(&self) -> Heartbeat {
        let archive_time = self.status.lock().archive_time();
        let trouble = self.trouble();
        Heartbeat {
            from: self.options.number,
            role: self.role.get(),
            is_salvaging: self.is_salvaging.get(),
            confirmed: self.log.chain().map(|chain| chain.head()),
            leader_silence: self.leader().1,
            doubts: self.doubts.get(),
            halt: self.own_halt(),
            trouble,
            disk_trouble: self.mirror.disk_trouble(),
            warnings: self.warnings(),
            archive_time,
            backlog: self.outflow.read(Outflow::backlog),
            lagging: self.find_lagging(),
            record: None,
            hints: None,
        }
    }

    pub fn health(&self) -> Health {
        let beat = self.heartbeat();
        let others = self.mirror.gossip.read(|gossip| {
            let peer = |heard: &Heard| {
                let Heartbeat { role, confirmed, trouble, disk_trouble, warnings, .. } = heard.beat.clone();
                let (leads, confirmed) = (matches!(role, Role::Leading { .. }), confirmed.map(|mark| mark.position));
                let (silence, record) = (heard.at.elapsed(), heard.record.clone());
                Peer { silence, confirmed, leads, trouble, disk_trouble, warnings, record }
            };
            gossip.heard.iter().map(|(&number, heard)| (number, peer(heard))).collect()
        });
        let archive_silence = self.status.lock().archive_seen.elapsed();
        let mirrors_time = self.status.lock().delays.of_most();
        Health {
            ledger: self.copies.ledger.get().copied(),
            number: beat.from,
            confirmed: beat.confirmed.map(|mark| mark.position),
            halt: self.halt(),
            archive_silence,
            leader_silence: beat.leader_silence,
            leader: self.leader().0,
            trouble: beat.trouble,
            delay: mirrors_time.zip(beat.archive_time).map(|(mirrors, archive)| mirrors + archive),
            disk_trouble: beat.disk_trouble,
            warnings: beat.warnings,
            others,
        }
    }
}

/// Has the heartbeats show a bid for as long as it lasts.
pub struct Bidding<'a>(&'a Node);

impl<'a> Bidding<'a> {
    pub fn begin(node: &'a Node) -> Self {
        node.role.set(Role::Bidding);
        Self(node)
    }
}

impl Drop for Bidding<'_> {
    fn drop(&mut self) {
        self.0.role.change(|role| *role = if *role == Role::Bidding { Role::Standby } else { *role });
    }
}
