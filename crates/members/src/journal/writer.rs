//! The one task that changes the journal's files. All the records that wait share one sync, and so do the bodies before them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tutti_store::RESERVE_BYTES;

use super::format::{FORMAT, JOURNAL, MAGIC, Place, Record, Tail, frame, framed, old_journal_file};
use crate::blob::Blob;
use crate::boot::Boot;

const JOBS_PER_SYNC_MAX: usize = 256;

pub enum Job {
    /// Frames, and whom to tell once they are synced.
    Records(Bytes, Box<dyn FnOnce() + Send>),
    /// It is done once the body is written. The next records sync it.
    Body(Blob, Bytes, oneshot::Sender<()>),
    /// A new journal of this number, with these frames.
    Replace(u64, Vec<u8>, oneshot::Sender<()>),
    Erase(Vec<Blob>, oneshot::Sender<()>),
    /// Erases all that is not held from the earlier journal of this number.
    Tidy(u64, oneshot::Sender<()>),
}

/// What the files hold. Only the writer changes it.
pub struct Layout {
    /// The number and the length of the journal that is being written.
    pub number: u64,
    pub length: u64,
    pub synced_at: Option<Instant>,
    pub places: BTreeSet<Place>,
}

impl Layout {
    /// A blob that was sent twice has two.
    pub fn places_of(&self, blob: Blob) -> Vec<Place> {
        let from = Place { blob, journal: 0, offset: 0 };
        self.places.range(from..).take_while(|place| place.blob == blob).copied().collect()
    }

    pub fn file(&self, journal: u64) -> String {
        if journal == self.number { JOURNAL.into() } else { old_journal_file(journal) }
    }

    fn has_bodies_in(&self, journal: u64) -> bool {
        self.places.iter().any(|place| place.journal == journal)
    }
}

pub struct Writer {
    boot: Arc<Boot>,
    layout: Arc<Mutex<Layout>>,
    marks: Marks,
}

/// An erased body would end the journal, unless a `Synced` follows it for certain.
enum Marks {
    /// The journal is as the boot found it, and takes no records.
    Found(Tail),
    /// The offsets of the last two `Synced` records. The first is synced itself.
    Written([u64; 2]),
}

impl Writer {
    pub fn spawn(boot: Arc<Boot>, layout: Arc<Mutex<Layout>>, tail: Tail) -> mpsc::UnboundedSender<Job> {
        let (queue, jobs) = mpsc::unbounded_channel();
        tokio::spawn(Self { boot, layout, marks: Marks::Found(tail) }.run(jobs));
        queue
    }

    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Job>) -> Option<()> {
        let mut jobs = Vec::new();
        while self.boot.fenced(queue.recv_many(&mut jobs, JOBS_PER_SYNC_MAX)).await? > 0 {
            let (mut bodies, mut records, mut waiting, mut chores) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
            for job in jobs.drain(..) {
                match job {
                    Job::Body(blob, bytes, done) => bodies.push((blob, bytes, done)),
                    Job::Records(bytes, then) => drop((records.push(bytes), waiting.push(then))),
                    // The new journal has all the records that came before it.
                    Job::Replace(number, frames, done) => {
                        self.replace(number, frames).await?;
                        records.clear();
                        waiting.drain(..).for_each(|then| then());
                        done.send(()).ok();
                    }
                    chore => chores.push(chore),
                }
            }
            self.write_bodies(bodies).await?;
            if !waiting.is_empty() {
                self.append(records, true).await?;
                waiting.into_iter().for_each(|then| then());
                self.mark().await?;
            }
            for chore in chores {
                match chore {
                    Job::Erase(blobs, done) => done.send(self.erase(blobs).await?).ok(),
                    Job::Tidy(journal, done) => done.send(self.tidy(journal).await?).ok(),
                    _ => None,
                };
            }
        }
        Some(())
    }

    async fn append(&self, pieces: Vec<Bytes>, syncs: bool) -> Option<()> {
        let (at, added) = (self.layout.lock().length, pieces.iter().map(|it| it.len() as u64).sum::<u64>());
        self.boot.on_disk(|disk| async move { disk.append(JOURNAL, at, pieces, syncs).await }).await?;
        let mut layout = self.layout.lock();
        layout.length += added;
        layout.synced_at = syncs.then(Instant::now).or(layout.synced_at);
        Some(())
    }

    /// Says that the journal has just been synced.
    async fn mark(&mut self) -> Option<()> {
        if let Marks::Written([_, last]) = self.marks {
            self.marks = Marks::Written([last, self.layout.lock().length]);
        }
        self.append(vec![framed(&Record::Synced)], false).await
    }

    async fn write_bodies(&self, bodies: Vec<(Blob, Bytes, oneshot::Sender<()>)>) -> Option<()> {
        if bodies.is_empty() {
            return Some(());
        }
        let (journal, mut end) = (self.layout.lock().number, 0);
        let (mut pieces, mut places, start) = (Vec::new(), Vec::new(), self.layout.lock().length);
        for (blob, bytes, _) in &bodies {
            let head = framed(&Record::Body(*blob));
            places.push(Place { blob: *blob, journal, offset: start + end + head.len() as u64 });
            end += (head.len() + bytes.len()) as u64;
            pieces.extend([head, bytes.clone()]);
        }
        self.append(pieces, false).await?;
        self.layout.lock().places.extend(places);
        bodies.into_iter().for_each(|(.., done)| _ = done.send(()));
        Some(())
    }

    /// The old journal gets a second name if it has bodies, so that only those of a [`Tail`] are written again.
    async fn replace(&mut self, number: u64, frames: Vec<u8>) -> Option<()> {
        let old = self.layout.lock().number;
        if self.layout.lock().has_bodies_in(old) {
            self.boot.on_disk(|disk| async move { disk.sync(JOURNAL).await }).await?;
            // A crash may have left that name, and in a copy of the folder it is another file.
            self.boot.delete(vec![old_journal_file(old)]).await?;
            self.boot.link(vec![(JOURNAL.into(), old_journal_file(old))]).await?;
        }
        let mut bytes = [MAGIC, &[FORMAT, !FORMAT]].concat();
        frame(&Record::Snapshot(number), &mut bytes);
        let mut moved = Vec::new();
        {
            let tail = if let Marks::Found(tail) = &mut self.marks { std::mem::take(tail) } else { Tail::default() };
            let mut layout = self.layout.lock();
            for &place in &layout.places {
                let Some(body) = tail.bodies.get(&place) else {
                    frame(&Record::Held(place), &mut bytes);
                    continue;
                };
                frame(&Record::Body(place.blob), &mut bytes);
                moved.push((place, Place { journal: number, offset: bytes.len() as u64, ..place }));
                bytes.extend(body);
            }
            bytes.extend(frames);
            // The file gets its name only once it is synced.
            frame(&Record::Synced, &mut bytes);
            (layout.number, layout.length) = (number, bytes.len() as u64);
        }
        self.marks = Marks::Written([bytes.len() as u64; 2]);
        self.boot.write(JOURNAL.into(), bytes.into()).await?;
        let places = &mut self.layout.lock().places;
        for (from, to) in moved {
            places.remove(&from);
            places.insert(to);
        }
        Some(())
    }

    async fn erase(&mut self, blobs: Vec<Blob>) -> Option<()> {
        let mut ranges = BTreeMap::<_, Vec<_>>::new();
        let current = {
            let mut layout = self.layout.lock();
            for place in Vec::from_iter(blobs.into_iter().flat_map(|blob| layout.places_of(blob))) {
                layout.places.remove(&place);
                ranges.entry(place.journal).or_default().push(place.offset..place.end());
            }
            layout.number
        };
        if let Some(ranges) = ranges.get_mut(&current) {
            // That journal is tidied once it has been replaced. Only a disk that may need the room for that does not wait.
            if let Marks::Found(tail) = &self.marks {
                let is_short = self.boot.disk.measure_room().await.is_some_and(|room| room < RESERVE_BYTES);
                ranges.retain(|range| is_short && !tail.records.contains(&range.start));
                if !ranges.is_empty() {
                    self.boot.on_disk(|disk| async move { disk.sync(JOURNAL).await }).await?;
                }
            }
            // Nearly always a later entry has done this.
            while matches!(self.marks, Marks::Written([synced, _]) if ranges.iter().any(|range| range.end > synced)) {
                self.append(Vec::new(), true).await?;
                self.mark().await?;
            }
        }
        for (journal, ranges) in ranges {
            self.erase_in(journal, ranges).await?;
        }
        Some(())
    }

    async fn tidy(&self, journal: u64) -> Option<()> {
        let mut held = Vec::from_iter(self.layout.lock().places.iter().filter(|it| it.journal == journal).copied());
        held.sort_by_key(|place| place.offset);
        let starts = [0].into_iter().chain(held.iter().map(Place::end));
        let gaps = starts.zip(held.iter().map(|place| place.offset).chain([u64::MAX])).map(|(start, end)| start..end);
        self.erase_in(journal, gaps.collect()).await
    }

    async fn erase_in(&self, journal: u64, ranges: Vec<Range<u64>>) -> Option<()> {
        let (file, is_wanted) = {
            let layout = self.layout.lock();
            (layout.file(journal), journal == layout.number || layout.has_bodies_in(journal))
        };
        match is_wanted {
            true => self.boot.on_disk(|disk| async move { disk.erase(&file, ranges).await }).await,
            false => self.boot.delete(vec![file]).await,
        }
    }
}
