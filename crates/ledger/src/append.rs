//! The four steps of an append: the archive's next slot, a look at the archive, most mirrors, and a second look.
//!
//! A writer may be paused between any two calls, while a group forgets and is refilled. So the mirrors' answers count only if the
//! archive still has the entry after them, and a mirror takes the entry only if it has forgotten nothing since a look.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, try_join};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tutti_store::Fault;

use crate::calls::{Appended, Life, MirrorLink};
use crate::chain::Chain;
use crate::copies::{ARCHIVE, Copies, mirror_name};
use crate::entry::{Mark, Slot, Taken};
use crate::error::{Error, Result};
use crate::label;
use crate::layout::{self, Part, Position};
use crate::object::is_taken;
use crate::pack::Index;
use crate::quorum::MirrorSet;
use crate::waiting::{PATIENCE, RETRY_PAUSE, Signal, within};

/// An append whose calls have failed for this long has met an obstacle, and so has one that has simply taken `SLOW_AFTER`.
const FAILING_AFTER: Duration = Duration::from_millis(500);
const SLOW_AFTER: Duration = Duration::from_secs(5);
/// If the mirrors have not ended step 4 by then, the archive is asked as well.
const HEADS_PATIENCE: Duration = Duration::from_millis(10);
/// A call that has timed out gets twice as long the next time, up to this.
const CALL_MAX: Duration = Duration::from_secs(160);

/// Another writer, a pack or a later era has taken the entry's place. The entry may be confirmed later all the same.
#[derive(Debug)]
pub struct Overtaken(pub String);

enum Ack {
    Has,
    Refuses,
    Fails(Fault),
}

#[derive(Clone, Copy, PartialEq)]
enum Look {
    /// It follows the write of the slot, which it need not read.
    First,
    /// It reads the slot and the boundary at once, so something else must show the era to be open after the slot's read.
    InAnyOrder,
    Again,
}

#[derive(Default)]
struct Spread {
    chain: Option<Arc<Chain>>,
    /// The mirrors' lives, as they were known before the archive took the chain's last entry.
    lives_before: BTreeMap<u8, Life>,
    lives: BTreeMap<u8, Life>,
    /// Each mirror's last answer, and the entry that it was about.
    acks: BTreeMap<u8, (Position, Ack)>,
}

/// Appends one entry at a time, and keeps sending the latest to each mirror that lags.
pub struct Appender {
    copies: Copies,
    spread: Arc<Signal<Spread>>,
    /// The last chain that has passed step 3.
    mirrored: Box<Signal<Option<Arc<Chain>>>>,
    /// When the append under way began, or its step 4 did, and the archive's last fault in it.
    under_way: Mutex<Option<(Instant, Option<Error>)>>,
    _senders: JoinSet<()>,
}

impl Appender {
    pub fn new(copies: &Copies) -> Appender {
        let spread = Arc::<Signal<Spread>>::default();
        let senders =
            copies.mirrors.iter().map(|link| keep_sending(copies.clone(), link.clone(), spread.clone())).collect();
        let (mirrored, under_way) = Default::default();
        Appender { copies: copies.clone(), spread, mirrored, under_way, _senders: senders }
    }

    /// Appends the chain's last entry, and returns once that is confirmed. A failed call is repeated with the same bytes.
    pub async fn append(&self, chain: &Arc<Chain>) -> Result<(), Overtaken> {
        *self.under_way.lock() = Some((Instant::now(), None));
        let lives = self.spread.read(|spread| spread.lives.clone());
        let steps = async {
            self.archive(chain, Look::First).await?;
            self.mirror(chain, lives).await?;
            self.mirrored.set(Some(chain.clone()));
            *self.under_way.lock() = Some((Instant::now(), None));
            self.archive(chain, Look::InAnyOrder).await?;
            tokio::select! {
                biased;
                () = self.until_mirrors_are_unchanged(chain) => Ok(()),
                result = sleep(HEADS_PATIENCE).then(|()| self.archive(chain, Look::Again)) => result,
            }
        };
        let result = steps.await;
        *self.under_way.lock() = None;
        result
    }

    /// The same, but gives up once a call has failed for a while.
    pub async fn try_append(&self, chain: &Arc<Chain>) -> Result<()> {
        let failure = async {
            loop {
                sleep(RETRY_PAUSE).await;
                if let Some(why) = self.failure() {
                    return Error::Unavailable(why);
                }
            }
        };
        tokio::select! {
            biased;
            result = self.append(chain) => result.map_err(|Overtaken(why)| Error::Unavailable(why)),
            error = failure => Err(error),
        }
    }

    /// Steps 1 and 2, or step 4. The look comes only after the slot is filled: a slot that a pack has freed, or one in a closed
    /// era, takes a write as any free slot does.
    async fn archive(&self, chain: &Chain, which: Look) -> Result<(), Overtaken> {
        let (slot, mut limit, mut is_first) = (chain.last_slot(), PATIENCE, true);
        loop {
            let attempt = async {
                // After a failure, the place may be another ledger's, or a mount point with nothing mounted.
                if which == Look::First && !std::mem::take(&mut is_first) {
                    label::get(&*self.copies.archive).await?.of(self.copies.ledger()?)?;
                }
                if which == Look::First && !self.fill(&slot).await? {
                    return Ok(Err(Overtaken(format!("another writer has filled the slot {}", chain.position()))));
                }
                look(&self.copies, chain, which).await
            };
            let began = Instant::now();
            let fault = match within(limit, attempt).await {
                Ok(result) => return result,
                Err(error) => error.of(ARCHIVE),
            };
            limit = next_limit(limit, began);
            self.under_way.lock().iter_mut().for_each(|(_, last_fault)| *last_fault = Some(fault.clone()));
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whether the archive's slot holds this entry.
    async fn fill(&self, slot: &Slot) -> Result<bool, Fault> {
        let (archive, position) = (&*self.copies.archive, slot.entry.position());
        if archive.create(&position.name(), slot.object()).await? {
            return Ok(true);
        }
        match Slot::get(archive, position).await? {
            Taken::By { slot: held, .. } => Ok(held.entry.mark == slot.entry.mark),
            Taken::Damaged => Ok(false),
            Taken::Free => Err(Fault::Down("it refuses a slot that it does not show".into())),
        }
    }

    /// Step 3.
    async fn mirror(&self, chain: &Arc<Chain>, lives: BTreeMap<u8, Life>) -> Result<(), Overtaken> {
        let (position, needs) = (chain.position(), chain.tip.needs);
        self.under_way.lock().iter_mut().for_each(|(_, last_fault)| *last_fault = None);
        self.spread.change(|spread| (spread.chain, spread.lives_before) = (Some(chain.clone()), lives));
        let verdict = |spread: &Spread| {
            if needs.is_met_by(spread.those(position, |ack| matches!(ack, Ack::Has))) {
                return Some(Ok(()));
            }
            // A refusal is final, so a writer that has met one does not wait for a mirror that is down.
            let refusing = spread.those(position, |ack| matches!(ack, Ack::Refuses));
            let failing = spread.those(position, |ack| matches!(ack, Ack::Fails(_)));
            let is_hopeless =
                refusing.len() > 0 && !needs.is_met_by(self.copies.numbers().without(refusing.with(failing)));
            is_hopeless
                .then(|| Err(Overtaken(format!("the copies have a rival to the entry {position}, or a later era"))))
        };
        self.spread.find(verdict).await
    }

    /// Ends once enough mirrors that took the entry show that they have since forgotten nothing, and closed no era. A repair must
    /// close one of them, and so will see what the archive has shown before this call. Mirrors are nearer than a bucket.
    async fn until_mirrors_are_unchanged(&self, chain: &Chain) {
        let position = chain.position();
        let (takers, lives) =
            self.spread.read(|it| (it.those(position, |ack| matches!(ack, Ack::Has)), it.lives_before.clone()));
        let (links, lives) = (self.copies.mirrors.iter().filter(|link| takers.has(link.number)), &lives);
        let mut heads = FuturesUnordered::from_iter(links.map(|link| async move {
            let (head, life) = (link.head().await.ok()?, *lives.get(&link.number)?);
            (head.life == Some(life) && head.era <= position.era).then_some(link.number)
        }));
        let mut unchanged = MirrorSet::default();
        while !chain.tip.needs.is_met_by(unchanged) {
            let Some(number) = heads.next().await else { return std::future::pending().await };
            unchanged = unchanged.with(number.into_iter().collect());
        }
    }

    /// Waits until the archive and most mirrors have taken a chain of which `holds` is true. It need not be confirmed yet.
    pub async fn until_mirrored(&self, holds: impl Fn(&Chain) -> bool) -> Arc<Chain> {
        self.mirrored.find(|chain| chain.clone().filter(|chain| holds(chain))).await
    }

    /// Waits a little for every mirror to have the last entry.
    pub async fn linger(&self) {
        let is_answered = |spread: &Spread| {
            spread.chain.as_ref().is_none_or(|chain| spread.those(chain.position(), |_| true) == self.copies.numbers())
        };
        let _ = timeout(SLOW_AFTER, self.spread.until(is_answered)).await;
    }

    /// Whether any mirror has refused the last entry that it was sent.
    pub fn is_refused(&self) -> bool {
        self.spread.read(|spread| spread.acks.values().any(|(_, ack)| matches!(ack, Ack::Refuses)))
    }

    /// Why the append under way is not getting through, if it is not.
    pub fn obstacle(&self) -> Option<String> {
        let time = self.under_way.lock().as_ref()?.0.elapsed();
        let slow = || format!("a write to the ledger has been under way for {} s", time.as_secs());
        self.failure().or_else(|| (time > SLOW_AFTER).then(slow))
    }

    fn failure(&self) -> Option<String> {
        let (_, fault) = self.under_way.lock().clone().filter(|(began, _)| began.elapsed() > FAILING_AFTER)?;
        fault
            .map(|fault| fault.to_string())
            .or_else(|| self.spread.read(|spread| spread.failure(self.copies.numbers())))
    }
}

impl Spread {
    fn those(&self, position: Position, is_wanted: impl Fn(&Ack) -> bool) -> MirrorSet {
        self.acks
            .iter()
            .filter(|(_, (about, ack))| *about == position && is_wanted(ack))
            .map(|(&number, _)| number)
            .collect()
    }

    fn failure(&self, reachable: MirrorSet) -> Option<String> {
        let chain = self.chain.as_ref()?;
        let failing = self.those(chain.position(), |ack| matches!(ack, Ack::Fails(_)));
        let reason = |(&number, (_, ack)): (&u8, &(Position, Ack))| match ack {
            Ack::Fails(fault) => Some(format!("; {} cannot be used: {fault}", mirror_name(number))),
            _ => None,
        };
        let reasons = String::from_iter(self.acks.iter().filter_map(reason));
        let why = || format!("most of the ledger's {} mirrors take no writes{reasons}", chain.tip.needs.after);
        (!chain.tip.needs.is_met_by(reachable.without(failing))).then(why)
    }
}

/// The slots of the chain's last entry, and of each ancestor that no entry attests, newest first.
pub fn unattested(chain: &Chain) -> impl Iterator<Item = Slot> {
    let first = chain.entries.iter().rposition(|entry| entry.attests).unwrap_or(0);
    (first..chain.entries.len()).rev().map(|index| chain.slot(index))
}

/// Checks that the last slot is open, and that the archive has the entries which a refill may not have known of.
async fn look(copies: &Copies, chain: &Chain, which: Look) -> Result<Result<(), Overtaken>> {
    let (archive, position) = (&*copies.archive, chain.position());
    let lacks = async |mark: Mark| {
        let is_held = match Slot::get(archive, mark.position).await? {
            Taken::By { slot, .. } if slot.entry.mark == mark => true,
            // The archive is at fault now, so the mirrors are not, and decide.
            Taken::Damaged => true,
            _ => Index::get(archive, mark.position.pack(copies.pack_entries)).await?.is_some_and(|it| it.has(mark)),
        };
        Ok::<_, Error>((!is_held).then(|| format!("{ARCHIVE} no longer has the entry {}", mark.position)))
    };
    let marks = unattested(chain).skip(usize::from(which == Look::First)).map(|slot| slot.entry.mark);
    let (slots, boundary) = (try_join_all(Vec::from_iter(marks.map(&lacks))), boundary(copies, position));
    let (later, lacking) = match which {
        Look::First | Look::InAnyOrder => try_join!(boundary, slots)?,
        // An open boundary shows that a repair will see only what the archive had before.
        Look::Again => {
            let lacking = slots.await?;
            (boundary.await?, lacking)
        }
    };
    let why = later.map(|later| format!("the log has gone on to {later}")).or(lacking.into_iter().flatten().next());
    Ok(why.map_or(Ok(()), |why| Err(Overtaken(why))))
}

/// Reads the three names that can close a slot. If one does, the result is a later position that is in use.
pub async fn boundary(copies: &Copies, position: Position) -> Result<Option<Position>> {
    let (archive, pack) = (&*copies.archive, position.pack(copies.pack_entries));
    let (marker, index) = (layout::marker(position.era + 1), pack.part(Part::Index));
    let (labelled, is_closed, is_packed) =
        try_join!(label::get(archive), is_taken(archive, &marker), is_taken(archive, &index))?;
    let restored = labelled.of(copies.ledger()?)?.era;
    Ok([
        (restored > position.era).then(|| Position::start_of(restored)),
        is_closed.then(|| Position::start_of(position.era + 1)),
        is_packed.then(|| pack.plus(copies.pack_entries)),
    ]
    .into_iter()
    .flatten()
    .max())
}

/// The limit for the call after one that had `limit`.
fn next_limit(limit: Duration, began: Instant) -> Duration {
    (2 * began.elapsed().min(limit)).clamp(PATIENCE, CALL_MAX)
}

async fn keep_sending(copies: Copies, link: MirrorLink, spread: Arc<Signal<Spread>>) {
    // A life that is known before the first append spares that append a look.
    tokio::select! {
        biased;
        () = spread.until(|spread| spread.chain.is_some()) => {}
        head = link.head() => spread.change(|it| it.lives.extend(head.ok().and_then(|head| Some((link.number, head.life?))))),
    }
    let (mut answered, mut limit) = (None, PATIENCE);
    loop {
        let next = |spread: &Spread| {
            let chain = spread.chain.clone().filter(|chain| Some(chain.head()) != answered)?;
            Some((chain, spread.lives_before.get(&link.number).copied()))
        };
        let (chain, life) = spread.find(next).await;
        let began = Instant::now();
        let ack = within(limit, send(&copies, &link, &spread, &chain, life)).await.unwrap_or_else(Ack::Fails);
        limit = next_limit(limit, began);
        answered = (!matches!(ack, Ack::Fails(_))).then(|| chain.head());
        spread.change(|spread| spread.acks.insert(link.number, (chain.position(), ack)));
        if answered.is_none() {
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Sends the last entry, and then ever more of its ancestors until the mirror has the parent of the first.
async fn send(
    copies: &Copies,
    link: &MirrorLink,
    spread: &Signal<Spread>,
    chain: &Chain,
    mut life: Option<Life>,
) -> Result<Ack, Fault> {
    let mut count = 1;
    loop {
        let first = chain.entries.len().saturating_sub(count);
        let parent = chain.slot(first).parent.map(|parent| parent.bytes());
        match link.append(parent, chain.entries[first..].iter().map(|entry| entry.bytes()).collect(), life).await? {
            Appended::Yes => return Ok(Ack::Has),
            Appended::Refused => return Ok(Ack::Refuses),
            Appended::LacksParent if first == 0 => return Err(Fault::Down("it is still catching up".into())),
            Appended::LacksParent => count *= 8,
            Appended::Lives(now) => {
                spread.change(|spread| spread.lives.insert(link.number, now));
                match look(copies, chain, Look::Again).await {
                    Ok(Ok(())) => life = Some(now),
                    Ok(Err(_)) => return Ok(Ack::Refuses),
                    Err(error) => return Err(Fault::Down(format!("it waits, since {}", error.of(ARCHIVE)))),
                }
            }
        }
    }
}
