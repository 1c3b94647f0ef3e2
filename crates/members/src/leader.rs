//! What a member does while it leads: writes, reads, and shelving names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use openraft::ReadPolicy;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tutti_store::Committed;

use crate::blob::Line;
use crate::catalogue::{Catalogue, Change, IDENTITY, LABEL, Seen, Value, Writer, is_lasting};
use crate::files::{Anywhere, Files, Home};
use crate::message::Reply;
use crate::pages::{self, Binder, Miss, Walk};
use crate::proposals::{Proposals, Upload};
use crate::pushes::Pushes;
use crate::storage::{Raft, Storage};

const UPLOADS_AT_ONCE_MAX: usize = 16;
const NAMES_PER_REPLY: usize = 4096;
const SHELVE_EVERY: Duration = Duration::from_secs(1);

pub struct Leader {
    pub raft: Raft,
    pub storage: Storage,
    pub proposals: Proposals,
    files: Arc<Files>,
    pushes: Arc<Pushes>,
    upload_places: Semaphore,
}

/// Why a request was not carried out.
pub enum Refusal {
    NotNow,
    /// It is for a body, and too few members have room.
    Full,
    /// No member has the object, or a page of the shelf that leads to it.
    Lost,
}

type Result<T> = std::result::Result<T, Refusal>;

impl From<Refusal> for Reply {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NotNow => Self::NotNow,
            Refusal::Full => Self::Full,
            Refusal::Lost => Self::Lost,
        }
    }
}

impl Leader {
    pub fn new(raft: Raft, storage: Storage, files: Arc<Files>, pushes: Arc<Pushes>) -> Self {
        let proposals = Proposals::new(raft.clone(), storage.catalogue.clone(), files.clone());
        Self { raft, storage, proposals, files, pushes, upload_places: Semaphore::new(UPLOADS_AT_ONCE_MAX) }
    }

    pub async fn write(&self, name: String, bytes: Bytes, is_inline: bool, writer: Writer) -> Result<Reply> {
        if !is_inline || is_lasting(&name) {
            let (change, _upload) = self.upload(name, bytes, writer).await?;
            return self.propose(vec![change]).await;
        }
        self.give_identity(&name).await?;
        self.propose(vec![Change::Write(name.into(), Value::Inline(bytes), writer, None)]).await
    }

    /// Writes the last parts of a body with one entry, which takes the staged ones along.
    pub async fn commit(&self, mut staged: Vec<String>, parts: Vec<(String, Bytes)>, writer: Writer) -> Result<Reply> {
        let uploads = parts.into_iter().map(|(name, bytes)| self.upload(name, bytes, writer));
        let (changes, _uploads): (_, Vec<_>) = try_join_all(uploads).await?.into_iter().unzip();
        let are_new = self.proposals.propose(changes).await.ok_or(Refusal::NotNow)?;
        let catalogue = self.storage.catalogue.lock();
        staged.retain(|name| catalogue.recent().get(&**name).is_none_or(|recent| recent.value.is_none()));
        Ok(Reply::Committed(Committed { are_new, lacking: staged }))
    }

    pub async fn stage(&self, name: String, bytes: Bytes, writer: Writer) -> Result<Reply> {
        let (change, upload) = self.upload(name, bytes, writer).await?;
        self.proposals.stage(change, upload).await.map(|()| Reply::Done(true)).ok_or(Refusal::NotNow)
    }

    pub async fn delete(&self, name: String) -> Result<Reply> {
        self.propose(vec![self.deletion(name).await?]).await
    }

    pub async fn delete_all(&self, names: Vec<String>) -> Result<Reply> {
        let mut changes = Vec::new();
        for name in names {
            changes.push(self.deletion(name).await?);
        }
        self.proposals.delete_soon(changes).await.map(|()| Reply::Done(true)).ok_or(Refusal::NotNow)
    }

    async fn deletion(&self, name: String) -> Result<Change> {
        let seen = self.see(&name).await?;
        Ok(Change::Delete(name.into(), seen))
    }

    /// The reply says whether any change wrote.
    async fn propose(&self, changes: Vec<Change>) -> Result<Reply> {
        Ok(Reply::Done(self.proposals.propose(changes).await.ok_or(Refusal::NotNow)?.contains(&true)))
    }

    /// Has an identity committed, if the catalogue lacks one, and has a label or is about to get it.
    async fn give_identity(&self, name: &str) -> Result<()> {
        let has = |name| self.storage.catalogue.lock().call_of(name).is_some();
        if !has(IDENTITY) && (name == LABEL || has(LABEL)) {
            let writer = Writer { call: self.storage.boot.machine.random(), replaces: false };
            self.propose(vec![Change::Write(IDENTITY.into(), Value::Inline(Bytes::new()), writer, None)]).await?;
        }
        Ok(())
    }

    /// Spreads a blob, and returns the change that would name it.
    async fn upload(&self, name: String, bytes: Bytes, writer: Writer) -> Result<(Change, Upload)> {
        self.give_identity(&name).await?;
        let upload = self.proposals.begin_upload(self.proposals.own_term().ok_or(Refusal::NotNow)?, bytes);
        self.spread(&upload, Home::of(&name)).await?;
        let seen = self.see(&name).await?;
        Ok((Change::Write(name.into(), Value::Blob(upload.blob), writer, seen), upload))
    }

    /// Puts a blob on this disk and on most, before Raft hears of it, so that no entry waits for its bytes to travel.
    async fn spread(&self, upload: &Upload, home: Home) -> Result<()> {
        let (boot, blob, is_body) = (&self.storage.boot, upload.blob, home == Home::Journal);
        let _place = self.upload_places.acquire().await;
        let is_short = is_body && !self.files.has_room_for_body(blob).await.ok_or(Refusal::NotNow)?;
        let push = |to| self.pushes.push(to, blob, upload.bytes.clone(), is_body);
        let mut pushes: FuturesUnordered<_> = boot.others().map(push).collect();
        let on_most = async {
            let (mut taken, mut full) = (u8::from(!is_short), u8::from(is_short));
            while taken.max(full) <= boot.members / 2 {
                match pushes.next().await {
                    Some(Some(Reply::Done(_))) => taken += 1,
                    Some(Some(Reply::Full)) => full += 1,
                    Some(_) => {}
                    None => return Err(if full > 0 { Refusal::Full } else { Refusal::NotNow }),
                }
            }
            if taken > full { Ok(()) } else { Err(Refusal::Full) }
        };
        // A leader that is short of room dips into its reserve only for a body that most members have taken.
        let write = || self.files.write(blob, upload.bytes.clone(), home);
        let (on_most, written) = futures::join!(on_most, async { if is_short { None } else { write().await } });
        on_most?;
        if written.is_none() {
            write().await.ok_or(Refusal::NotNow)?;
        }
        Ok(())
    }

    /// Looks at the catalogue, once it has an entry of this leader's own. No member's shelf is from a later entry.
    fn look<T>(&self, look: impl FnOnce(&Catalogue) -> T) -> Result<T> {
        let (term, catalogue) = (self.proposals.own_term(), self.storage.catalogue.lock());
        (term == Some(catalogue.applied.leader_id.term)).then(|| look(&catalogue)).ok_or(Refusal::NotNow)
    }

    /// What a name stands for, if it is a lasting one.
    async fn see(&self, name: &str) -> Result<Option<Seen>> {
        if !is_lasting(name) {
            return Ok(None);
        }
        let (at, recent, root) =
            self.look(|it| (it.applied.index, it.recent().get(name).cloned(), it.shelf().clone()))?;
        let found = match recent {
            Some(recent) => recent.found(),
            None => self.shelved(root, name).await?.map(|object| (object.blob, object.call)),
        };
        Ok(Some(Seen { at, found }))
    }

    async fn shelved(&self, root: Option<Line>, name: &str) -> Result<Option<Line>> {
        let path = pages::path(&Anywhere(&self.files), root.clone(), name).await;
        Ok(path.map_err(|miss| self.refusal(miss, &root))?.pop().filter(|line| line.height == 0))
    }

    /// A page of an earlier shelf may be gone, and yet not be lost.
    fn refusal(&self, miss: Miss, root: &Option<Line>) -> Refusal {
        let is_lost = matches!(miss, Miss::Lost(_)) && self.storage.catalogue.lock().shelf() == root;
        if is_lost { Refusal::Lost } else { Refusal::NotNow }
    }

    pub async fn get(&self, name: &str) -> Result<Reply> {
        let (recent, root) = self.read(|it| (it.recent().get(name).cloned(), it.shelf().clone())).await?;
        let value = match recent {
            Some(recent) => recent.value,
            None => self.shelved(root.filter(|_| is_lasting(name)), name).await?.map(|it| Value::Blob(it.blob)),
        };
        match value {
            None => Ok(Reply::Absent),
            Some(Value::Inline(bytes)) => Ok(Reply::Bytes(bytes)),
            Some(Value::Blob(blob)) => match self.files.read_or_fetch(&name.into(), blob).await {
                Ok(bytes) | Err(Miss::Lost(Some(bytes))) => Ok(Reply::Bytes(bytes)),
                Err(Miss::Lost(None)) => Err(Refusal::Lost),
                // If it is buried, the name has been written again since the read.
                Err(Miss::Buried | Miss::Unknown) => Err(Refusal::NotNow),
            },
        }
    }

    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Reply> {
        let first = after.map_or(prefix.into(), |after| format!("{after}\0")).max(prefix.into());
        let recent = |catalogue: &Catalogue| {
            let (mut are_taken, mut count) = (BTreeMap::new(), 0);
            for (name, recent) in catalogue.recent_from(&first, prefix) {
                are_taken.insert(name.clone(), recent.value.is_some());
                count += usize::from(recent.value.is_some());
                if count > NAMES_PER_REPLY {
                    break;
                }
            }
            (are_taken, catalogue.shelf().clone().filter(|_| is_lasting(prefix)))
        };
        let (mut are_taken, root) = self.read(recent).await?;
        let (mut walk, mut count) = (Walk::new(root.clone()), 0);
        while count <= NAMES_PER_REPLY {
            let object = walk.next(&Anywhere(&self.files), &first).await.map_err(|miss| self.refusal(miss, &root))?;
            let Some(object) = object.filter(|object| object.name.starts_with(prefix)) else { break };
            count += usize::from(*are_taken.entry(object.name).or_insert(true));
        }
        let mut rest = are_taken.into_iter().filter(|&(_, is_taken)| is_taken).map(|(name, _)| name.to_string());
        Ok(Reply::Names { names: rest.by_ref().take(NAMES_PER_REPLY).collect(), has_more: rest.next().is_some() })
    }

    /// The barrier is a write. After a read, a member could still be elected with the vote that the starting one forgot.
    pub async fn join(&self) -> Result<Reply> {
        self.propose(Vec::new()).await?;
        let catalogue = self.storage.catalogue.lock().clone();
        Ok(Reply::Joined { catalogue, term: self.storage.journal.log.lock().term() })
    }

    async fn read<T>(&self, read: impl FnOnce(&Catalogue) -> T) -> Result<T> {
        self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(|_| Refusal::NotNow)?;
        Ok(read(&self.storage.catalogue.lock()))
    }

    pub async fn keep_shelving(&self) {
        loop {
            sleep(SHELVE_EVERY).await;
            self.shelve().await.ok();
        }
    }

    /// Moves the lasting names onto the shelf, if they would fill a page. The new pages travel as any other blobs do.
    async fn shelve(&self) -> Result<()> {
        let lines_per_page = self.storage.boot.machine.lines_per_page();
        let (applied, old_root, edits) = self.look(|it| {
            let edits = Vec::from_iter(it.unshelved().map(|(name, recent)| (name.clone(), recent.found())));
            (it.applied, it.shelf().clone(), edits)
        })?;
        if edits.len() < lines_per_page {
            return Ok(());
        }
        let (mut pages, mut uploads) = (Vec::new(), Vec::new());
        let keep = |name: &Arc<str>, bytes| {
            let upload = self.proposals.begin_upload(applied.leader_id.term, bytes);
            let blob = upload.blob;
            pages.push((name.clone(), blob));
            uploads.push(upload);
            blob
        };
        let root = Binder { lines_per_page, keep }.edit(&Anywhere(&self.files), old_root, &edits).await;
        let root = root.map_err(|_| Refusal::NotNow)?;
        try_join_all(Vec::from_iter(uploads.iter().map(|upload| self.spread(upload, Home::File)))).await?;
        self.propose(vec![Change::Shelve { root, as_of: applied.index, pages }]).await.map(drop)
    }
}
