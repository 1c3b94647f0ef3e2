//! Reading every source before anything is decided. A read that fails ends the recovery, with nothing written.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, stream};

use super::plan::{Filed, Order, Sources, Stored, Traces};
use super::records::{Kind, Records};
use super::unnamed::unnamed_states;
use crate::archive::{
    CALLS_IN_FLIGHT, Content, Fault, Found, History, SINGLE_KEYS, SegmentName, Shelf, Tail, Unreadable,
};
use crate::rollback::ProgressKeys;
use crate::schema::{self, BINDING, Binding};
use crate::store::{Key, only};
use crate::{Error, Ledger};

impl Ledger {
    /// All that bears on bringing the store, which has `keys`, forward to `tail`.
    pub(super) async fn gather_sources(
        &self,
        archive: &Shelf,
        keys: &ProgressKeys,
        tail: &Tail,
        order: Option<Order>,
    ) -> Result<Sources, Error> {
        let history = archive.history(tail.slot, Unreadable::Fail).await.map_err(|fault| archive.refusal(fault))?;
        let is_tail_sound = tail.entry.is_ok();
        if tail.entry.as_ref().is_ok_and(|entry| Some(entry) != history.last.as_ref()) {
            return Err(archive.error(Fault::Failing("its log changed while it was read".into())));
        }
        let mut sources = Sources { is_tail_sound, order, ..self.sources(archive, keys, tail.slot, history).await? };
        for records in [&sources.store.records].into_iter().chain(sources.backup()) {
            if matches!(records.get(BINDING)?, Some(Binding::Bound { id, .. }) if !archive.is_of(id)) {
                return Err(archive.refusal(Fault::OtherLedger));
            }
        }
        if sources.is_restore()? && sources.history.damage.is_some() {
            sources.history = archive.mended_history(tail.slot).await.map_err(|fault| archive.refusal(fault))?;
            sources.is_tail_sound = sources.history.last_slot == tail.slot;
        }
        if sources.is_restore()? {
            sources.unnamed = unnamed_states(archive, &sources.history).await?;
        }
        sources.filed = read_filed(archive, &sources).await?;
        if sources.is_restore()? {
            sources.traces = self.gather_traces(archive, &sources).await?;
            if !archive.has_reached(tail.slot).await? {
                return Err(archive.error(Fault::Failing("it went back while it was read".into())));
            }
        }
        Ok(sources)
    }

    /// The store, beside a log that ends at `slot`.
    pub(super) async fn sources(
        &self,
        archive: &Shelf,
        keys: &ProgressKeys,
        slot: u64,
        history: History,
    ) -> Result<Sources, Error> {
        let (store, lost_outcome) = (self.read_records().await?, archive.lost_outcome);
        let key = *self.first_key.lock().expect("no holder of the lock panics");
        let (keys, filed) = (keys.clone(), Filed::default());
        Ok(Sources {
            keys,
            store,
            slot,
            is_tail_sound: true,
            history,
            unnamed: Vec::new(),
            filed,
            traces: Traces::default(),
            seen: self.high_water.mark(),
            key,
            ledger: archive.ledger_id(),
            order: None,
            lost_outcome,
            is_proof: archive.is_proof,
        })
    }

    /// All of the store that an archive keeps.
    pub(super) async fn read_records(&self) -> Result<Stored, Error> {
        let folders = schema::contents().into_iter().filter(|keys| *keys != schema::chunks());
        let folders = folders.chain([schema::revocations(), schema::verifying_keys()]);
        let mut stored = Stored::default();
        for keys in Vec::from_iter(folders.chain(SINGLE_KEYS.map(only))) {
            let is_sound = |(key, value): &(Key, Bytes)| schema::verify_checksum(key, value).is_ok();
            // A bit can also flip on its way here, so damage counts only at a second reading.
            let entries = match self.read_in_bulk(keys.clone()).await {
                Ok(entries) if !entries.iter().all(is_sound) => self.read_in_bulk(keys).await,
                Err(Error::Damaged(_)) => self.read_in_bulk(keys).await,
                entries => entries,
            };
            let entries = match entries {
                Err(damage @ Error::Damaged(_)) => {
                    stored.unlisted = Some(damage);
                    continue;
                }
                entries => entries?,
            };
            for (key, value) in entries {
                if schema::verify_checksum(&key, &value).is_ok() {
                    stored.records.0.insert(key, value);
                } else {
                    stored.damaged.push(key);
                }
            }
        }
        Ok(stored)
    }
}

/// Reads each file of outcomes that is to stand in for what another source holds. For a restore, it also reads those of
/// which the log does not say that they are pruned. So the work does not grow with the ledger's age.
async fn read_filed(archive: &Shelf, sources: &Sources) -> Result<Filed, Error> {
    let (archived, _) = Records::of_history(&sources.history)?;
    let is_restore = sources.is_restore()?;
    let second_copies = archive.second_copies().filter(|_| is_restore);
    let mut keys = Vec::from_iter(sources.store.records.0.keys());
    let mut wanted = BTreeSet::new();
    if is_restore {
        keys.extend(sources.backup().into_iter().chain(&sources.unnamed).flat_map(|source| source.0.keys()));
        keys.extend(sources.history.base.iter().flatten().map(|(key, _)| key));
        for entry in &sources.history.entries {
            if let Content::Change { puts, .. } = &entry.content {
                keys.extend(puts.iter().map(|(key, _)| key));
            }
        }
        // Ids are called lost on the word of this listing, so it is made twice.
        let (first, second) =
            tokio::try_join!(biased; archive.segments(), archive.segments()).map_err(|fault| archive.error(fault))?;
        let copied = match &second_copies {
            Some(copies) => copies.segments().await.map_err(|fault| copies.error(fault))?,
            None => Vec::new(),
        };
        for (queue, first) in [first, second, copied].concat() {
            let name = SegmentName::of(&queue, first);
            if *name.ids().end() > archived.last_pruned(&queue)? {
                wanted.insert(name);
            }
        }
    }
    for key in keys {
        if let Kind::Batch(queue, id) | Kind::Outcome(queue, id) = Kind::of(key)?
            && (1..=archived.last_pruned(queue)?).contains(&id)
        {
            wanted.insert(SegmentName::of(queue, id));
        }
    }
    let read = |name: SegmentName| async move {
        let found =
            if is_restore { archive.best_segment(&name).await? } else { archive.confirmed_segment(&name).await? };
        Ok((name, found))
    };
    let (mut segments, mut filed) = (stream::iter(wanted).map(read).buffered(CALLS_IN_FLIGHT), Filed::default());
    // Within one history, a file only lets the store drop its own copies. So it keeps them if the file is unknown.
    let needs_every_file = is_restore || sources.keys.mark()?.restore != sources.archived().restore;
    while let Some(read) = segments.next().await {
        let (name, found) = match read {
            Ok(read) => read,
            Err(fault) if needs_every_file => return Err(archive.refusal(fault)),
            Err(_) => continue,
        };
        match found {
            Found::Sound(segment) => filed.records.0.extend(segment),
            Found::Damaged(_) => _ = filed.damaged.insert(name),
            Found::Absent => {}
        }
    }
    Ok(filed)
}
