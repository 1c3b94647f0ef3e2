//! One coordinator's disk, as a write-once copy of the log.
//!
//! A mirror takes an entry only on top of that entry's parent. So a mirror that has an entry has no rival to any of its
//! ancestors, and any two majorities of mirrors share one that refuses the second of two rivals.
//!
//! A mirror that has forgotten the first rival would take the second from a writer that has been paused. So a mirror begins another
//! [`Life`] at each start, and whenever its disk has gone back, and takes no entry that was sent to an earlier life.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use tutti_store::{BODIES, Fault, Page, Store};

use crate::calls::{Addressed, Answer, Answers, Appended, Call, Head, Life};
use crate::entry::{Entry, Mark, Slot, Taken};
use crate::heartbeat::Gossip;
use crate::label::{self, Label, Labelled};
use crate::layout::{self, CHAIN, LABEL, Position};
use crate::pack::Index;
use crate::waiting::Signal;

/// A mirror that has just started may have an old disk. Until it has caught up, or for this long, it counts only when all
/// mirrors answer.
const SETTLING: Duration = Duration::from_secs(10);
/// A write that takes longer than this is reported as a hung disk.
const HUNG_AFTER: Duration = Duration::from_secs(2);

type OnRelayed = dyn Fn(&[u8]) + Send + Sync;

pub struct Mirror {
    number: u8,
    disk: Arc<dyn Store>,
    pack_entries: u64,
    pub gossip: Signal<Gossip>,
    pub on_relayed: OnceLock<Box<OnRelayed>>,
    /// Held across each write to the log, the markers and the label.
    writing: tokio::sync::Mutex<()>,
    memory: Mutex<Memory>,
}

struct Memory {
    /// `None` until the disk has been read.
    head: Option<Head>,
    life: Life,
    /// The entry whose append last began a life, since the disk lacked a slot that had been filled.
    doubted: Option<Mark>,
    /// The slots whose last write has not succeeded. The disk may show such an entry, and lose it with its power.
    unsynced: BTreeSet<Position>,
    settles_at: Instant,
    fault: Option<Fault>,
    busy_since: Option<Instant>,
}

impl Mirror {
    pub fn new(number: u8, disk: Arc<dyn Store>, pack_entries: u64) -> Arc<Mirror> {
        let (life, settles_at) = (new_life(), Instant::now() + SETTLING);
        let unsynced = BTreeSet::new();
        let memory = Memory { head: None, life, doubted: None, unsynced, settles_at, fault: None, busy_since: None };
        let (gossip, on_relayed, writing) = Default::default();
        Arc::new(Mirror { number, disk, pack_entries, gossip, on_relayed, writing, memory: Mutex::new(memory) })
    }

    /// Records that the mirror has caught up since its start.
    pub fn settle(&self) {
        self.memory.lock().settles_at = Instant::now();
    }

    pub fn disk_trouble(&self) -> Option<String> {
        let memory = self.memory.lock();
        let hung = memory.busy_since.map(|since| since.elapsed()).filter(|&time| time > HUNG_AFTER);
        let hung = hung.map(|time| format!("its disk has not answered for {} s", time.as_secs()));
        hung.or(memory.fault.as_ref().map(Fault::to_string))
    }

    pub async fn head(&self) -> Result<Head, Fault> {
        if self.memory.lock().head.is_none() {
            self.reread().await?;
        }
        let is_failing = self.disk_trouble().is_some();
        let memory = self.memory.lock();
        let is_settled = Instant::now() >= memory.settles_at;
        Ok(Head { is_settled, is_failing, life: Some(memory.life), ..memory.head.expect("the disk has been read") })
    }

    /// Reads the disk again, in case it was changed under this process. The label and the era that are in memory never fall.
    pub async fn reread(&self) -> Result<(), Fault> {
        self.locked(async {
            let (stored, known) = (label::get(&*self.disk).await?, self.memory.lock().head.unwrap_or_default());
            let label = match (stored.label(), known.label) {
                (Some(stored), Some(known)) if stored.ledger != known.ledger => {
                    return Err(Fault::Down("its disk now holds another ledger".into()));
                }
                (stored, known) => stored.into_iter().chain(known).max_by_key(|label| label.era),
            };
            let last = layout::loose(&*self.disk).await?.last().copied();
            let marked = layout::markers(&*self.disk).await?.last().copied();
            let eras = [marked, last.map(|last| last.era), label.map(|label| label.era)];
            let era = eras.into_iter().flatten().fold(known.era, u64::max);
            if last < known.last {
                self.memory.lock().life = new_life();
            }
            self.memory.lock().head = Some(Head { label, era, last, ..Head::default() });
            match (label, stored) {
                (Some(label), Labelled::As { label: stored, was_mended: false }) if label == stored => Ok(()),
                (Some(label), _) => self.disk.put(LABEL, label.object()).await,
                (None, _) => Ok(()),
            }
        })
        .await
    }

    /// Takes this label if the mirror is empty or already this ledger's. A lower label changes nothing.
    pub async fn take_label(&self, label: Label) -> Result<(), Fault> {
        self.head().await?;
        self.locked(async {
            let own = self.remember(|head| head.label);
            let owner = match own {
                Some(own) => Some(own.ledger),
                None => label::owner_of_entries(&*self.disk).await?,
            };
            if owner.is_some_and(|owner| owner != label.ledger) {
                return Err(another_ledger());
            }
            let label = Label { era: own.map_or(label.era, |own| own.era.max(label.era)), ..label };
            self.disk.put(LABEL, label.object()).await?;
            self.remember(|head| (head.label, head.era) = (Some(label), head.era.max(label.era)));
            Ok(())
        })
        .await
    }

    async fn locked<T>(&self, work: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        let _writing = self.writing.lock().await;
        self.memory.lock().busy_since.get_or_insert_with(Instant::now);
        let result = work.await;
        let mut memory = self.memory.lock();
        (memory.busy_since, memory.fault) = (None, result.as_ref().err().cloned());
        result
    }

    fn remember<T>(&self, change: impl FnOnce(&mut Head) -> T) -> T {
        change(self.memory.lock().head.as_mut().expect("the disk has been read"))
    }

    fn is_unsynced(&self, position: Position) -> bool {
        self.memory.lock().unsynced.contains(&position)
    }

    /// Records that the disk has synced an object of this name.
    fn note(&self, name: &str) {
        let position = Position::of_name(name);
        position.inspect(|position| _ = self.memory.lock().unsynced.remove(position));
        let era = position.map(|position| position.era).or(layout::era_of_marker(name)).unwrap_or(0);
        self.remember(|head| (head.last, head.era) = (head.last.max(position), head.era.max(era)));
    }

    async fn append(&self, run: Vec<Slot>, life: Option<Life>) -> Result<Appended, Fault> {
        let (Some(first), Some(last)) = (run.first(), run.last()) else { return Ok(Appended::LacksParent) };
        let era = last.entry.position().era;
        if self.remember(|head| head.era) > era {
            return Ok(Appended::Refused);
        }
        let own_life = self.memory.lock().life;
        if life != Some(own_life) {
            return Ok(Appended::Lives(own_life));
        }
        if let Some(parent) = first.entry.parent
            && (self.is_unsynced(parent.position) || self.held_at(parent.position, era).await? != Some(parent))
        {
            return Ok(Appended::LacksParent);
        }
        let filled = self.remember(|head| head.last);
        for slot in &run {
            let (mark, name) = (slot.entry.mark, slot.entry.position().name());
            match self.held_at(mark.position, era).await? {
                Some(held) if held == mark && !self.is_unsynced(mark.position) => {}
                Some(held) if held != mark && mark.position.era == era => return Ok(Appended::Refused),
                None if Some(mark.position) <= filled && self.memory.lock().doubted != Some(last.entry.mark) => {
                    let mut memory = self.memory.lock();
                    (memory.life, memory.doubted) = (new_life(), Some(last.entry.mark));
                    return Ok(Appended::Lives(memory.life));
                }
                _ => {
                    self.memory.lock().unsynced.insert(mark.position);
                    if !self.disk.create(&name, slot.object()).await? {
                        // An abandoned call may have filled the slot since it was read.
                        if mark.position.era == era && self.loose_at(mark.position).await?.is_some_and(|it| it != mark)
                        {
                            return Ok(Appended::Refused);
                        }
                        label::replace(&*self.disk, &name, slot.object()).await?;
                    }
                    if self.loose_at(mark.position).await? != Some(mark) {
                        return Err(Fault::Down("its disk did not keep what was written".into()));
                    }
                }
            }
            self.note(&name);
        }
        self.settle();
        Ok(Appended::Yes)
    }

    /// The entry that the mirror has at this position. In the open era, an index hides a loose object. In a closed era, the index
    /// may be that of abandoned entries.
    async fn held_at(&self, position: Position, open_era: u64) -> Result<Option<Mark>, Fault> {
        let index = Index::get(&*self.disk, position.pack(self.pack_entries));
        let (index, loose) = futures::try_join!(index, self.loose_at(position))?;
        let packed = index.and_then(|index| index.mark_at(position));
        Ok(if position.era == open_era { packed.or(loose) } else { loose.or(packed) })
    }

    async fn loose_at(&self, position: Position) -> Result<Option<Mark>, Fault> {
        Ok(Taken::slot(Slot::get(&*self.disk, position).await?).map(|slot| slot.entry.mark))
    }

    /// Slots and markers are written under the lock, so that a repair reads all that was taken before its marker.
    async fn write<T>(&self, name: &str, write: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        if name.starts_with(BODIES) || name.starts_with(layout::PACKS) {
            return write.await;
        }
        self.locked(async {
            self.memory.lock().unsynced.extend(Position::of_name(name));
            write.await.inspect(|_| self.note(name))
        })
        .await
    }
}

#[async_trait]
impl Answers for Mirror {
    async fn answer(&self, Addressed { to, ledger, call }: Addressed) -> Result<Answer, Fault> {
        if to != self.number {
            let number = self.number;
            return Err(Fault::Down(format!("it is mirror {number}: give every node the same --coordinators")));
        }
        let head = self.head().await?;
        let own = head.label.map(|label| label.ledger);
        if own.zip(ledger).is_some_and(|(own, ledger)| own != ledger) {
            return Err(another_ledger());
        }
        if call.names().iter().any(|name| !name.starts_with(CHAIN) || name.contains("..")) {
            return Err(Fault::Down("the name is not in the ledger".into()));
        }
        Ok(match call {
            Call::Head => Answer::Head(head),
            Call::Get(name) => Answer::Object(self.disk.get(&name).await?),
            Call::List(prefix) => Answer::Names(self.disk.list(&prefix).await?),
            Call::ListPage { prefix, after, last, names_max } => {
                let page = Page { prefix: &prefix, after: &after, last: last.as_deref(), names_max };
                Answer::Names(self.disk.list_page(page, Duration::MAX).await?)
            }
            Call::HasEach(names) => Answer::Has(self.disk.has_each(&names, Duration::MAX).await?),
            Call::Put(name, object) if name == LABEL => {
                self.take_label(Label::of_object(object).ok_or(Fault::Damaged)?).await?;
                Answer::Done
            }
            _ if own.is_none() || ledger.is_none() => return Err(Fault::Down("it has no label yet".into())),
            Call::Beat(beat) => Answer::Known(self.gossip.change(|gossip| gossip.hear(*beat))),
            Call::Relay(messages) => {
                self.on_relayed.get().inspect(|take| messages.iter().for_each(|message| take(message)));
                Answer::Done
            }
            Call::Append { parent, entries, life } => {
                let run = run_of(parent, entries).ok_or(Fault::Damaged)?;
                Answer::Appended(self.locked(self.append(run, life)).await?)
            }
            Call::Create(name, object) => Answer::Created(self.write(&name, self.disk.create(&name, object)).await?),
            Call::Put(name, object) => self.write(&name, self.disk.put(&name, object)).await.map(|()| Answer::Done)?,
            Call::Commit { folder, last, .. } if last.iter().any(|(name, _)| !name.starts_with(&folder)) => {
                return Err(Fault::Down("the name is not in its body's folder".into()));
            }
            Call::Stage(name, object) => Answer::Created(self.disk.stage(&name, object).await?),
            Call::Commit { folder, staged, last } => Answer::Committed(self.disk.commit(&folder, staged, last).await?),
            Call::Delete(name) => self.disk.delete(&name).await.map(|()| Answer::Done)?,
        })
    }
}

/// The slots of these entries, if each follows from the one before.
fn run_of(parent: Option<Bytes>, entries: Vec<Bytes>) -> Option<Vec<Slot>> {
    let mut parent = parent.and_then(Entry::decode);
    let slot_of = |bytes| {
        let entry = Entry::decode(bytes).filter(|entry| entry.parent == parent.as_ref().map(|parent| parent.mark))?;
        Some(Slot { parent: parent.replace(entry.clone()), entry })
    };
    entries.into_iter().map(slot_of).collect()
}

fn new_life() -> Life {
    RandomState::new().hash_one(0).to_le_bytes()
}

fn another_ledger() -> Fault {
    Fault::Down("its --data-dir holds another ledger".into())
}
