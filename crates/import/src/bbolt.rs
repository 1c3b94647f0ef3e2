//! The B+ trees of a bbolt file, read with every link and length checked.
//!
//! ```text
//! a page               its number (8 bytes), kind (2), count of elements (2), further pages that it takes (4), elements
//! the first two pages  after that header: a mark (4), a version (4), a page's size (4), flags (4), the bucket that lists the
//!                      others (16), two numbers (16), a transaction's number (8), and a hash of all that (8)
//! a branch's element   offset of its key (4), key's length (4), child's page (8)
//! a leaf's element     flags (4), offset of its key (4), key's length (4), value's length (4)
//! a bucket             its root's page (8), a counter (8), and the root itself if that page is 0
//! ```
//!
//! Numbers are little-endian. An offset counts from its element. Keys and values follow the elements, with no gaps.

use std::fs::File;
use std::os::unix::fs::FileExt;

use bytes::{Buf, Bytes};
use tutti_files::Held;

use crate::error::Flaw;

pub const MAGIC: [u8; 4] = 0xed0c_daed_u32.to_le_bytes();
pub const HEADER_BYTES: usize = 16;
const ELEMENT_BYTES: usize = 16;
const BRANCH: u16 = 1;
const LEAF: u16 = 2;
/// A leaf holds a few values, of at most 1.5 MiB each.
const PAGE_BYTES_MAX: u64 = 64 << 20;
const DEPTH_MAX: usize = 32;

/// Some bytes of the file, and where they begin.
#[derive(Clone)]
pub struct Span {
    pub offset: u64,
    pub bytes: Bytes,
}

pub struct Bbolt {
    file: Held,
    page_bytes: u64,
    buckets: Span,
}

type Visit<'a> = &'a mut dyn FnMut(Bytes, Span) -> Result<(), Flaw>;

impl Bbolt {
    /// The two first pages are written in turn. The later one may be the damaged one, so both must be whole.
    pub fn open(file: Held) -> Result<Self, Flaw> {
        let first = top_page(&file, 0)?;
        let second = top_page(&file, first.1)?;
        let (_, page_bytes, buckets) = if first.0 > second.0 { first } else { second };
        Ok(Self { file, page_bytes, buckets })
    }

    /// Visits the keys and values of the bucket `name`, in order. It is an error if there is no such bucket.
    pub fn read_bucket(&self, name: &str, visit: Visit) -> Result<(), Flaw> {
        let mut bucket = None;
        self.read_leaves(&self.buckets, &mut |key, value| {
            bucket = bucket.take().or((key == name).then_some(value));
            Ok(())
        })?;
        self.read_leaves(&bucket.ok_or_else(|| Flaw::damaged("a bucket is missing"))?, visit)
    }

    pub fn read_at(&self, offset: u64, length: usize) -> Result<Span, Flaw> {
        read_at(&self.file, offset, length)
    }

    fn read_leaves(&self, bucket: &Span, visit: Visit) -> Result<(), Flaw> {
        let root = match bucket.part(0, 8)?.bytes.get_u64_le() {
            0 => bucket.part(HEADER_BYTES, bucket.bytes.len().saturating_sub(HEADER_BYTES))?,
            number => self.page(number)?,
        };
        let mut last = None;
        self.walk(&root, 0, &mut |key, value| match last.replace(key.clone()) {
            Some(last) if last >= key => Err(Flaw::damaged("its keys are out of order")),
            _ => visit(key, value),
        })
    }

    fn walk(&self, page: &Span, depth: usize, visit: Visit) -> Result<(), Flaw> {
        let mut header = page.part(8, 4)?.bytes;
        let (kind, count) = (header.get_u16_le(), usize::from(header.get_u16_le()));
        // bbolt drops a child that has become empty.
        if ![BRANCH, LEAF].contains(&kind) || depth == DEPTH_MAX || (count == 0 && (depth > 0 || kind == BRANCH)) {
            return Err(malformed());
        }
        let mut next = HEADER_BYTES + count * ELEMENT_BYTES;
        for start in (0..count).map(|index| HEADER_BYTES + index * ELEMENT_BYTES) {
            let mut fields = page.part(start, ELEMENT_BYTES)?.bytes;
            fields.advance(if kind == LEAF { 4 } else { 0 });
            if start + fields.get_u32_le() as usize != next {
                return Err(malformed());
            }
            let key = page.part(next, fields.get_u32_le() as usize)?.bytes;
            next += key.len();
            if kind == BRANCH {
                self.walk(&self.page(fields.get_u64_le())?, depth + 1, visit)?;
            } else {
                let value = page.part(next, fields.get_u32_le() as usize)?;
                next += value.bytes.len();
                visit(key, value)?;
            }
        }
        Ok(())
    }

    fn page(&self, number: u64) -> Result<Span, Flaw> {
        let offset = number.checked_mul(self.page_bytes).filter(|&at| at <= i64::MAX as u64).ok_or_else(malformed)?;
        let mut header = self.read_at(offset, HEADER_BYTES)?.bytes;
        let (own_number, _, more_pages) = (header.get_u64_le(), header.get_u32_le(), header.get_u32_le());
        let length = (1 + u64::from(more_pages)).saturating_mul(self.page_bytes);
        if own_number != number || length > PAGE_BYTES_MAX {
            return Err(malformed());
        }
        self.read_at(offset, length as usize)
    }
}

impl Span {
    fn part(&self, start: usize, length: usize) -> Result<Span, Flaw> {
        let bytes = self.bytes.get(start..start + length).ok_or_else(malformed)?;
        Ok(Span { offset: self.offset + start as u64, bytes: self.bytes.slice_ref(bytes) })
    }
}

/// The transaction, the size of a page and the list of buckets in one of the first two pages.
fn top_page(file: &File, offset: u64) -> Result<(u64, u64, Span), Flaw> {
    let top = read_at(file, offset + HEADER_BYTES as u64, 64)?;
    let (hashed, mut hash) = top.bytes.split_at(56);
    let fnv = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
    if !hashed.starts_with(&MAGIC) || hashed.iter().fold(0xcbf2_9ce4_8422_2325, fnv) != hash.get_u64_le() {
        return Err(Flaw::damaged("a header does not match its checksum"));
    }
    Ok(((&hashed[48..]).get_u64_le(), (&hashed[8..]).get_u32_le().into(), top.part(16, 16)?))
}

fn read_at(file: &File, offset: u64, length: usize) -> Result<Span, Flaw> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(Span { offset, bytes: bytes.into() })
}

fn malformed() -> Flaw {
    Flaw::damaged("a page is malformed")
}
