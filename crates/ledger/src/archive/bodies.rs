//! A waiting batch's secrets: its body, in parts that are written while it arrives, and a list of them with its seed.
//!
//! Each part is named by its own digest, and the list by the body's. So no writer can spoil another's body.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;

use super::{CALLS_IN_FLIGHT, Fault, Found, Shelf, append_checksum, hex, missing, verify_checksum};
use crate::{Batch, Digest, QueueName, Seed};

const FOLDER: &str = "bodies";
/// No body has such a name.
const TEST_PATH: &str = "bodies/test";
/// A store that refuses an object in these words may still take a body in parts. `object_store` has no error for that.
const LIMITS_OF_ONE_REQUEST: [&str; 2] = ["413 Payload Too Large", "EntityTooLarge"];

/// What all the objects of one upload are filed under.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BodyName {
    pub queue: QueueName,
    pub job: u64,
}

#[derive(Serialize, Deserialize)]
struct List {
    #[serde(with = "crate::schema::zeros_for_none")]
    seed: Option<Seed>,
    parts: Vec<Digest>,
}

/// The first parts of a body, which were given to [`Parts::offer`].
#[derive(Default)]
pub struct Offered {
    pub part_bytes: usize,
    pub digests: Vec<Digest>,
}

type Writing = Shared<BoxFuture<'static, Result<(), Fault>>>;

/// The parts of one body that are written, or on their way.
pub struct Parts {
    archive: Shelf,
    name: BodyName,
    writes: Mutex<BTreeMap<Digest, Writing>>,
    /// Each write holds it for reading. Whoever deletes this name's objects holds it for writing.
    pub deleting: Arc<RwLock<()>>,
}

impl Parts {
    /// The size of the parts that were not offered.
    const BYTES: usize = 1 << 20;

    pub fn new(archive: Shelf, name: BodyName) -> Arc<Self> {
        Arc::new(Self { archive, name, writes: Mutex::default(), deleting: Arc::default() })
    }

    /// Starts to write a part, unless too many are on their way. [`Parts::finish`] writes any that are left out.
    /// Returns the part's digest.
    pub fn offer(self: &Arc<Self>, part: Bytes) -> Digest {
        let digest = crate::digest(&part);
        let writes = self.writes.lock().expect("no holder of the lock panics");
        let on_their_way = writes.values().filter(|&write| write.clone().now_or_never().is_none()).count();
        drop(writes);
        if on_their_way < CALLS_IN_FLIGHT {
            drop(self.write(digest, part));
        }
        digest
    }

    /// Writes a body of which nothing was offered, and its list.
    pub async fn write_whole(self: &Arc<Self>, batch: &Batch, body: Bytes) -> Result<(), Fault> {
        self.finish(batch, body, &Offered::default()).await
    }

    /// Writes the list, and whatever of `body` has not been written.
    pub async fn finish(self: &Arc<Self>, batch: &Batch, mut body: Bytes, offered: &Offered) -> Result<(), Fault> {
        let mut hashed = Vec::new();
        for &digest in &offered.digests {
            hashed.push((digest, body.split_to(offered.part_bytes)));
        }
        let parts = (0..body.len()).step_by(Self::BYTES).map(|at| body.slice(at..body.len().min(at + Self::BYTES)));
        for part in parts {
            hashed.push((crate::digest(&part), part));
            tokio::task::yield_now().await; // The store's copy is being written by the same task.
        }
        let seed = match batch.seed {
            None => match self.archive.seed(&self.name.queue, batch).await? {
                Found::Sound(only_copy) => Some(only_copy),
                Found::Absent | Found::Damaged(_) => None,
            },
            seed => seed,
        };
        let list = List { seed, parts: hashed.iter().map(|&(digest, _)| digest).collect() };
        let path = self.name.list_path(batch.digest);
        let write_list = async {
            let _writing = self.deleting.read().await;
            self.archive.put(&path, append_checksum(&path, &list)).await
        };
        let write_all = |parts: Vec<(Digest, Bytes)>| {
            let writes = stream::iter(parts).map(|(digest, part)| self.write(digest, part));
            writes.buffer_unordered(CALLS_IN_FLIGHT).try_collect::<()>()
        };
        let ((), lost, ()) = tokio::try_join!(write_list, self.lost_parts(), write_all(hashed.clone()))?;
        self.writes.lock().expect("no holder of the lock panics").retain(|digest, _| !lost.contains(digest));
        hashed.retain(|(digest, _)| lost.contains(digest));
        write_all(hashed).await
    }

    /// The parts that were written earlier and are gone, as they are if the archive has gone back during the upload.
    async fn lost_parts(&self) -> Result<Vec<Digest>, Fault> {
        let is_written =
            |(&digest, write): (&Digest, &Writing)| (write.clone().now_or_never() == Some(Ok(()))).then_some(digest);
        let mut written =
            Vec::from_iter(self.writes.lock().expect("no holder of the lock panics").iter().filter_map(is_written));
        if !written.is_empty() {
            let found = self.archive.paths_of(&self.name).await?;
            written.retain(|&digest| !found.contains(&self.name.part_path(digest)));
        }
        Ok(written)
    }

    /// The write of this part, which is begun unless it is under way or has succeeded.
    fn write(self: &Arc<Self>, digest: Digest, part: Bytes) -> Writing {
        let mut writes = self.writes.lock().expect("no holder of the lock panics");
        if let Some(write) = writes.get(&digest).filter(|&write| !matches!(write.clone().now_or_never(), Some(Err(_))))
        {
            return write.clone();
        }
        let parts = self.clone();
        let task = tokio::spawn(async move {
            let _writing = parts.deleting.read().await;
            parts.archive.put(&parts.name.part_path(digest), part).await
        });
        let write = task.map(|ended| ended.unwrap_or_else(|stop| Err(Fault::Failing(stop.to_string()))));
        writes.entry(digest).insert_entry(write.boxed().shared()).get().clone()
    }
}

impl BodyName {
    pub fn of(queue: &str, batch: &Batch) -> Self {
        Self { queue: queue.into(), job: batch.job }
    }

    fn prefix(&self) -> String {
        format!("{}.{}.", self.queue, hex(self.job))
    }

    fn part_path(&self, digest: Digest) -> String {
        format!("{FOLDER}/{}{}", self.prefix(), ::hex::encode(digest))
    }

    fn list_path(&self, digest: Digest) -> String {
        format!("{}.list", self.part_path(digest))
    }

    fn parse(object: &str) -> Option<Self> {
        let mut words = object.split('.');
        Some(Self { queue: words.next()?.into(), job: u64::from_str_radix(words.next()?, 16).ok()? })
    }
}

impl Shelf {
    /// A waiting batch's seed, and its body, checked against its digest.
    pub(crate) async fn body(&self, queue: &str, batch: &Batch) -> Result<(Option<Seed>, Bytes), Fault> {
        self.read_body(queue, batch, false).await
    }

    /// Checks that the archive has a body whole. Each read gets only as long as the write of a part does.
    pub(crate) async fn check_body(&self, queue: &str, batch: &Batch) -> Result<(), Fault> {
        self.read_body(queue, batch, true).await.map(drop)
    }

    /// Checks that the archive would take a body of this size, without filling one that would not. If the archive tells its
    /// free space, one part is written. Otherwise the whole size is, as one object, which a quota refuses whole.
    pub(super) async fn test_body(&self, bytes: u64) -> Result<(), Fault> {
        let part_bytes = bytes.clamp(1, Parts::BYTES as u64) as usize;
        let mut object = match self.space().await.ok().filter(|space| (1..u64::MAX).contains(&space.total_bytes)) {
            Some(space) if space.free_bytes < bytes => {
                return Err(Fault::Failing(format!("No space left for a body of {bytes} bytes")));
            }
            Some(_) => vec![0; part_bytes],
            None => vec![0; part_bytes.max(bytes as usize)],
        };
        // A file system may compress zeros away. Those after the first part are left untouched, and so take no memory.
        blake3::Hasher::new().finalize_xof().fill(&mut object[..part_bytes]);
        let object = Bytes::from(object);
        match self.put(TEST_PATH, object.clone()).await {
            Err(Fault::Failing(why)) if LIMITS_OF_ONE_REQUEST.iter().any(|words| why.contains(words)) => {
                self.put(TEST_PATH, object.slice(..part_bytes)).await?;
            }
            written => written?,
        }
        let _replaced_by_the_next_test = self.delete(TEST_PATH).await;
        Ok(())
    }

    async fn read_body(&self, queue: &str, batch: &Batch, is_timed: bool) -> Result<(Option<Seed>, Bytes), Fault> {
        let read = |path: String| async move {
            let found = if is_timed { self.get_timed(&path, Parts::BYTES).await } else { self.get_bytes(&path).await };
            found?.ok_or_else(|| missing(&path))
        };
        let name = BodyName::of(queue, batch);
        let path = name.list_path(batch.digest);
        let List { seed, parts } = verify_checksum(&path, &read(path.clone()).await?)?;
        let paths = stream::iter(parts).map(|digest| name.part_path(digest));
        let parts: Vec<Bytes> = paths.map(read).buffered(CALLS_IN_FLIGHT).try_collect().await?;
        let body = parts.concat();
        let damaged = || Fault::Damaged(format!("a part of {path} does not match its digest"));
        (crate::digest(&body) == batch.digest).then(|| (seed, body.into())).ok_or_else(damaged)
    }

    /// A waiting batch's seed alone.
    pub(crate) async fn seed(&self, queue: &str, batch: &Batch) -> Result<Found<Seed>, Fault> {
        Ok(match self.find::<List>(&BodyName::of(queue, batch).list_path(batch.digest)).await? {
            Found::Sound(list) => list.seed.map_or(Found::Absent, Found::Sound),
            Found::Absent => Found::Absent,
            Found::Damaged(what) => Found::Damaged(what),
        })
    }

    /// Every name that has an object.
    pub(crate) async fn body_names(&self) -> Result<BTreeSet<BodyName>, Fault> {
        Ok(self.list(FOLDER, "").await?.iter().filter_map(|object| BodyName::parse(object)).collect())
    }

    async fn paths_of(&self, name: &BodyName) -> Result<BTreeSet<String>, Fault> {
        let prefix = name.prefix();
        let objects = self.list(FOLDER, &prefix).await?.into_iter().take_while(|object| object.starts_with(&prefix));
        Ok(objects.map(|object| format!("{FOLDER}/{object}")).collect())
    }

    pub(crate) async fn delete_body(&self, name: &BodyName) -> Result<(), Fault> {
        let paths = self.paths_of(name).await?;
        let delete = |path: String| async move { self.delete(&path).await };
        stream::iter(paths).map(delete).buffer_unordered(CALLS_IN_FLIGHT).try_collect().await
    }
}
