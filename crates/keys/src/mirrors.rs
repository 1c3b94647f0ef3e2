//! Reading one file from whichever copy of a key store serves it, by hedged requests.
//!
//! One mirror is asked first. If it fails, the next is asked at once. If it is slow, the next is asked as well, and the
//! first whole and right answer wins. So a bad mirror costs a reader one [`TICK`], and a mirror that is merely busy is
//! never given up on. A mirror that has had trouble is asked last for a while.
//!
//! When a whole fleet fetches at once, every mirror is slow, and hedges only multiply the load. So a hedge that is hardly
//! faster is called off, and no mirror is asked that has lately been as slow.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use futures::future::{AbortHandle, Aborted, abortable};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};
use tracing::warn;

use crate::Error;
use crate::folder::Readers;
use crate::location::open_without_lengths;

/// How often the downloads of a file are judged.
const TICK: Duration = Duration::from_secs(2);
/// A download that brings less in a tick is slow. At that pace a key of 2^21 rows takes half a minute.
const TICK_BYTES_MIN: usize = 8 << 20;
/// A download that has lasted so many ticks is slow at any pace, since what it brings may be of no use.
const TICKS_MAX: u32 = 15;
/// A mirror that no other has beaten is called slow only after so many slow ticks, since the reader may be what is slow.
const SLOW_TICKS_MAX: u32 = 3;
/// A hedge is worth its bytes only if it is more than this many times as fast as the download that it races.
const HEDGE_GAIN_MIN: usize = 2;
/// A download that brings nothing for this long has failed.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// How long a mirror's trouble is remembered, unless it serves a file well before then.
const TROUBLE_TIME: Duration = Duration::from_secs(60);

/// What was last wrong with a mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// It sends a file, but slowly.
    Slow,
    /// It gives an error, or no bytes.
    Down,
    /// It lacks a file, or has a wrong one.
    Corrupt,
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Trouble::Slow => "is slow",
            Trouble::Down => "does not answer",
            Trouble::Corrupt => "has missing or damaged files",
        })
    }
}

/// One copy of a key store.
#[derive(Clone)]
pub(crate) struct Mirror {
    pub location: String,
    source: Source,
    trouble: Arc<Mutex<Option<(Trouble, Instant)>>>,
    /// The bytes that a slow download last brought in a tick, and when.
    slow_pace: Arc<Mutex<Option<(usize, Instant)>>>,
}

#[derive(Clone)]
enum Source {
    Folder(Readers),
    /// A server, and the path that the location names in it.
    Url(Arc<dyn ObjectStore>, Path),
}

impl Mirror {
    /// This touches neither a file system nor a network, since either may hang.
    pub fn open(location: &str) -> Result<Self, Error> {
        let source = if location.contains("://") {
            open_without_lengths(location).map(|(objects, root)| Source::Url(objects, root))?
        } else if location.is_empty() {
            return Err(Error::Location { location: "\"\"".into(), reason: "it is empty".into() });
        } else {
            Source::Folder(Readers::new())
        };
        Ok(Mirror {
            location: location.trim_end_matches('/').into(),
            source,
            trouble: Arc::default(),
            slow_pace: Arc::default(),
        })
    }

    /// The mirror of a folder inside this one.
    pub fn inside(&self, name: &str) -> Result<Self, Error> {
        let inner = Mirror::open(&self.describe(name))?;
        Ok(match self.source {
            Source::Folder(_) => Mirror { source: self.source.clone(), ..inner },
            Source::Url(..) => inner,
        })
    }

    /// The same mirror, with connections of its own.
    pub fn reopen(&self) -> Result<Self, Error> {
        match self.source {
            Source::Folder(_) => Ok(self.clone()),
            Source::Url(..) => Ok(Mirror { trouble: self.trouble.clone(), ..Mirror::open(&self.location)? }),
        }
    }

    /// The store through which a file is written, and the file's path in it.
    pub fn for_writing(&self, name: &str) -> Result<(Arc<dyn ObjectStore>, Path), Error> {
        let (objects, root) = match &self.source {
            Source::Folder(_) => open_without_lengths(&self.describe(""))?,
            Source::Url(objects, root) => (objects.clone(), root.clone()),
        };
        Ok((objects, path_in(&root, name)))
    }

    pub fn describe(&self, name: &str) -> String {
        format!("{}/{name}", self.location)
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let noted = *self.trouble.lock().expect("no thread panics with the lock");
        noted.filter(|(_, when)| when.elapsed() < TROUBLE_TIME).map(|(trouble, _)| trouble)
    }

    /// Whether asking it may help a download that brings this many bytes in a tick.
    fn may_beat(&self, pace: usize) -> bool {
        let noted = *self.slow_pace.lock().expect("no thread panics with the lock");
        noted.is_none_or(|(own, when)| own > HEDGE_GAIN_MIN * pace || when.elapsed() >= TROUBLE_TIME)
    }

    fn note_slow_pace(&self, pace: Option<usize>) {
        *self.slow_pace.lock().expect("no thread panics with the lock") = pace.map(|pace| (pace, Instant::now()));
    }

    fn note(&self, trouble: Option<Trouble>) {
        *self.trouble.lock().expect("no thread panics with the lock") =
            trouble.map(|trouble| (trouble, Instant::now()));
    }
}

fn path_in(root: &Path, name: &str) -> Path {
    root.parts().chain(Path::from(name).parts()).collect()
}

/// A file on its way from one mirror.
pub(crate) struct Download {
    /// Where it comes from.
    pub place: String,
    chunks: BoxStream<'static, io::Result<Bytes>>,
    received: Arc<AtomicUsize>,
    bytes_max: usize,
}

impl Download {
    fn start(mirror: &Mirror, name: &str, bytes_max: usize) -> Self {
        let place = mirror.describe(name);
        let chunks = match &mirror.source {
            Source::Folder(readers) => readers.clone().read(place.clone().into()).boxed(),
            Source::Url(objects, root) => {
                let (objects, path) = (objects.clone(), path_in(root, name));
                let file = async move { objects.get(&path).await.map(|file| file.into_stream()) };
                futures::stream::once(file).try_flatten().map_err(io::Error::from).boxed()
            }
        };
        Download { place, chunks, received: Arc::default(), bytes_max }
    }

    /// The next bytes, unchecked.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let unreachable = |reason: String| Error::Unreachable { place: self.place.clone(), reason };
        let chunk = match timeout(SILENCE_MAX, self.chunks.try_next()).await {
            Ok(Ok(chunk)) => chunk,
            Ok(Err(error)) if error.kind() == io::ErrorKind::NotFound => {
                return Err(Error::Missing(self.place.clone()));
            }
            Ok(Err(error)) => return Err(unreachable(error.to_string())),
            Err(_) => return Err(unreachable(format!("nothing came for {SILENCE_MAX:?}"))),
        };
        let length = chunk.as_ref().map_or(0, Bytes::len);
        if self.received.fetch_add(length, Ordering::Relaxed) + length > self.bytes_max {
            return Err(Error::damaged(&self.place, "it is too long"));
        }
        Ok(chunk)
    }

    /// All the bytes, unchecked.
    pub async fn whole(&mut self) -> Result<Bytes, Error> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.next().await? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes.into())
    }
}

/// How one mirror's download has gone.
struct Attempt<'a> {
    mirror: &'a Mirror,
    received: Arc<AtomicUsize>,
    received_by_last_tick: usize,
    ticks: u32,
    slow_ticks: u32,
    /// The bytes of its last tick.
    pace: usize,
    /// Whether it has failed, or was called off.
    has_ended: bool,
    abort: AbortHandle,
}

impl<'a> Attempt<'a> {
    fn new(mirror: &'a Mirror, received: Arc<AtomicUsize>, abort: AbortHandle) -> Self {
        Attempt {
            mirror,
            received,
            received_by_last_tick: 0,
            ticks: 0,
            slow_ticks: 0,
            pace: 0,
            has_ended: false,
            abort,
        }
    }

    /// Its pace, if it brings few bytes, but some.
    fn slow_pace(&self) -> Option<usize> {
        Some(self.pace).filter(|pace| (1..TICK_BYTES_MIN).contains(pace))
    }

    fn tick(&mut self) {
        let received = self.received.load(Ordering::Relaxed);
        self.ticks += 1;
        self.pace = received - self.received_by_last_tick;
        self.received_by_last_tick = received;
        self.mirror.note_slow_pace(self.slow_pace());
        let is_slow = self.pace < TICK_BYTES_MIN || self.ticks > TICKS_MAX;
        self.slow_ticks = if is_slow { self.slow_ticks + 1 } else { 0 };
        if self.slow_ticks >= SLOW_TICKS_MAX {
            self.blame();
        }
    }

    fn blame(&self) {
        let trouble = if self.received.load(Ordering::Relaxed) == 0 { Trouble::Down } else { Trouble::Slow };
        if self.mirror.trouble() != Some(trouble) {
            warn!("the key store {} {trouble}", self.mirror.location);
        }
        self.mirror.note(Some(trouble));
    }
}

/// Ends the hedges that are behind an earlier download, and hardly faster. Returns their mirrors.
fn call_off_vain_hedges<'a>(attempts: &mut [Attempt<'a>]) -> Vec<&'a Mirror> {
    let mut called_off = Vec::new();
    for index in 1..attempts.len() {
        let (hedge, earlier) = attempts[..=index].split_last_mut().expect("the range is not empty");
        let Some(pace) = hedge.slow_pace().filter(|_| !hedge.has_ended) else { continue };
        let is_better = |other: &Attempt| {
            other.received_by_last_tick > hedge.received_by_last_tick && HEDGE_GAIN_MIN * other.pace >= pace
        };
        if earlier.iter().any(|other| !other.has_ended && is_better(other)) {
            hedge.abort.abort();
            hedge.has_ended = true;
            called_off.push(hedge.mirror);
        }
    }
    called_off
}

/// Asks these mirrors for a file, in this order. `take` reads one download and checks it.
pub(crate) async fn read<'a, T, Taking: Future<Output = Result<T, Error>>>(
    mirrors: impl IntoIterator<Item = &'a Mirror>,
    name: &str,
    bytes_max: usize,
    take: impl Fn(Download) -> Taking,
) -> Result<T, Error> {
    let mut unasked = Vec::from_iter(mirrors);
    let mut attempts: Vec<Attempt> = Vec::new();
    let mut under_way = FuturesUnordered::new();
    let mut failure = None;
    let mut ticks = interval_at(Instant::now() + TICK, TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        // A download that is fast, and only lasts too long, may be of no use at all.
        let pace =
            attempts.iter().filter(|attempt| !attempt.has_ended).filter_map(Attempt::slow_pace).max().unwrap_or(0);
        if attempts.iter().all(|attempt| attempt.has_ended || attempt.slow_ticks > 0)
            && let Some(next) = unasked.iter().position(|mirror| mirror.may_beat(pace))
        {
            let mirror = unasked.remove(next);
            let download = Download::start(mirror, name, bytes_max);
            let received = download.received.clone();
            let (index, (taking, abort)) = (attempts.len(), abortable(take(download)));
            attempts.push(Attempt::new(mirror, received, abort));
            under_way.push(async move { (index, taking.await) });
            ticks.reset();
        }
        let ended = tokio::select! {
            biased;
            ended = under_way.next() => ended,
            _ = ticks.tick() => {
                attempts.iter_mut().filter(|attempt| !attempt.has_ended).for_each(Attempt::tick);
                unasked.extend(call_off_vain_hedges(&mut attempts));
                continue;
            }
        };
        match ended {
            None => return Err(failure.expect("a store has a mirror, and each has failed")),
            Some((_, Err(Aborted))) => {}
            Some((winner, Ok(Ok(taken)))) => {
                attempts[..winner].iter().filter(|attempt| !attempt.has_ended).for_each(Attempt::blame);
                if attempts[winner].slow_ticks < SLOW_TICKS_MAX {
                    attempts[winner].mirror.note(None);
                }
                if attempts[winner].ticks == 0 {
                    attempts[winner].mirror.note_slow_pace(None);
                }
                return Ok(taken);
            }
            Some((index, Ok(Err(error)))) => {
                let trouble = match error {
                    Error::Unreachable { .. } => Trouble::Down,
                    Error::Missing(_) | Error::Damaged { .. } | Error::Replaced(_) | Error::Format { .. } => {
                        Trouble::Corrupt
                    }
                    _ => return Err(error),
                };
                attempts[index].has_ended = true;
                attempts[index].mirror.note(Some(trouble));
                if !unasked.is_empty() || !under_way.is_empty() {
                    warn!("{error}");
                }
                // A mirror that is down may yet have the file, so its error is the one that makes a caller try again.
                if failure.is_none() || trouble == Trouble::Down {
                    failure = Some(error);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use object_store::chunked::ChunkedStore;
    use object_store::memory::InMemory;

    use super::*;
    use crate::folder::THREADS_MAX;

    /// Reads a file of 100 chunks `times` times, from mirrors that take these milliseconds for a chunk. Returns the chunks
    /// that they sent, and the seconds that it took.
    async fn read_slowly(chunk_ms: [u64; 3], times: usize) -> (usize, u64) {
        let objects = Arc::new(ChunkedStore::new(Arc::new(InMemory::new()), 10));
        objects.put(&"file".into(), vec![0; 1000].into()).await.unwrap();
        let source = Source::Url(objects, Path::default());
        let mirrors = chunk_ms.map(|ms| Mirror { source: source.clone(), ..Mirror::open(&ms.to_string()).unwrap() });
        let (sent, began) = (AtomicUsize::new(0), Instant::now());
        let take = async |mut file: Download| {
            while file.next().await?.is_some() {
                sent.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(file.place.trim_end_matches("/file").parse().unwrap())).await;
            }
            Ok(())
        };
        for _ in 0..times {
            timeout(Duration::from_secs(600), read(&mirrors, "file", 1000, take)).await.expect("it hangs").unwrap();
        }
        (sent.into_inner(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn mirrors_that_are_all_busy_send_a_file_about_once() {
        let (chunks, seconds) = read_slowly([100; 3], 5).await;
        assert!(chunks < 550 && seconds == 50, "{chunks} chunks in {seconds} s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_mirror_still_helps_one_that_is_far_slower() {
        assert_eq!(read_slowly([1000, 1000, 100], 2).await.1, (4 + 10) + (2 + 10));
    }

    #[tokio::test]
    async fn a_folder_that_hangs_is_named_and_passed_over() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("file"), "bytes").unwrap();
        let mirrors = [(); 2].map(|()| Mirror::open(dir.path().to_str().unwrap()).unwrap());
        let Source::Folder(readers) = &mirrors[0].source else { unreachable!() };
        let mount = Arc::new(tokio::sync::RwLock::new(()));
        let _hang = mount.write().await;
        for _ in 0..THREADS_MAX {
            let mount = mount.clone();
            let read = readers.run(move || {
                drop(mount.blocking_read());
                Ok(())
            });
            assert!(read.now_or_never().is_none());
        }
        assert_eq!(read(&mirrors, "file", 5, async |mut file: Download| file.whole().await).await.unwrap(), "bytes");
        assert_eq!(mirrors[0].trouble(), Some(Trouble::Down));
    }
}
