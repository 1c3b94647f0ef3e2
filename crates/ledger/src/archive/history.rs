//! Reading all that is sound of the log, back to the last whole state, past any damage.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::{StreamExt, stream};

use super::state::{checkpoint_path, state_path};
use super::{CALLS_IN_FLIGHT, Content, Entry, Fault, Shelf, missing, within};
use crate::recovery::Records;
use crate::revision::Revision;
use crate::schema::{REVISION, encode, verify_checksum};
use crate::store::Key;

/// If more entries than this fail in a row, the whole archive is taken to fail, unless a later entry can still be read.
const UNREADABLE_IN_A_ROW_MAX: usize = 8;

/// What the log has up to some slot.
#[derive(Default, PartialEq)]
pub struct History {
    /// The last whole state that is sound.
    pub base: Option<Vec<(Key, Bytes)>>,
    /// The sound entries after it, from the oldest.
    pub entries: Vec<Entry>,
    /// The last sound entry, which may be that of `base`.
    pub last: Option<Entry>,
    /// The slot of `last`, or 0.
    pub last_slot: u64,
    /// The newest entry or state since `base` that is damaged or missing.
    pub damage: Option<Fault>,
    /// The first read that failed, if such reads were [passed over](Unreadable::PassOver).
    pub unread: Option<Fault>,
}

/// What to do about an object whose read fails.
#[derive(Clone, Copy, PartialEq)]
pub enum Unreadable {
    Fail,
    PassOver,
}

impl Shelf {
    /// The log up to the slot `last`. Damage counts only if two readings agree on it, since a bit can flip on its way here.
    pub(crate) async fn history(&self, last: u64, unreadable: Unreadable) -> Result<History, Fault> {
        let first = self.read_history(last, unreadable).await?;
        if first.is_flawless() {
            return Ok(first);
        }
        let second = self.read_history(last, unreadable).await?;
        let is_sure = second.is_flawless() || (&first.base, &first.entries) == (&second.base, &second.entries);
        is_sure.then_some(second).ok_or_else(|| Fault::Failing("its log changed while it was read".into()))
    }

    /// The same, with each entry that has only one bad bit.
    pub(crate) async fn mended_history(&self, last: u64) -> Result<History, Fault> {
        Shelf { mends_entries: true, ..self.clone() }.history(last, Unreadable::Fail).await
    }

    async fn read_history(&self, last: u64, unreadable: Unreadable) -> Result<History, Fault> {
        let (listed, checkpoints) = tokio::try_join!(biased; self.slots_from(0), self.checkpoints())?;
        // The slot before each that is listed is read too, so that a hole has a name.
        let slots = listed.iter().flat_map(|&slot| [slot.saturating_sub(1), slot]).chain(checkpoints.clone());
        let slots = BTreeSet::from_iter(slots.chain([last]).filter(|slot| (1..=last).contains(slot)));
        // A bucket's client may repeat a refused read for minutes, and a catch-up holds up every change.
        let read = async |slot| match unreadable {
            Unreadable::PassOver => (slot, within(self.patience() / 2, self.entry(slot)).await),
            Unreadable::Fail => (slot, self.entry(slot).await),
        };
        let mut entries = stream::iter(slots.into_iter().rev()).map(read).buffered(CALLS_IN_FLIGHT);
        let (mut history, mut failures, mut last_read, mut last_sound) = (History::default(), 0, None, None);
        while history.base.is_none()
            && let Some((slot, entry)) = entries.next().await
        {
            (failures, last_read) = match (&entry, last_read) {
                (Err(Fault::Failing(_)), _) if failures < UNREADABLE_IN_A_ROW_MAX => (failures + 1, last_read),
                (Err(Fault::Failing(_)), Some(later)) if !matches!(read(later).await.1, Err(Fault::Failing(_))) => {
                    (0, last_read)
                }
                (Err(fault @ Fault::Failing(_)), _) => return Err(fault.clone()),
                _ => (0, Some(slot)),
            };
            if checkpoints.contains(&slot) {
                let checkpoint = self.checkpoint(slot, entry.as_ref().ok()).await;
                history.base = history.note(checkpoint, unreadable)?.flatten();
                if history.base.is_some() && slot < last {
                    entry.iter().for_each(|entry| history.note_sound(slot, entry)); // Nothing needs this entry.
                    break;
                }
            }
            let is_damaged = matches!(entry, Err(Fault::Damaged(_)));
            let Some(entry) = history.note(entry, unreadable)? else {
                if is_damaged && history.base.is_none() && last_sound == Some(slot + 1) {
                    let state = self.state_before(slot, history.entries.last().expect("a sound entry was read")).await;
                    history.base = history.note(state, unreadable)?.flatten();
                }
                continue;
            };
            history.note_sound(slot, &entry);
            last_sound = Some(slot);
            if let (Content::State(digest), None) = (&entry.content, &history.base) {
                let path = state_path(slot, *digest);
                let state = self.whole_state(&path).await.and_then(|state| state.ok_or_else(|| missing(&path)));
                history.base = history.note(state, unreadable)?;
            }
            if history.base.is_none() {
                history.entries.push(entry);
            }
        }
        if history.base.is_none() {
            history.damage.get_or_insert(Fault::Damaged("its log does not begin with a state".into()));
        }
        history.entries.reverse();
        Ok(history)
    }

    /// A state for `slot` that the `next` entry follows on from. A revision's digest covers all that led to it, so such a
    /// state needs no entry of its own.
    async fn state_before(&self, slot: u64, next: &Entry) -> Result<Option<Vec<(Key, Bytes)>>, Fault> {
        let Content::Change { after, .. } = next.content else { return Ok(None) };
        let mut states = self.sound_states(slot..=slot).await?.into_iter();
        let state = states.find(|state| state.position().is_ok_and(|it| it == (next.mark.restore.clone(), after)));
        Ok(state.map(|state| state.0.into_iter().collect()))
    }

    /// The sound states for these slots, of whichever history, and whether or not an entry names them.
    pub(crate) async fn sound_states(&self, slots: RangeInclusive<u64>) -> Result<Vec<Records>, Fault> {
        let mut states = Vec::new();
        for path in self.state_paths(slots).await? {
            let state = match self.whole_state(&path).await {
                Err(Fault::Damaged(_)) => self.whole_state(&path).await,
                state => state,
            };
            match state {
                Err(Fault::Damaged(_)) => {}
                state => states.extend(state?.map(|state| Records(state.into_iter().collect()))),
            }
        }
        Ok(states)
    }

    /// The object's own checksum does not show a value that was damaged in its writer's memory.
    pub(super) async fn whole_state(&self, path: &str) -> Result<Option<Vec<(Key, Bytes)>>, Fault> {
        let state = self.get::<Vec<(Key, Bytes)>>(path).await?;
        match state.iter().flatten().find(|(key, value)| verify_checksum(key, value).is_err()) {
            Some((key, _)) => Err(Fault::Damaged(format!("{key} in {path} does not match its checksum"))),
            None => Ok(state),
        }
    }

    /// `None` if it is damaged, since the log before it then serves. So it is if it is not the state of its `entry`, as one
    /// that was written just after the archive went back is not.
    async fn checkpoint(&self, slot: u64, entry: Option<&Entry>) -> Result<Option<Vec<(Key, Bytes)>>, Fault> {
        let path = checkpoint_path(slot);
        let is_of_another = |state: &[(Key, Bytes)]| {
            let (none, revision) = (encode(&Revision::default()), state.iter().find(|(key, _)| key == REVISION));
            entry.is_some_and(|entry| *revision.map_or(&none, |(_, value)| value) != encode(&entry.mark.revision))
        };
        let fault = match self.whole_state(&path).await {
            Ok(Some(state)) if is_of_another(&state) => Fault::Damaged(format!("{path} is not the state of its entry")),
            Err(fault @ Fault::Damaged(_)) => fault,
            found => return found,
        };
        tracing::warn!("{}", self.describe(&fault));
        self.watch.known().is_broken = true;
        Ok(None)
    }
}

impl History {
    /// What is wrong with a history that cannot be replayed.
    pub fn why_not_whole(&self) -> Fault {
        let unlinked = || Fault::Damaged("an entry of its log does not follow the one before it".into());
        self.damage.clone().unwrap_or_else(unlinked)
    }

    fn is_flawless(&self) -> bool {
        self.damage.is_none() && self.unread.is_none()
    }

    fn note_sound(&mut self, slot: u64, entry: &Entry) {
        if self.last.is_none() {
            (self.last, self.last_slot) = (Some(entry.clone()), slot);
        }
    }

    /// What was read, or `None` once the reason has been noted.
    fn note<T>(&mut self, read: Result<T, Fault>, unreadable: Unreadable) -> Result<Option<T>, Fault> {
        match read {
            Ok(value) => return Ok(Some(value)),
            Err(fault @ Fault::Damaged(_)) => self.damage.get_or_insert(fault),
            Err(fault @ Fault::Failing(_)) if unreadable == Unreadable::PassOver => self.unread.get_or_insert(fault),
            Err(fault) => return Err(fault),
        };
        Ok(None)
    }
}
