//! A term takes an idempotency key for new, and begins a queue's first pack, only if the archive lacks that too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tokio::time::timeout;

use super::writer::Writer;
use crate::Error;
use crate::archive::{Content, Fault, Shelf, State, Unreadable};
use crate::known_requests::KnownRequests;
use crate::recovery::Records;
use crate::requests::Request;
use crate::schema::RESTORE;
use crate::store::Transaction;

#[derive(Default)]
pub struct Requests {
    pub known: Arc<KnownRequests>,
    /// Whether `known` has the archive's keys.
    is_complete: AtomicBool,
    /// Held by whoever reads those.
    reading: tokio::sync::Mutex<()>,
}

impl Requests {
    pub fn follow(&self, change: &Transaction) {
        change.deletes.iter().for_each(|keys| self.known.remove(&keys.start));
        self.known.add(change.puts.iter().map(|(key, _)| key));
    }

    /// The audit reads the archive in any case, and has no limit on its time.
    pub fn learn_from(&self, state: &State) {
        if !self.is_complete.load(SeqCst) {
            self.known.add(state.entries().iter().map(|(key, _)| key));
            self.is_complete.store(true, SeqCst);
        }
    }
}

impl Writer {
    /// What was saved with this idempotency key, if anything.
    pub(super) async fn request(&self, queue: &str, key: &str) -> Result<Option<Request>, Error> {
        let learnt = self.learn_archived_requests().await;
        let found = self.ledger.request(queue, key).await;
        self.is_audit_wanted.fetch_or(matches!(found, Err(Error::Damaged(_))), SeqCst);
        found?.map_or(learnt.map(|()| None), |request| Ok(Some(request)))
    }

    /// Reads the archive's keys once in a term, unless the operator has chosen to serve while that cannot be done.
    pub(super) async fn learn_archived_requests(&self) -> Result<(), Error> {
        let is_due = !self.requests.is_complete.load(SeqCst);
        let Some(archive) = self.shelf.as_ref().filter(|_| is_due) else { return Ok(()) };
        let Some(slot) = self.head.lock().await.archived.as_ref().map(|level| level.slot) else { return Ok(()) };
        let is_optional = self.ledger.may_go_without_archive();
        let time_max = if is_optional { archive.patience() / 2 } else { archive.time_until_down() };
        match timeout(time_max, self.read_archived_requests(archive, slot)).await {
            Ok(Ok(())) => Ok(()),
            // Only old objects fail. One may have a key that the store has lost, so no key is new until it has been read, or
            // until a new state has taken its place.
            Ok(Err(fault)) if archive.check_is_own().await.is_ok() => {
                archive.watch.known().is_broken = true;
                if is_optional { Ok(()) } else { Err(archive.error(fault)) }
            }
            Ok(Err(fault)) => self.go_on_without_archive(&mut *self.head.lock().await, archive, fault).await,
            Err(_) if is_optional => Ok(()),
            // A slow archive ends no term, or no audit would ever get through it.
            Err(_) => Err(archive.error(Fault::Failing("it is slow to give a new leader the idempotency keys".into()))),
        }
    }

    async fn read_archived_requests(&self, archive: &Shelf, slot: u64) -> Result<(), Fault> {
        let Requests { known, is_complete, reading } = &self.requests;
        let _reading = reading.lock().await;
        if is_complete.load(SeqCst) {
            return Ok(());
        }
        // Past damage, the history may reach back beyond a restore, which forgets the keys of lost batches.
        let history = archive.history(slot, Unreadable::PassOver).await?;
        let base = Records(history.base.into_iter().flatten().collect());
        if base.or_default(RESTORE).as_ref() == Ok(&self.restore) {
            known.add(base.0.keys());
        }
        for entry in history.entries.iter().filter(|entry| entry.mark.restore == self.restore) {
            if let Content::Change { puts, .. } = &entry.content {
                known.add(puts.iter().map(|(key, _)| key));
            }
        }
        is_complete.store(history.unread.is_none(), SeqCst);
        history.unread.map_or(Ok(()), Err)
    }
}
