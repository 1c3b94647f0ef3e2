//! One ledger's part of an archive, and the calls to it, each with its deadline.
//!
//! An archive should hold one ledger. But a disk can be unmounted or swapped between any check and the write that
//! follows it. Since every path begins with the ledger's id, such a write can neither spoil another ledger's log, nor
//! begin an archive under the empty mount point.

use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until, timeout_at};
use tutti_protocol::LedgerId;

use super::objects::Space;
use super::{Archive, Fault, Found, within};

const TOP_PREFIX: &str = "ledger-";
/// How long the read of an object of unknown size may take.
const LARGE_READ_TIME_MAX: Duration = Duration::from_secs(900);
const READ_AGAIN_PERIOD: Duration = Duration::from_secs(5);
/// A usual segment of outcomes has a twentieth of this.
const SMALL_BYTES: usize = 4 << 20;
/// How many writers race for one name, when the store is tested.
const RACERS: u8 = 8;
const RACES_AFTER_A_FAILURE: u32 = 8;
const REFUSAL_TIME: Duration = Duration::from_secs(300);
/// SeaweedFS lets the racers through one at a time, and a loser tries again only a second later.
const RACE_TIME_MAX: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Shelf {
    pub archive: Arc<Archive>,
    pub(super) top: Arc<str>,
    /// Whether an entry with [one bad bit](super::bad_bit) is read as it was written.
    pub(super) mends_entries: bool,
}

impl Deref for Shelf {
    type Target = Archive;

    fn deref(&self) -> &Archive {
        &self.archive
    }
}

impl Archive {
    pub(crate) fn shelf(self: &Arc<Self>, LedgerId { made_ms, random }: LedgerId) -> Shelf {
        self.shelf_in(format!("{TOP_PREFIX}{made_ms:x}-{random:x}").into())
    }

    pub(crate) fn shelf_in(self: &Arc<Self>, top: Arc<str>) -> Shelf {
        Shelf { archive: self.clone(), top, mends_entries: false }
    }

    /// The top folders that are some ledger's.
    pub(super) async fn tops(&self) -> Result<Vec<Arc<str>>, Fault> {
        Ok(self.objects.tops().await?.into_iter().filter(|top| top.starts_with(TOP_PREFIX)).map(Arc::from).collect())
    }
}

impl Shelf {
    /// The id that the top folder is named by.
    pub(crate) fn ledger_id(&self) -> Option<LedgerId> {
        let (made_ms, random) = self.top.strip_prefix(TOP_PREFIX)?.split_once('-')?;
        Some(LedgerId {
            made_ms: u64::from_str_radix(made_ms, 16).ok()?,
            random: u64::from_str_radix(random, 16).ok()?,
        })
    }

    pub(crate) fn is_of(&self, ledger: LedgerId) -> bool {
        self.archive.shelf(ledger).top == self.top
    }

    /// Checks that of several writers to one name exactly one wins. Some servers that speak S3 let more, and every probe
    /// of such an archive fails for [`REFUSAL_TIME`]. Once the archive has passed, this process tests it no more.
    pub(crate) async fn test_conditional_writes(&self) -> Result<(), Fault> {
        let has_one_winner = async || {
            let path = test_path();
            let whole_path = self.path(&path);
            let create = |racer: u8| self.objects.create(&whole_path, vec![racer].into());
            let race = async { Ok((try_join_all((0..RACERS).map(create)).await?, create(RACERS).await?)) };
            let (won, won_late) = within(RACE_TIME_MAX, race).await?;
            self.delete_test_object(&path).await;
            Ok::<_, Fault>(won.iter().filter(|&&won| won).count() <= 1 && !won_late)
        };
        // An archive that goes back in the middle of a race has two winners too. That explains one such race, and no more.
        let test = async || {
            if !has_one_winner().await? {
                for _ in 0..RACES_AFTER_A_FAILURE {
                    if !has_one_winner().await? {
                        self.watch.known().refused_until = Some(Instant::now() + REFUSAL_TIME);
                        return Err(Fault::NoConditionalWrites);
                    }
                }
            }
            Ok(())
        };
        self.watch.has_conditional_writes.get_or_try_init(test).await.copied()
    }

    /// Checks that the archive takes a write.
    pub(crate) async fn test_write(&self) -> Result<(), Fault> {
        let path = test_path();
        self.put(&path, Bytes::from_static(b"test")).await?;
        self.delete_test_object(&path).await;
        Ok(())
    }

    /// A store that refuses deletes still keeps every change, so that fails no test.
    async fn delete_test_object(&self, path: &str) {
        if let Err(fault) = self.delete(path).await {
            tracing::warn!("{}", self.describe(&fault));
        }
    }

    pub(crate) async fn make(&self) -> Result<(), Fault> {
        self.timed(0, || self.objects.make(&self.top)).await
    }

    pub(crate) async fn tidy(&self) -> Result<(), Fault> {
        self.timed(0, || self.objects.tidy(&self.top)).await
    }

    /// An object that [`super::append_checksum`] has made, if there is one.
    pub(super) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>, Fault> {
        self.find(path).await?.unless_damaged()
    }

    /// The same, for a caller that must tell damage from a read that failed.
    pub(crate) async fn find<T: DeserializeOwned>(&self, path: &str) -> Result<Found<T>, Fault> {
        Ok(Found::open(path, self.get_bytes(path).await?))
    }

    /// An object of any size. A read that is lost in an outage may never end, so short ones are made beside it.
    pub(super) async fn get_bytes(&self, path: &str) -> Result<Option<Bytes>, Fault> {
        let read_again = async {
            let mut next = Instant::now() + READ_AGAIN_PERIOD;
            loop {
                sleep_until(next).await;
                next = Instant::now() + READ_AGAIN_PERIOD;
                if let Ok(Ok(found)) = timeout_at(next, self.read(path)).await {
                    return found;
                }
            }
        };
        tokio::select! {
            biased;
            found = within(LARGE_READ_TIME_MAX, async { Ok(self.read(path).await?) }) => found,
            found = read_again => Ok(found),
        }
    }

    /// An object that seldom has more than [`SMALL_BYTES`].
    pub(super) async fn get_small(&self, path: &str) -> Result<Option<Bytes>, Fault> {
        self.timed(SMALL_BYTES, || self.read(path)).await
    }

    /// An object of at most this size.
    pub(super) async fn get_timed(&self, path: &str, bytes: usize) -> Result<Option<Bytes>, Fault> {
        self.sharing_the_link(bytes, || self.read(path)).await
    }

    /// A store's error seldom names the object. A body's name stays out, since it has the batch's digest.
    async fn read(&self, path: &str) -> io::Result<Option<Bytes>> {
        let name = if path.starts_with("bodies/") { "a body" } else { path };
        let explain = |error: io::Error| io::Error::new(error.kind(), format!("cannot read {name}: {error}"));
        self.objects.get(&self.path(path)).await.map_err(explain)
    }

    pub(super) async fn put(&self, path: &str, object: Bytes) -> Result<(), Fault> {
        let path = self.path(path);
        self.sharing_the_link(object.len(), || self.objects.put(&path, object.clone())).await
    }

    /// Writes an object under a free name, and says whether that name now has this very object.
    pub(super) async fn create(&self, path: &str, object: Bytes) -> Result<bool, Fault> {
        let whole_path = self.path(path);
        let is_new = self.timed(object.len(), || self.objects.create(&whole_path, object.clone())).await?;
        // A write may be sent twice, and be refused for its own first copy.
        Ok(is_new || self.timed(object.len(), || self.objects.get(&whole_path)).await? == Some(object))
    }

    pub(super) async fn delete(&self, path: &str) -> Result<(), Fault> {
        let path = self.path(path);
        self.timed(0, || self.objects.delete(&path)).await
    }

    pub(super) async fn list(&self, folder: &str, after: &str) -> Result<Vec<String>, Fault> {
        let folder = self.path(folder);
        self.timed(0, || self.objects.list(&folder, after)).await
    }

    /// All of a folder that grows without bound.
    pub(super) async fn list_all(&self, folder: &str) -> Result<Vec<String>, Fault> {
        within(LARGE_READ_TIME_MAX, async { Ok(self.objects.list(&self.path(folder), "").await?) }).await
    }

    pub(super) async fn space(&self) -> Result<Space, Fault> {
        self.timed(0, || self.objects.space()).await
    }

    pub(super) fn path(&self, path: &str) -> String {
        format!("{}/{path}", self.top)
    }

    /// Makes a call that carries this many bytes.
    async fn timed<T, F: Future<Output = io::Result<T>>>(
        &self,
        bytes: usize,
        call: impl Fn() -> F,
    ) -> Result<T, Fault> {
        self.call(self.time_for(bytes), || call().map_err(Fault::from)).await
    }
}

fn test_path() -> String {
    format!("tests/{:016x}", rand::random::<u64>())
}
