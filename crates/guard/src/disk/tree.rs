//! The B+ trees of a bbolt file, read with every link and length checked.
//!
//! ```text
//! a page               its number (8 bytes), kind (2), count of elements (2), further pages that it takes (4), elements
//! a branch's element   offset of its key (4), key's length (4), child's page (8)
//! a leaf's element     flags (4), offset of its key (4), key's length (4), value's length (4)
//! a bucket             its root's page (8), a counter (8), and the root itself if that page is 0
//! ```
//!
//! Numbers are in the machine's byte order. An offset counts from its element. Keys and values follow the elements,
//! in order and with no gaps.
//!
//! A commit writes only to pages that the latest trees do not use, and then writes a header. So the file can be read
//! while etcd runs: a page of those trees is whole if the headers are still the same after it has been read.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::{Buf, Bytes};

use super::invalid;

const HEADER_BYTES: usize = 16;
const ELEMENT_BYTES: usize = 16;
const BRANCH: u16 = 1;
const LEAF: u16 = 2;
/// The one flag of a leaf's element that bbolt reads. It gives no value for an element that has it.
const BUCKET_FLAG: u32 = 1;
/// A leaf holds a few values, of at most 1.5 MiB each.
const PAGE_BYTES_MAX: u64 = 64 << 20;
const DEPTH_MAX: usize = 32;

/// A bbolt file. Damage gives an error of the kind `InvalidData`.
pub struct Trees {
    pub file: File,
    pub page_bytes: u64,
    /// If etcd runs, its [headers](Self::headers) from before the trees were looked up. Once those have changed, reading
    /// gives an error of the kind `Interrupted`.
    pub headers_before: Option<Headers>,
}

/// The start of each of the first two pages.
type Headers = [[u8; 80]; 2];

impl Trees {
    pub fn headers(&self) -> io::Result<Headers> {
        let mut headers: Headers = [[0; _]; _];
        self.file.read_exact_at(&mut headers[0], 0)?;
        self.file.read_exact_at(&mut headers[1], self.page_bytes)?;
        Ok(headers)
    }

    /// Visits in order the keys and values of the bucket `name`, and says whether the bucket `list` has one.
    pub fn read(
        &self,
        list: Bytes,
        name: &str,
        visit: &mut impl FnMut(Bytes, Bytes) -> io::Result<()>,
    ) -> io::Result<bool> {
        self.read_from(list, name, &mut None, visit)
    }

    /// Does as [`read`](Self::read), from the leaf in which the key `from` belongs. It moves `from` on with each leaf, so
    /// a reading that is interrupted can go on in the next trees.
    pub fn read_from(
        &self,
        list: Bytes,
        name: &str,
        from: &mut Option<Bytes>,
        visit: &mut impl FnMut(Bytes, Bytes) -> io::Result<()>,
    ) -> io::Result<bool> {
        let mut is_found = false;
        let mut visit_value = |key, leaf: Leaf| match leaf.is_bucket {
            false => visit(key, leaf.bytes),
            true => Err(invalid("a value is marked as a bucket")),
        };
        self.read_leaves(list, &mut None, &mut |key, leaf| match leaf.is_bucket {
            true if key == name => {
                is_found = true;
                self.read_leaves(leaf.bytes, from, &mut visit_value)
            }
            true => Ok(()),
            false => Err(invalid("a bucket is marked as a value")),
        })?;
        Ok(is_found)
    }

    fn read_leaves(
        &self,
        mut bucket: Bytes,
        from: &mut Option<Bytes>,
        visit: &mut impl FnMut(Bytes, Leaf) -> io::Result<()>,
    ) -> io::Result<()> {
        if bucket.len() < HEADER_BYTES {
            return Err(invalid("a bucket is cut short"));
        }
        let (root, _counter) = (bucket.get_u64_ne(), bucket.get_u64_ne());
        let page = if root == 0 { bucket } else { self.page(root)? };
        self.walk(&page, 0, &mut None, from, visit)
    }

    /// `last` is the key that was visited last.
    fn walk(
        &self,
        page: &Bytes,
        depth: usize,
        last: &mut Option<Bytes>,
        from: &mut Option<Bytes>,
        visit: &mut impl FnMut(Bytes, Leaf) -> io::Result<()>,
    ) -> io::Result<()> {
        let all = elements(page)?;
        let passed = |(key, content): &&(Bytes, Content)| {
            last.is_none() && matches!(content, Content::Child(_)) && Some(key) <= from.as_ref()
        };
        let first = all.iter().skip(1).take_while(passed).count();
        for (index, (key, content)) in all.into_iter().enumerate().skip(first) {
            // A search goes to a branch's first child whatever its key says.
            let is_searched_by = index > 0 || matches!(content, Content::Leaf(_));
            if is_searched_by && last.as_ref().is_some_and(|last| *last >= key) {
                return Err(invalid("its keys are out of order"));
            }
            match content {
                Content::Leaf(leaf) => {
                    *last = Some(key.clone());
                    visit(key, leaf)?;
                }
                Content::Child(_) if depth == DEPTH_MAX => return Err(invalid("its pages form a loop")),
                Content::Child(number) => {
                    let child = self.page(number)?;
                    // bbolt drops a child that has become empty. One bad bit can make a count 0.
                    let (lowest, _) = elements(&child)?.into_iter().next().ok_or_else(|| invalid("a page is empty"))?;
                    if is_searched_by && lowest < key {
                        return Err(invalid("its keys are out of order"));
                    }
                    if index > first {
                        *from = Some(key);
                    }
                    self.walk(&child, depth + 1, last, from, visit)?;
                }
            }
        }
        Ok(())
    }

    fn page(&self, number: u64) -> io::Result<Bytes> {
        let mut header = self.bytes_at(number, HEADER_BYTES as u64)?;
        if header.get_u64_ne() != number {
            return Err(invalid("a page is in the wrong place"));
        }
        header.advance(4);
        self.bytes_at(number, (1 + u64::from(header.get_u32_ne())) * self.page_bytes)
    }

    fn bytes_at(&self, page: u64, length: u64) -> io::Result<Bytes> {
        let start = page.saturating_mul(self.page_bytes);
        if length > PAGE_BYTES_MAX || start.saturating_add(length) > self.file.metadata()?.len() {
            return Err(invalid("a page lies past its end"));
        }
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, start)?;
        super::pulse::beat();
        if let Some(before) = self.headers_before
            && self.headers()? != before
        {
            return Err(io::ErrorKind::Interrupted.into());
        }
        Ok(bytes.into())
    }
}

/// What an element has besides its key.
enum Content {
    Child(u64),
    Leaf(Leaf),
}

struct Leaf {
    is_bucket: bool,
    bytes: Bytes,
}

fn elements(page: &Bytes) -> io::Result<Vec<(Bytes, Content)>> {
    let malformed = || invalid("a page is malformed");
    let part = |start: usize, length: usize| page.get(start..start + length).ok_or_else(malformed);
    let mut header = part(8, 4)?;
    let (kind, count) = (header.get_u16_ne(), usize::from(header.get_u16_ne()));
    if count == 0 && kind != LEAF {
        return Err(malformed());
    }
    let mut elements = Vec::new();
    let mut key_start = HEADER_BYTES + count * ELEMENT_BYTES;
    for start in (0..count).map(|index| HEADER_BYTES + index * ELEMENT_BYTES) {
        let mut fields = part(start, ELEMENT_BYTES)?;
        let flags = match kind {
            BRANCH => 0,
            LEAF => fields.get_u32_ne(),
            _ => return Err(malformed()),
        };
        let (offset, key_bytes) = (fields.get_u32_ne() as usize, fields.get_u32_ne() as usize);
        if start + offset != key_start {
            return Err(malformed());
        }
        let key = page.slice_ref(part(key_start, key_bytes)?);
        key_start += key_bytes;
        if kind == BRANCH {
            elements.push((key, Content::Child(fields.get_u64_ne())));
        } else {
            let bytes = page.slice_ref(part(key_start, fields.get_u32_ne() as usize)?);
            key_start += bytes.len();
            elements.push((key, Content::Leaf(Leaf { is_bucket: flags & BUCKET_FLAG != 0, bytes })));
        }
    }
    Ok(elements)
}
