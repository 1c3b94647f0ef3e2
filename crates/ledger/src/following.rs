//! The tasks by which a coordinator follows the log: heartbeats, probes of the archive, surveys, packs, and its local files.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tutti_records::{UploadId, digest};
use tutti_store::{Fault, RaceError, Store, race_as};

use crate::body::CHUNK_BYTES;
use crate::cache::Cache;
use crate::calls::MirrorLink;
use crate::chain::Chain;
use crate::copies::ARCHIVE;
use crate::copying::Bounded;
use crate::delay::RoundTrips;
use crate::entry::Mark;
use crate::error::{Error, Result};
use crate::heartbeat::{Gossip, HEARD_FOR, Hints, Known, Role};
use crate::label::{self, Label, Labelled, NO_LABEL};
use crate::layout::{self, BACKUP_END, HINTS, MIRROR_NUMBER, Part};
use crate::node::Node;
use crate::object::{self, decode, encode, is_taken};
use crate::outflow::Outflow;
use crate::pack::{self, Pack};
use crate::recalling::{MARK_PATIENCE, keep_mark, keep_spreading, recall, watch};
use crate::survey::{Grace, IS_BACKUP, is_backup};
use crate::takeover::Takeover;
use crate::waiting::{PATIENCE, RETRY_PAUSE, within};

pub fn start(node: &Arc<Node>) {
    for link in node.copies.mirrors.iter().filter(|link| link.number != node.options.number) {
        node.spawn(send_heartbeats(node.clone(), link.clone()));
        node.spawn(probe_full_link(node.clone(), link.clone()));
    }
    node.spawn(probe_archive(node.clone()));
    node.spawn(check_archive(node.clone()));
    node.spawn(race_archive(node.clone()));
    node.spawn(retry_bodies(node.clone()));
    node.spawn(notice_stalls(node.clone()));
    node.spawn(make_packs(node.clone()));
    node.spawn(keep_cache(node.clone()));
    node.spawn(keep_hints(node.clone()));
    node.spawn(notice_repairs(node.clone()));
    let shared = node.clone();
    node.spawn(async move {
        // Nothing may be learned before the mark is there to hold it against.
        recall(&shared).await;
        shared.has_recalled.set(true);
        let periods = shared.options.periods;
        futures::join!(
            follow_heartbeats(&shared),
            survey_when_in_doubt(&shared),
            keep_mark(&shared),
            keep_spreading(&shared),
            watch(&shared, shared.own_store(), periods.probe, |_| true),
            watch(&shared, shared.copies.archive.clone(), periods.tend, |role| matches!(role, Role::Leading { .. })),
        );
    });
}

/// Sends a heartbeat in each period, and at once when the confirmed entry, the role or those that lag change, or a backlog begins.
async fn send_heartbeats(node: Arc<Node>, link: MirrorLink) {
    let (periods, mut known) = (node.options.periods, Known::default());
    loop {
        let record = node.status.lock().record.clone();
        let mut beat = node.heartbeat();
        let (confirmed, role, next) = (beat.confirmed, beat.role, sleep(periods.heartbeat));
        let (lagging, had_backlog) = (beat.lagging.clone(), beat.backlog > periods.heartbeat);
        beat.record = (digest(&record) != known.record).then_some(record);
        beat.hints = node.mirror.gossip.read(|it| (it.hints.version > known.hints).then(|| it.hints.clone()));
        let its_backlog = || node.mirror.gossip.read(|gossip| gossip.backlog_of(link.number));
        let (sent, backlog_before) = (Instant::now(), its_backlog());
        node.status.lock().delays.0.entry(link.number).or_default().unanswered_since = Some(sent);
        let answer = within(6 * periods.silence, link.beat(beat)).await;
        let round_trip = node.awake_since(sent).saturating_sub(backlog_before.max(its_backlog()));
        known = answer.clone().unwrap_or_default();
        {
            let mut status = node.status.lock();
            if answer.is_ok() {
                status.note_answer(link.number, sent);
            }
            let round_trips = status.delays.0.entry(link.number).or_default();
            match answer {
                Ok(_) => round_trips.add(round_trip, periods),
                Err(_) => *round_trips = RoundTrips::default(),
            }
            let (at, fault) = status.mirrors.entry(link.number).or_default();
            (*at, *fault) =
                answer.map_or_else(|fault| (*at, Some(fault.to_string())), |_| (Some(Instant::now()), None));
        }
        tokio::select! {
            biased;
            () = next => {}
            _ = node.log.until(|chain| Some(chain.head()) != confirmed) => {}
            () = node.role.until(|now| *now != role) => {}
            () = node.lagging.until(|now| *now != lagging) => {}
            () = node.outflow.until(|now| now.backlog() > periods.heartbeat), if !had_backlog => {}
        }
    }
}

/// Calls a coordinator in each period while its link may be full. A heartbeat waits for the answer to the last, so one that is late
/// or lost holds up the next. These calls do not wait for each other.
async fn probe_full_link(node: Arc<Node>, link: MirrorLink) {
    let period = node.options.periods.heartbeat;
    let may_be_full = |gossip: &Gossip| {
        gossip.backlog_of(link.number) > period && gossip.recent(HEARD_FOR).any(|heard| heard.beat.from == link.number)
    };
    let turn = |()| async {
        node.mirror.gossip.until(may_be_full).await;
        sleep(period).await;
    };
    let probe = |()| async {
        let sent = Instant::now();
        if within(HEARD_FOR, link.head()).await.is_ok() {
            node.status.lock().note_answer(link.number, sent);
        }
    };
    stream::repeat(()).then(turn).for_each_concurrent(None, probe).await;
}

async fn follow_heartbeats(node: &Node) {
    loop {
        let news = node.mirror.gossip.find(|gossip| {
            let chain = node.log.chain();
            let is_news = |mark: &Mark| {
                chain
                    .as_ref()
                    .is_none_or(|chain| mark.position.era >= chain.label().era && chain.has(*mark) == Some(false))
            };
            gossip.confirmed().filter(is_news).max()
        });
        let mark = news.await;
        if node.log.confirm(mark, node.sources(), &[]).await.is_err() {
            node.wants_survey.set(true);
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Surveys the copies at the start, and then whenever no leader vouches for the end of the log.
async fn survey_when_in_doubt(node: &Node) {
    let mut beyond_before = None;
    loop {
        let position = node.log.chain().map(|chain| chain.position());
        let own = timeout(PATIENCE, node.mirror.head()).await.ok().and_then(Result::ok);
        let beyond = own.map(|head| head.latest()).filter(|&latest| Some(latest) > position);
        let is_stuck = std::mem::replace(&mut beyond_before, beyond).is_some_and(|before| Some(before) > position);
        let is_wanted = node.wants_survey.change(std::mem::take) || is_stuck;
        let is_leaderless = node.leader().1 > node.options.periods.silence;
        if is_wanted || is_leaderless || node.halt().is_some() || !node.is_surveyed.get() {
            let began = Instant::now();
            let takeover = Takeover { copies: &node.copies, log: &node.log, heard: &node.heard() };
            let found = match takeover.survey(Grace::BRIEF).await {
                Err(Error::Halted(_)) => takeover.survey(Grace::AMPLE).await,
                found => found,
            };
            node.note_survey(&found);
            if found.is_ok() {
                node.mirror.gossip.change(|gossip| drop(gossip.halt.take_if(|(_, heard)| *heard < began)));
            }
            if is_wanted {
                node.doubt();
            }
        }
        sleep(if node.is_surveyed.get() { node.options.periods.probe } else { RETRY_PAUSE }).await;
    }
}

/// Reads the archive's label in each period. The first label that a coordinator sees, its own mirror's before the archive's,
/// decides which ledger it keeps.
async fn probe_archive(node: Arc<Node>) {
    loop {
        let own = within(MARK_PATIENCE, node.mirror.head()).await.ok();
        if let Some(label) = own.and_then(|head| head.label) {
            node.copies.ledger.get_or_init(|| label.ledger);
        }
        let (began, backlog_before) = (Instant::now(), node.outflow.read(Outflow::backlog));
        let probed = match within(PATIENCE, label::get(&*node.copies.archive)).await {
            Ok(labelled) => {
                let time = began.elapsed().saturating_sub(backlog_before.max(node.outflow.read(Outflow::backlog)));
                within(PATIENCE, heed(&node, labelled, own.map(|head| head.label)))
                    .await
                    .map(|()| time)
                    .map_err(|it| (it, true))
            }
            Err(fault) if node.copies.ledger.get().is_none() => {
                Err((Error::Unavailable(format!("{fault}. If the cluster is new, run `tutti ledger init`")), true))
            }
            Err(fault) => Err((fault.into(), node.status.lock().archive_times.is_none())),
        };
        let is_sound = probed.is_ok();
        {
            let mut status = node.status.lock();
            if let Ok(time) = probed {
                status.archive_seen = Instant::now();
                status.archive_times = Some([time, status.archive_times.map_or(time, |[last, _]| last)]);
            }
            status.archive_fault = probed.err();
        }
        node.is_probed.set(true);
        sleep(if is_sound { node.options.periods.probe } else { 2 * RETRY_PAUSE }).await;
    }
}

/// Acts on the archive's label. `own` is the mirror's label, if its disk has answered.
async fn heed(node: &Arc<Node>, labelled: Labelled, own: Option<Option<Label>>) -> Result<()> {
    let label = match (labelled, own.flatten()) {
        (Labelled::Damaged | Labelled::As { was_mended: true, .. }, Some(own)) => {
            label::raise(&*node.copies.archive, own).await?
        }
        (Labelled::As { label, .. }, _) => label,
        (Labelled::Damaged, None) => return Err(Error::Unavailable("its label is damaged".into())),
        (Labelled::Absent, _) => return Err(Error::Unavailable(NO_LABEL.into())),
    };
    if node.copies.ledger.get().is_some_and(|&ledger| ledger != label.ledger) {
        let advice = "check --archive and --ledger. To keep this coordinator's ledger, run `tutti ledger init --new-archive` on an \
                      empty archive. To keep the archive's, move --data-dir aside and restart";
        return Err(Error::Unavailable(format!(
            "it holds another ledger than this coordinator's --data-dir; {advice}"
        )));
    }
    let archive = &*node.copies.archive;
    if !node.is_surveyed.get() && is_backup(archive, label, object::get(archive, BACKUP_END).await?).await? {
        return Err(Error::Unavailable(IS_BACKUP.into()));
    }
    // A later restore's label hides the disk's last entries, so those are recalled first.
    if own.is_some_and(|own| own.is_none_or(|own| own.era < label.era && node.has_recalled.get())) {
        // The mirror reports its own disk's faults, and a coordinator can lead without it.
        let _ = timeout(MARK_PATIENCE, node.mirror.take_label(label)).await;
    }
    node.copies.ledger.get_or_init(|| label.ledger);
    match node.log.chain().map(|chain| chain.label().era) {
        Some(era) if era < label.era => node.wants_survey.set(true),
        Some(era) if era > label.era => {
            node.wants_survey.set(true);
            node.wants_search.set(true);
        }
        _ => {}
    }
    Ok(())
}

/// Looks for two faults of the archive that no other call shows: that it stays behind, and that the imported ledger goes on.
async fn check_archive(node: Arc<Node>) {
    let (archive, mut was_behind) = (Bounded(node.copies.archive.clone()), false);
    loop {
        let chain = node.log.until(|_| true).await;
        if let Some(name) = chain.state().old_slot()
            && let Ok(halt) = crate::predecessor::has_gone_on(&archive, name).await
        {
            node.status.lock().old_ledger_lives = halt;
        }
        // A coordinator with an old disk may be the one that is behind.
        let (slot, pack) = (chain.position(), chain.position().pack(node.options.pack_entries));
        let has_it = async {
            Ok::<_, Fault>(
                is_taken(&archive, &slot.name()).await? || is_taken(&archive, &pack.part(Part::Index)).await?,
            )
        };
        if let Ok(has_it) = has_it.await {
            let advice = "check that every coordinator has the same --archive";
            let warning =
                || format!("{ARCHIVE} stays behind the log, and lacks the entry {}; {advice}", chain.position());
            node.warn("behind", (std::mem::replace(&mut was_behind, !has_it) && !has_it).then(warning));
        }
        sleep(node.options.periods.tend).await;
    }
}

/// Tests at each new term that the archive lets only one of several writers win. Some servers take seconds over rival writes, so
/// the term does not wait: meanwhile the mirrors refuse a second entry.
async fn race_archive(node: Arc<Node>) {
    let (mut raced_as, mut is_unsafe) = (Role::Standby, false);
    for count in 0.. {
        let is_new_term = |role: &Role| (matches!(role, Role::Leading { .. }) && *role != raced_as).then_some(*role);
        let role = if is_unsafe { raced_as } else { node.role.find(is_new_term).await };
        match race_as(&Bounded(node.copies.archive.clone()), (u128::from(node.options.nonce) << 64) | count).await {
            Err(RaceError::Fault(_)) => {}
            verdict => {
                (raced_as, is_unsafe) = (role, verdict.is_err());
                node.status.lock().archive_is_unsafe = verdict.err().map(|error| error.to_string());
            }
        }
        sleep(node.options.periods.tend).await;
    }
}

/// Finds out when the archive takes bodies again.
async fn retry_bodies(node: Arc<Node>) {
    let archive = Bounded(node.copies.archive.clone());
    loop {
        node.body_fault.until(Option::is_some).await;
        sleep(node.options.periods.probe).await;
        if node.why_not_fresh().is_none() {
            // Every state condemns this upload.
            let (object, hash) = object::wrap_pieces(&[&vec![0; CHUNK_BYTES]]);
            let name = layout::chunk(UploadId { epoch: 0, number: u64::MAX }, 0, &hash);
            node.body_fault.set(archive.put(&name, object).await.err().filter(|fault| *fault != Fault::Full));
        }
    }
}

async fn notice_stalls(node: Arc<Node>) {
    loop {
        sleep(node.options.periods.heartbeat).await;
        node.stalls.lock().on_tick();
    }
}

/// Makes each pack when it is due.
async fn make_packs(node: Arc<Node>) {
    let (cache, pack_entries) = (&node.log.reader.cache, node.options.pack_entries);
    loop {
        let chain = node.log.until(|chain| Pack::is_due(chain, pack_entries)).await;
        let pack = Pack::due(&chain, pack_entries).expect("a pack is due");
        let base = pack.tip.clone().expect("a new pack has its state");
        let result = save_pack(&node, pack, &chain).await;
        node.warn("packs", result.as_ref().err().map(|error| format!("the ledger's packs cannot be kept up: {error}")));
        if result.is_err() {
            sleep(node.options.periods.probe).await;
            continue;
        }
        // A cache that is in use goes first, so that no look-up has to wait for it.
        if cache.covered.read(|covered| Cache::covers(covered, &chain)) {
            let _ = timeout(PATIENCE, cache.catch_up(&chain.packed_to(base.clone()), node.sources())).await;
        }
        node.log.pack_to(base);
    }
}

/// Fills the cache whenever it does not cover the chain.
async fn keep_cache(node: Arc<Node>) {
    let cache = &node.log.reader.cache;
    loop {
        // A look-up that finds damage throws the cache away.
        let is_behind = node.log.until(|chain| !cache.covered.read(|covered| Cache::covers(covered, chain)));
        let result = match timeout(node.options.periods.probe, is_behind).await {
            Ok(chain) => cache.catch_up(&chain, node.sources()).await,
            Err(_) => Ok(()),
        };
        node.warn("cache", result.as_ref().err().map(|error| format!("the ledger's cache cannot be kept up: {error}")));
        if result.is_err() {
            sleep(node.options.periods.probe).await;
        }
    }
}

/// Returns once some copy has the pack. The others get it by copying.
async fn save_pack(node: &Node, pack: Pack, chain: &Chain) -> Result<()> {
    let own = within(PATIENCE, pack.write(&*node.own_store())).await;
    let (first, last) = (pack.first(), pack.entries[pack.entries.len() - 1].mark);
    let has_pack =
        |store: Arc<dyn Store>| async move { Ok(pack::Index::get(&*store, first).await?.filter(|it| it.has(last))) };
    if own.is_ok() || node.sources().find(has_pack).await.is_ok() {
        return Ok(());
    }
    if !matches!(node.role.get(), Role::Leading { .. }) {
        return Ok(own?);
    }
    let archive = Bounded(node.copies.archive.clone());
    label::get(&archive).await?.of(chain.label().ledger)?;
    Ok(pack.write(&archive).await?)
}

/// Keeps the mirror's number on its disk, for commands, and the leaders' hints, for the next start.
async fn keep_hints(node: Arc<Node>) {
    let disk = Bounded(node.disk.clone());
    if let Some(hints) = object::get(&disk, HINTS).await.ok().and_then(|it| decode::<Hints>(&it.readable()?.payload)) {
        node.mirror.gossip.change(|gossip| gossip.take_hints(hints));
    }
    let mut saved = node.mirror.gossip.read(|gossip| gossip.hints.version);
    while pack::ensure(&disk, MIRROR_NUMBER, &encode(&node.options.number)).await.is_err() {
        sleep(node.options.periods.probe).await;
    }
    loop {
        let hints = node.mirror.gossip.find(|it| (it.hints.version != saved).then(|| it.hints.clone())).await;
        if disk.put(HINTS, object::wrap(&encode(&hints))).await.is_ok() {
            saved = hints.version;
        }
        sleep(node.options.periods.probe).await;
    }
}

async fn notice_repairs(node: Arc<Node>) {
    let mut era = node.log.until(|_| true).await.position().era;
    loop {
        let chain = node.log.until(|chain| chain.position().era != era).await;
        era = chain.position().era;
        if era != chain.label().era {
            let warning = format!(
                "the ledger's copies disagreed, and were repaired in era {era}. Nothing was lost, but the archive has gone back, \
                 or has let two writers win"
            );
            node.warn_for_a_day("repair", warning);
        }
    }
}
