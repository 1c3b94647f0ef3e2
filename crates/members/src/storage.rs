//! openraft's storage traits, on the journal and the catalogue.

use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::Membership;
use openraft::storage::{
    EntryResponder, IOFlushed, LogState, RaftLogReader, RaftLogStorage, RaftSnapshotBuilder, RaftStateMachine,
    Snapshot, SnapshotMeta,
};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use parking_lot::Mutex;

use crate::boot::Boot;
use crate::catalogue::{Catalogue, Entry, LogId, Types, Vote};
use crate::journal::{Journal, Record};

pub type Raft = openraft::Raft<Types, Storage>;

#[derive(Clone)]
pub struct Storage {
    pub boot: Arc<Boot>,
    pub journal: Arc<Journal>,
    /// What has been applied. It is empty until the start check has chosen a log.
    pub catalogue: Arc<Mutex<Catalogue>>,
}

impl Storage {
    /// The members never change, and Raft does not know their addresses.
    fn membership(&self) -> StoredMembershipOf<Types> {
        let voters = Membership::new_with_defaults(vec![(0..self.boot.members).collect()], []);
        StoredMembershipOf::<Types>::new(Some(Catalogue::default().applied), voters)
    }

    pub fn snapshot_of(&self, catalogue: Arc<Catalogue>) -> SnapshotOf<Types, Arc<Catalogue>> {
        let meta = SnapshotMeta { last_log_id: Some(catalogue.applied), last_membership: self.membership() };
        Snapshot { meta, snapshot: catalogue }
    }
}

fn saved(outcome: Option<()>) -> io::Result<()> {
    outcome.ok_or_else(|| io::Error::other("the member is starting again"))
}

impl RaftLogReader<Types> for Storage {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        Ok(self.journal.log.lock().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.journal.log.lock().vote)
    }
}

impl RaftLogStorage<Types> for Storage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = self.journal.log.lock();
        Ok(LogState { last_purged_log_id: Some(log.purged), last_log_id: Some(log.end()) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        saved(self.journal.save(Record::Vote(*vote)).await)
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(&mut self, new: I, done: IOFlushed<Types>) -> io::Result<()> {
        self.journal.submit(new.into_iter().map(Record::Append), || done.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, id: Option<LogId>) -> io::Result<()> {
        saved(self.journal.save(Record::TruncateFrom(id.map_or(0, |id| id.index + 1))).await)
    }

    /// The disk has dropped these entries already, with the snapshot.
    async fn purge(&mut self, id: LogId) -> io::Result<()> {
        let mut log = self.journal.log.lock();
        (log.entries, log.purged) = (log.entries.split_off(&(id.index + 1)), id);
        Ok(())
    }
}

impl RaftSnapshotBuilder<Types> for Storage {
    type SnapshotData = Arc<Catalogue>;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Arc<Catalogue>>> {
        let catalogue = Arc::new(self.catalogue.lock().clone());
        saved(self.journal.save_snapshot(catalogue.clone()).await)?;
        Ok(self.snapshot_of(catalogue))
    }
}

impl RaftStateMachine<Types> for Storage {
    type SnapshotData = Arc<Catalogue>;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((Some(self.catalogue.lock().applied), self.membership()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.boot.machine.applied(&entry);
            let answers = self.catalogue.lock().apply(&entry);
            if let Some(responder) = responder {
                responder.send(answers);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, catalogue: Arc<Catalogue>) -> io::Result<()> {
        saved(self.journal.save_snapshot(catalogue.clone()).await)?;
        *self.catalogue.lock() = Arc::unwrap_or_clone(catalogue);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Arc<Catalogue>>>> {
        let snapshot = self.journal.log.lock().snapshot.clone();
        Ok(Some(self.snapshot_of(snapshot)))
    }
}
