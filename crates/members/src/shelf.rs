//! The files of the shelf's pages and objects, which no start lists or reads.
//!
//! ```text
//! shelf/whole          frame(the root below which this disk has every file)
//! shelf/TERM-N/blob-…  a page or an object
//! ```
//!
//! The disk follows the root of its saved snapshot, by the difference between two trees. A recent blob gets a second name here,
//! and a sweep then takes its first. So only an empty or stale disk has much to do.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::blob::Line;
use crate::boot::{Boot, for_each};
use crate::files::{Anywhere, Files, Home, unless_unknown};
use crate::journal::{framed, unframe};
use crate::pages::{self, Diff, Difference, Miss};

const WHOLE: &str = "shelf/whole";
/// They share their folders' syncs. More could keep a cold disk so long that it passes for slow.
pub const FILES_PER_CALL: usize = 128;

pub struct Shelf {
    boot: Arc<Boot>,
    files: Arc<Files>,
    whole: Mutex<Option<Line>>,
    gathered: tokio::sync::Mutex<Gathered>,
}

/// How far a disk has got. A long filling ends among pages that have been replaced meanwhile, and must not begin again.
struct Gathered {
    root: Option<Line>,
    /// The pages under that root that no member gave, and so all that is below them.
    holes: Vec<(Line, Miss)>,
}

impl Shelf {
    pub async fn open(boot: Arc<Boot>, files: Arc<Files>) -> Option<Self> {
        let root: Option<Line> = unframe(&mut &boot.read(WHOLE.into()).await?.unwrap_or_default()[..]).flatten();
        Some(Self { boot, files, whole: root.clone().into(), gathered: Gathered { root, holes: Vec::new() }.into() })
    }

    /// The root below which this disk has every file.
    pub fn whole(&self) -> Option<Line> {
        self.whole.lock().clone()
    }

    /// As [`Self::follow`], for a start check. A folder that has just been converted has all its files at its top. Those count as
    /// they are, and get their names on the shelf once the member runs.
    pub async fn fill(&self, root: &Option<Line>) -> Option<()> {
        if self.whole().is_some() || self.files.count() < 4 * self.boot.machine.lines_per_page() {
            return self.follow(root).await;
        }
        let holes = self.gather(Diff::new(None, root.clone()), |line| self.files.is_sound(&line.blob) != Some(true));
        holes.await?.iter().all(|(_, miss)| *miss != Miss::Buried).then_some(())
    }

    /// Gives this disk all that is below `root`, unless no member has it. `None` if that must be tried again, with a later root.
    pub async fn follow(&self, root: &Option<Line>) -> Option<()> {
        let (mut gathered, former) = (self.gathered.lock().await, self.whole());
        if former == *root {
            return Some(());
        }
        let mut holes = self.gather(Diff::new(gathered.root.clone(), root.clone()), |_| true).await?;
        for (hole, _) in &gathered.holes {
            let path = pages::path(&Anywhere(&self.files), root.clone(), &hole.name).await;
            match path {
                Ok(path) if !path.contains(hole) => {}
                Ok(_) => holes.extend(self.gather(Diff::new(None, Some(hole.clone())), |_| true).await?),
                Err(Miss::Unknown) => return None,
                Err(miss) => holes.push((hole.clone(), miss)),
            }
        }
        *gathered = Gathered { root: root.clone(), holes };
        if !gathered.holes.is_empty() {
            return gathered.holes.iter().all(|(_, miss)| *miss != Miss::Buried).then_some(());
        }
        let unwanted = self.unwanted(former, root.clone()).await.unwrap_or_default();
        self.boot.write(WHOLE.into(), framed(root)).await?;
        self.whole.lock().clone_from(root);
        for files in unwanted.chunks(FILES_PER_CALL) {
            self.boot.delete(files.into()).await?;
        }
        Some(())
    }

    /// Shelves what is new and wanted in a difference, and returns its holes.
    async fn gather(&self, mut diff: Diff, is_wanted: impl Fn(&Line) -> bool) -> Option<Vec<(Line, Miss)>> {
        let (mut new, mut holes) = (Vec::new(), Vec::new());
        while let Some(difference) = diff.next(&*self.files, &Anywhere(&self.files)).await {
            match difference {
                Difference::Old(_) => {}
                Difference::New(line) => new.extend(Some(line).filter(&is_wanted)),
                Difference::Missed(_, Miss::Unknown) => return None,
                Difference::Missed(line, miss) => holes.push((line, miss)),
            }
            if new.len() == FILES_PER_CALL {
                self.shelve(std::mem::take(&mut new)).await?;
            }
        }
        self.shelve(new).await.map(|_| holes)
    }

    /// Makes sure that these have their files here, unless they are buried or no member has them. False if any had to be fetched.
    pub async fn shelve(&self, lines: Vec<Line>) -> Option<bool> {
        let names = lines.iter().map(|line| (line.blob.file(), line.blob.shelved_file()));
        let are_there = self.boot.link(names.collect()).await?;
        let is_wanted = |(line, is_there): &(Line, bool)| !is_there || self.files.is_sound(&line.blob) == Some(false);
        let wanted = Vec::from_iter(lines.into_iter().zip(are_there).filter(is_wanted).map(|(line, _)| line));
        let had_all = wanted.is_empty();
        let fetch = |it: Line| async move { unless_unknown(self.files.fetch(&it.name, it.blob, Home::Shelf).await) };
        for_each(wanted, fetch).await.map(|()| had_all)
    }

    /// The files that only the former tree has. `None` if that cannot be told.
    async fn unwanted(&self, former: Option<Line>, root: Option<Line>) -> Option<Vec<String>> {
        let (mut diff, mut files) = (Diff::new(Some(former?), root), Vec::new());
        while let Some(difference) = diff.next(&*self.files, &*self.files).await {
            match difference {
                Difference::Old(line) => files.push(line.blob.shelved_file()),
                Difference::New(_) => {}
                Difference::Missed(..) => return None,
            }
        }
        Some(files)
    }
}
