//! The shelf's tree: a copy-on-write B-tree of names, whose pages are blobs.
//!
//! A page never changes, and the line that leads to it has its checksum. So a root stands for all that is below it, a damaged
//! page never makes a name absent, and two versions differ only along the paths that were changed.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};

use crate::blob::{Blob, Line};

/// A page is about 20 kB, and ten million names are three pages deep.
pub const LINES_PER_PAGE: usize = 256;

/// Why a blob was not read.
#[derive(Debug, PartialEq)]
pub enum Miss {
    /// This disk or a member that may have it did not answer.
    Unknown,
    /// No catalogue will ever name it again.
    Buried,
    /// Every member that was asked has said that it has no sound copy. These are the bytes of a damaged one.
    Lost(Option<Bytes>),
}

/// Where pages are read from.
pub trait Pages: Sync {
    /// The page's bytes, which match its blob.
    fn bytes(&self, page: &Line) -> impl Future<Output = Result<Bytes, Miss>> + Send;
}

pub async fn read(pages: &impl Pages, page: &Line) -> Result<Vec<Line>, Miss> {
    postcard::from_bytes(&pages.bytes(page).await?).map_err(|_| Miss::Lost(None))
}

/// The pages in which `name` would be, from the root down, and then its object if it is taken.
pub async fn path(pages: &impl Pages, root: Option<Line>, name: &str) -> Result<Vec<Line>, Miss> {
    let mut path = Vec::from_iter(root);
    while let Some(page) = path.last().filter(|line| line.height > 0) {
        let below = read(pages, page).await?.into_iter().take_while(|line| *line.name <= *name).last();
        match below.filter(|line| line.height > 0 || *line.name == *name) {
            Some(line) => path.push(line),
            None => break,
        }
    }
    Ok(path)
}

/// Goes through a tree in the order of its names. It holds the lines that are still to come, with the next at the end.
pub struct Walk(Vec<Line>);

impl Walk {
    pub fn new(root: Option<Line>) -> Self {
        Self(Vec::from_iter(root))
    }

    /// The next object whose name is `first` or later. After a miss, the walk goes on beyond that page.
    pub async fn next(&mut self, pages: &impl Pages, first: &str) -> Result<Option<Line>, Miss> {
        while let Some(line) = self.0.pop() {
            if line.height == 0 && *line.name >= *first {
                return Ok(Some(line));
            }
            if self.0.last().is_none_or(|next| *next.name > *first) {
                self.enter(pages, &line).await?;
            }
        }
        Ok(None)
    }

    async fn enter(&mut self, pages: &impl Pages, line: &Line) -> Result<(), Miss> {
        if line.height > 0 {
            self.0.extend(read(pages, line).await?.into_iter().rev());
        }
        Ok(())
    }
}

/// Compares two trees, and reads no page that they share.
pub struct Diff {
    old: Walk,
    new: Walk,
}

/// An object or a page that only one of two trees has.
pub enum Difference {
    Old(Line),
    New(Line),
    /// A new page that was not read. What it shares with the old tree then passes for old.
    Missed(Line, Miss),
}

impl Diff {
    pub fn new(old: Option<Line>, new: Option<Line>) -> Self {
        Self { old: Walk::new(old), new: Walk::new(new) }
    }

    /// An old page that cannot be read counts as empty.
    pub async fn next(&mut self, old_pages: &impl Pages, new_pages: &impl Pages) -> Option<Difference> {
        loop {
            let order = match (self.old.0.last(), self.new.0.last()) {
                (Some(old), Some(new)) if old.blob == new.blob => Ordering::Equal,
                (Some(old), Some(new)) => {
                    (&old.name, Reverse(old.height)).cmp(&(&new.name, Reverse(new.height))).then(Ordering::Less)
                }
                (Some(_), None) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            match order {
                Ordering::Equal => drop((self.old.0.pop(), self.new.0.pop())),
                Ordering::Less => {
                    let line = self.old.0.pop()?;
                    self.old.enter(old_pages, &line).await.ok();
                    return Some(Difference::Old(line));
                }
                Ordering::Greater => {
                    let line = self.new.0.pop()?;
                    return Some(match self.new.enter(new_pages, &line).await {
                        Ok(()) => Difference::New(line),
                        Err(miss) => Difference::Missed(line, miss),
                    });
                }
            }
        }
    }
}

/// A name, and its new blob and call, unless it is deleted.
pub type Edit = (Arc<str>, Option<(Blob, u64)>);

/// Makes the pages of a new tree.
pub struct Binder<F> {
    pub lines_per_page: usize,
    /// Takes a new page's first name and its bytes, and numbers it.
    pub keep: F,
}

impl<F: FnMut(&Arc<str>, Bytes) -> Blob + Send> Binder<F> {
    /// The root of the tree after these edits, which are in order.
    pub async fn edit(&mut self, pages: &impl Pages, root: Option<Line>, edits: &[Edit]) -> Result<Option<Line>, Miss> {
        let lines = self.merge(pages, Vec::from_iter(root), edits).await?;
        Ok(self.root_of(lines))
    }

    fn merge<'a>(
        &'a mut self,
        pages: &'a impl Pages,
        lines: Vec<Line>,
        mut edits: &'a [Edit],
    ) -> BoxFuture<'a, Result<Vec<Line>, Miss>> {
        let merged = async move {
            if lines.first().is_none_or(|line| line.height == 0) {
                let mut objects = BTreeMap::from_iter(lines.into_iter().map(|it| (it.name, Some((it.blob, it.call)))));
                objects.extend(edits.iter().cloned());
                let line = |(name, found): Edit| found.map(|(blob, call)| Line { name, blob, call, height: 0 });
                return Ok(objects.into_iter().filter_map(line).collect());
            }
            let mut merged = Vec::new();
            for (k, page) in lines.iter().enumerate() {
                let end = edits.partition_point(|(name, _)| lines.get(k + 1).is_none_or(|next| *name < next.name));
                let own;
                (own, edits) = edits.split_at(end);
                if own.is_empty() {
                    merged.push(page.clone());
                } else {
                    let below = self.merge(pages, read(pages, page).await?, own).await?;
                    merged.extend(self.bind(&below));
                }
            }
            Ok(merged)
        };
        merged.boxed()
    }

    /// Puts lines into pages. Names mostly come in order, so all but the last page are full.
    pub fn bind(&mut self, lines: &[Line]) -> Vec<Line> {
        let page = |lines: &[Line]| {
            let Line { name, height, .. } = lines[0].clone();
            let bytes = postcard::to_stdvec(lines).expect("every line has a known length");
            Line { blob: (self.keep)(&name, bytes.into()), name, call: 0, height: height + 1 }
        };
        lines.chunks(self.lines_per_page).map(page).collect()
    }

    /// Puts pages above these lines until one is left.
    pub fn root_of(&mut self, mut lines: Vec<Line>) -> Option<Line> {
        while lines.len() > 1 || lines.first()?.height == 0 {
            lines = self.bind(&lines);
        }
        lines.pop()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::blob::Serial;

    impl Pages for BTreeMap<Blob, Bytes> {
        async fn bytes(&self, page: &Line) -> Result<Bytes, Miss> {
            self.get(&page.blob).cloned().ok_or(Miss::Lost(None))
        }
    }

    fn all_blobs(pages: &BTreeMap<Blob, Bytes>, line: &Line) -> BTreeSet<Blob> {
        let below: Vec<Line> = pages.get(&line.blob).map_or(Vec::new(), |it| postcard::from_bytes(it).unwrap());
        below.iter().flat_map(|line| all_blobs(pages, line)).chain([line.blob]).collect()
    }

    #[tokio::test]
    async fn a_tree_agrees_with_a_map_and_a_diff_with_the_sets_of_blobs() {
        for seed in 0..40 {
            let (mut random, mut number) = (fastrand::Rng::with_seed(seed), 0);
            let (mut pages, mut map, mut roots) = (BTreeMap::new(), BTreeMap::new(), vec![None]);
            let mut next_blob = |bytes: &[u8]| Blob::of(Serial { term: 1, number: (number += 1, number).1 }, bytes);
            for _ in 0..30 {
                let (deleted_share, mut edits, mut new) = (random.f64(), BTreeMap::new(), Vec::new());
                for _ in 0..random.usize(..40) {
                    let found = (random.f64() > deleted_share).then(|| (next_blob(b""), random.u64(..)));
                    edits.insert(Arc::from(format!("{:02}", random.u8(..60))), found);
                }
                let keep = |_: &Arc<str>, bytes: Bytes| {
                    new.push((next_blob(&bytes), bytes));
                    new.last().unwrap().0
                };
                let (edits, last) = (Vec::from_iter(edits), roots.last().unwrap().clone());
                let mut binder = Binder { lines_per_page: 2 + seed as usize % 4, keep };
                let root = binder.edit(&pages, last, &edits).await.unwrap();
                pages.extend(new);
                map.extend(edits);
                map.retain(|_, found| found.is_some());

                let first = format!("{:02}", random.u8(..60));
                let (mut walk, mut walked) = (Walk::new(root.clone()), Vec::new());
                while let Some(line) = walk.next(&pages, &first).await.unwrap() {
                    walked.push((line.name, Some((line.blob, line.call))));
                }
                assert_eq!(walked, Vec::from_iter(map.clone().split_off(&*first)));
                let object = path(&pages, root.clone(), &first).await.unwrap().pop().filter(|it| it.height == 0);
                assert_eq!(object.map(|it| (it.blob, it.call)), map.get(&*first).copied().flatten());

                let other = random.choice(&roots).unwrap().clone();
                for (old, new) in [(&other, &root), (&root, &other)] {
                    let (mut diff, mut found) = (Diff::new(old.clone(), new.clone()), [BTreeSet::new(), [].into()]);
                    while let Some(difference) = diff.next(&pages, &pages).await {
                        match difference {
                            Difference::Old(line) => found[0].insert(line.blob),
                            Difference::New(line) => found[1].insert(line.blob),
                            Difference::Missed(..) => panic!("every page is there"),
                        };
                    }
                    let [old, new] = [old, new].map(|it| it.as_ref().map_or([].into(), |it| all_blobs(&pages, it)));
                    assert_eq!(found, [&old - &new, &new - &old]);
                }
                roots.push(root);
            }
        }
    }
}
