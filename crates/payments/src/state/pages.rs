//! A state's file as redb's storage, which checks each page that redb reads.
//!
//! redb's pages form trees, in which whatever points to a page has that page's checksum. But redb compares them only in
//! a check of the whole file, so a writer would copy a damaged page, follow its pointers, and give the copy a sound
//! checksum. redb reaches each page from the header, through this storage. So the storage notes the checksums that pass
//! by, and holds each page to the one that pointed to it. The layouts are those of redb's file format 3.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Bound;
use std::sync::RwLock;

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use rustc_hash::FxHashMap;
use twox_hash::XxHash3_128;

/// A header ends with two *slots*. Each has the roots of one commit, and then a checksum.
pub(super) const SLOTS_START: usize = 64;
pub(super) const SLOT_BYTES: usize = 128;
pub(super) type Header = [u8; SLOTS_START + 2 * SLOT_BYTES];
/// Where a slot points to the list of our tables, and to the list of redb's own.
const ROOTS_IN_SLOT: [usize; 2] = [8, 40];

const PAGE_BYTES: usize = 4096;
const LEAF: u8 = 1;
const BRANCH: u8 = 2;
const NO_PANIC: &str = "nothing panics with this lock";

#[derive(Debug)]
pub(super) struct CheckedPages {
    file: FileBackend,
    known: RwLock<Known>,
}

#[derive(Debug, Default)]
struct Known {
    regions: Regions,
    /// What any slot has pointed to. The pages of a slot that is not in use may have been used again.
    roots: Vec<Pointer>,
    /// By their offsets.
    pages: FxHashMap<u64, Page>,
}

#[derive(Clone, Copy, Debug)]
enum Page {
    PointedTo(Pointer),
    /// What this page points to has been noted.
    Followed(Pointer),
    /// redb has written this page since it opened the file, and may give it a checksum only at the commit.
    Written,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Pointer {
    offset: u64,
    checksum: [u8; 16],
    tree: Tree,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Tree {
    /// Its keys are the names of tables, and its values point to them.
    Tables,
    /// The sizes are `None` if they vary.
    Table { key_bytes: Option<u32>, value_bytes: Option<u32> },
}

/// The pages follow the header's page in regions of one size.
#[derive(Clone, Copy, Debug, Default)]
struct Regions {
    header_pages: u64,
    data_pages: u64,
}

impl CheckedPages {
    pub fn new(file: File) -> Self {
        CheckedPages { file: FileBackend::new(file), known: RwLock::default() }
    }

    fn note_header(&self, header: &Header) -> Option<()> {
        let regions = Regions { header_pages: u32_at(header, 16)?.into(), data_pages: u32_at(header, 20)?.into() };
        let mut known = self.known.write().expect(NO_PANIC);
        known.regions = regions;
        for slot in header[SLOTS_START..].chunks(SLOT_BYTES) {
            for at in ROOTS_IN_SLOT {
                let root = regions.pointer(slot, at, at + 8, Tree::Tables)?;
                if !known.roots.contains(&root) {
                    known.roots.push(root);
                }
            }
        }
        Some(())
    }

    /// `None` if nothing has pointed to such a page.
    fn check(&self, offset: u64, page: &[u8]) -> Option<()> {
        let known = self.known.read().expect(NO_PANIC);
        let pointed_to = match known.pages.get(&offset) {
            Some(Page::Written) => return Some(()),
            Some(Page::Followed(pointer)) if pointer.fits(page) => return Some(()),
            Some(Page::PointedTo(pointer)) => Some(pointer),
            _ => None,
        };
        let roots = known.roots.iter().filter(|root| root.offset == offset);
        let pointer = *pointed_to.into_iter().chain(roots).find(|pointer| pointer.fits(page))?;
        let children = pointer.tree.pointers_in(page, known.regions)?;
        drop(known);
        if !children.is_empty() {
            let pages = &mut self.known.write().expect(NO_PANIC).pages;
            pages.extend(children.into_iter().map(|child| (child.offset, Page::PointedTo(child))));
            pages.insert(offset, Page::Followed(pointer));
        }
        Some(())
    }
}

impl Pointer {
    fn fits(&self, page: &[u8]) -> bool {
        let used = self.tree.used_bytes(page).and_then(|bytes| page.get(..bytes));
        used.is_some_and(|used| XxHash3_128::oneshot(used).to_le_bytes() == self.checksum)
    }
}

/// ```text
/// branch   2  0  n: u16  0: u32   n + 1 checksums   n + 1 page numbers   [n keys' ends: u32]   n keys
/// leaf     1  0  n: u16   [n keys' ends: u32]   [n values' ends: u32]   n keys   n values
/// ```
/// The ends are there only if the sizes vary.
impl Tree {
    /// A page's checksum covers so many of its bytes.
    fn used_bytes(self, page: &[u8]) -> Option<usize> {
        let (key_bytes, value_bytes) = match self {
            Tree::Tables => (None, None),
            Tree::Table { key_bytes, value_bytes } => (key_bytes, value_bytes),
        };
        let count = count_of(page)?;
        let last_end = |ends: usize| Some(u32_at(page, ends + 4 * count.checked_sub(1)?)? as usize);
        let keys_end = |start| key_bytes.map_or_else(|| last_end(start), |bytes| Some(start + count * bytes as usize));
        match (page[0], value_bytes) {
            (BRANCH, _) => keys_end(8 + (count + 1) * (16 + 8)),
            (LEAF, Some(bytes)) => Some(keys_end(4)? + count * bytes as usize),
            (LEAF, None) => last_end(if key_bytes.is_some() { 4 } else { 4 + 4 * count }),
            _ => None,
        }
    }

    fn pointers_in(self, page: &[u8], regions: Regions) -> Option<Vec<Pointer>> {
        let count = count_of(page)?;
        if page[0] == BRANCH {
            let numbers = 8 + (count + 1) * 16;
            return (0..=count).map(|k| regions.pointer(page, numbers + 8 * k, 8 + 16 * k, self)).collect();
        }
        let mut tables = Vec::new();
        for k in (0..count).take_while(|_| self == Tree::Tables) {
            // The first value starts where the last key ends. A value has a kind: u8, a count of rows: u64, and then
            // three fields that each follow a flag: the root, the size of a key, and the size of a value.
            let table = page.get(u32_at(page, 4 + 4 * (count - 1 + k))? as usize..)?.get(..52)?;
            let size = |flag: usize| u32_at(table, flag + 1).filter(|_| table[flag] != 0);
            if table[9] != 0 {
                tables.push(regions.pointer(
                    table,
                    10,
                    18,
                    Tree::Table { key_bytes: size(42), value_bytes: size(47) },
                )?);
            }
        }
        Some(tables)
    }
}

impl Regions {
    /// From the page number and the checksum that are at these places of `bytes`.
    fn pointer(self, bytes: &[u8], number: usize, checksum: usize, tree: Tree) -> Option<Pointer> {
        let number = u64::from_le_bytes(array_at(bytes, number)?);
        // A page number has a region, an index in that region, and the logarithm of the page's size in plain pages.
        let (region, order) = (number >> 20 & 0xf_ffff, number >> 59);
        let in_region = self.header_pages + ((number & 0xf_ffff >> order) << order);
        let offset = (1 + region * (self.header_pages + self.data_pages) + in_region).saturating_mul(PAGE_BYTES as u64);
        Some(Pointer { offset, checksum: array_at(bytes, checksum)?, tree })
    }
}

fn count_of(page: &[u8]) -> Option<usize> {
    array_at(page, 2).map(|count| u16::from_le_bytes(count).into())
}

fn u32_at(bytes: &[u8], at: usize) -> Option<u32> {
    array_at(bytes, at).map(u32::from_le_bytes)
}

fn array_at<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

type Outcome<T> = Result<T, BackendError>;

impl StorageBackend for CheckedPages {
    fn read(&self, offset: u64, out: &mut [u8]) -> Outcome<()> {
        self.file.read(offset, out)?;
        let checked = match offset {
            0 => out.first_chunk().map_or(Some(()), |header| self.note_header(header)),
            _ => self.check(offset, out),
        };
        Ok(checked.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, format!("the page at {offset} is damaged")))?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Outcome<()> {
        let offsets = (offset..offset + data.len() as u64).step_by(PAGE_BYTES);
        self.known.write().expect(NO_PANIC).pages.extend(offsets.map(|offset| (offset, Page::Written)));
        self.file.write(offset, data)
    }

    fn len(&self) -> Outcome<u64> {
        self.file.len()
    }

    fn set_len(&self, bytes: u64) -> Outcome<()> {
        self.file.set_len(bytes)
    }

    fn sync_data(&self) -> Outcome<()> {
        self.file.sync_data()
    }

    fn close(&self) -> Outcome<()> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Outcome<bool> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Outcome<bool> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Outcome<()> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Outcome<()> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Outcome<()> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Outcome<bool> {
        self.file.query_lock_range(start, end)
    }
}
