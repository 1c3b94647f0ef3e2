//! The database that etcd keeps beside its log: a bbolt file, whose first two pages are copies of its header.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, Bytes};
use prost::Message;
use tutti_ledger::Milestone;
use tutti_ledger::etcd::messages::KeyValue;

use super::invalid;
use super::tree::Trees;
use crate::scrub::Damage;

/// bbolt's mark, in the machine's byte order, and where it lies in a header's page.
const MAGIC: u32 = 0xed0c_daed;
const MAGIC_OFFSET: u64 = 16;
/// The first page, and the second for each page size that Linux has.
const HEADER_OFFSETS: [u64; 4] = [0, 4 << 10, 16 << 10, 64 << 10];
/// From the mark to the end of the header's hash.
const HEADER_BYTES: usize = 64;
/// A new database has four pages. It grows before it takes an entry.
const EMPTY_BYTES_MAX: u64 = 16 << 10;
/// The bucket that holds etcd's entries, each under the revision that wrote it.
const ENTRIES: &str = "key";
/// The bucket in which etcd notes how far it has applied its log, and its compactions. It is made no later than the other.
const NOTES: &str = "meta";

/// Whether etcd is sure to refuse the database at `path`.
///
/// In doubt it is not, since a good disk that is taken for a bad one may be the last that holds a write. So a file that
/// is missing, empty or unreadable is left for etcd to judge.
pub fn is_ruined(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    let has_magic = |page: u64| {
        let mut bytes = [0; 4];
        file.read_exact_at(&mut bytes, page + MAGIC_OFFSET).ok()?;
        Some(u32::from_ne_bytes(bytes) == MAGIC)
    };
    let headers = HEADER_OFFSETS.map(has_magic);
    headers[..2] == [Some(false); 2] && !headers.contains(&Some(true))
}

/// What is wrong with the database at `path`, in which etcd would start all the same. In doubt, nothing is.
///
/// `applied` is how far in its log it can have got.
pub fn find_flaw(path: &Path, applied: &RangeInclusive<u64>) -> Option<String> {
    let (trees, buckets) = open(path)?;
    match check(&trees, buckets, applied, |_| {}) {
        Ok(damage) => damage.describe(),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Some(format!("in etcd's database, {error}")),
        Err(_) => None,
    }
}

/// The last milestone that was written to the database at `path`. Any damage is an error, since it may hide one.
pub fn last_milestone(path: &Path) -> io::Result<Option<Milestone>> {
    if !path.try_exists()? || path.metadata()?.len() <= EMPTY_BYTES_MAX {
        return Ok(None);
    }
    let mut last = None;
    read_sound(path, &(0..=u64::MAX), |entry| {
        last = Milestone::of_entry(&entry.key, &entry.value_without_checksum()).or(last.take());
    })?;
    Ok(last)
}

/// Whether the database at `path` has passed all these milestones. Whatever [`find_flaw`] finds is an error.
pub fn has_passed(path: &Path, applied: &RangeInclusive<u64>, milestones: &[&Milestone]) -> io::Result<bool> {
    let wanted = Vec::from_iter(milestones.iter().map(|milestone| milestone.evidence()));
    let mut found = BTreeMap::from_iter(wanted.iter().map(|(key, _)| (key.as_bytes(), Vec::new())));
    read_sound(path, applied, |entry| {
        if let Some(value) = found.get_mut(&entry.key[..]) {
            *value = entry.value_without_checksum().to_vec();
        }
    })?;
    Ok(wanted.iter().all(|(key, value)| found[key.as_bytes()] == *value))
}

fn read_sound(path: &Path, applied: &RangeInclusive<u64>, visit: impl FnMut(&KeyValue)) -> io::Result<()> {
    let (trees, buckets) = open(path).ok_or_else(|| invalid("it has no header"))?;
    check(&trees, buckets, applied, visit)?.describe().map_or(Ok(()), |flaw| Err(invalid(&flaw)))
}

/// Whether the database at `path` holds a ledger from before there were queues. In doubt, it does not.
pub fn holds_older_ledger(path: &Path) -> bool {
    let Some((trees, buckets)) = open(path) else { return false };
    let mut is_older = false;
    // An error ends the reading. One intact entry settles the matter too, so little of a sound database is read.
    let mut look = |_, record: Bytes| {
        let entry = KeyValue::decode(record)?;
        is_older = entry.is_of_older_ledger();
        if is_older || entry.is_intact() { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    };
    let _ = trees.read(buckets, ENTRIES, &mut look);
    is_older
}

/// The database's trees, and the bucket that lists all the others.
fn open(path: &Path) -> Option<(Trees, Bytes)> {
    let file = File::open(path).ok()?;
    let headers = HEADER_OFFSETS.into_iter().filter_map(|page| Header::read(&file, page));
    let header = headers.max_by_key(|header| header.transaction)?;
    Some((Trees { file, page_bytes: header.page_bytes }, header.buckets))
}

/// Also visits the entries, in the order in which they were written. A deletion is an entry with no value.
fn check(
    trees: &Trees,
    buckets: Bytes,
    applied: &RangeInclusive<u64>,
    visit: impl FnMut(&KeyValue),
) -> io::Result<Damage> {
    let mut notes = BTreeMap::new();
    let has_notes = trees.read(buckets.clone(), NOTES, &mut |name, value| {
        notes.insert(name, value);
        Ok(())
    })?;
    let note = |name: &str| notes.get(name.as_bytes());
    // etcd would skip the writes up to an index that is too high, and refuses one from before its snapshot.
    let index = note("consistent_index").and_then(|index| index.first_chunk().copied()).map_or(0, u64::from_be_bytes);
    if !applied.contains(&index) {
        return Err(invalid("the index of the last applied entry does not fit the log"));
    }
    // etcd would count its writes on from that revision, and the sound members would seem to be behind.
    if note("finishedCompactRev").zip(note("scheduledCompactRev")).is_some_and(|(finished, begun)| finished > begun) {
        return Err(invalid("a compaction has finished that never began"));
    }
    match check_entries(trees, buckets, visit)? {
        Some(damage) if has_notes => Ok(damage),
        None if index == 0 => Ok(Damage::default()),
        _ => Err(invalid("a bucket is missing")),
    }
}

/// `None` if they have no bucket.
fn check_entries(trees: &Trees, buckets: Bytes, mut visit: impl FnMut(&KeyValue)) -> io::Result<Option<Damage>> {
    let mut damage = Damage::default();
    // etcd goes on counting from the last record's revision. The order of the keys vouches for the others.
    let mut is_last_revision_right = true;
    let mut check = |mut revision: Bytes, record: Bytes| {
        let entry = KeyValue::decode(record).map_err(|_| invalid("an entry cannot be read"))?;
        // A revision is two numbers of 8 bytes with a `_` between them, and a `t` after them marks a deletion. etcd skips
        // the `_` when it starts, but later searches with it, and ends if it finds nothing.
        match (revision.get(8), revision.get(17..)) {
            (Some(b'_'), Some(b"")) => {
                damage.check(&entry);
                visit(&entry);
                is_last_revision_right = revision.get_i64() == entry.mod_revision;
            }
            (Some(b'_'), Some(b"t")) => {
                visit(&entry);
                is_last_revision_right = true;
            }
            _ => return Err(invalid("a revision cannot be read")),
        }
        Ok(())
    };
    let is_found = trees.read(buckets, ENTRIES, &mut check)?;
    if is_last_revision_right {
        Ok(is_found.then_some(damage))
    } else {
        Err(invalid("the last entry is under the wrong revision"))
    }
}

/// One of the two headers. bbolt writes them in turn, and starts from the later one that is whole.
struct Header {
    page_bytes: u64,
    /// The bucket that lists all the others.
    buckets: Bytes,
    transaction: u64,
}

impl Header {
    fn read(file: &File, page: u64) -> Option<Self> {
        let mut bytes = [0; HEADER_BYTES];
        file.read_exact_at(&mut bytes, page + MAGIC_OFFSET).ok()?;
        let mut fields = &bytes[..];
        let [magic, _version, page_bytes, _flags] = [(); 4].map(|()| fields.get_u32_ne());
        let buckets = fields.copy_to_bytes(16);
        let [_free_list, _pages, transaction, hash] = [(); 4].map(|()| fields.get_u64_ne());
        let page_bytes = u64::from(page_bytes);
        let is_whole = magic == MAGIC && hash == fnv(&bytes[..HEADER_BYTES - 8]) && (page == 0 || page == page_bytes);
        is_whole.then_some(Self { page_bytes, buckets, transaction })
    }
}

/// The hash FNV-1a, of 64 bits.
fn fnv(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3))
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;
    use tutti_ledger::etcd::with_checksum;

    use super::*;

    const PAGE_BYTES: usize = 4096;
    const PUT: &[u8] = b"\0\0\0\0\0\0\0\x02_\0\0\0\0\0\0\0\0";
    const DELETION: &[u8] = b"\0\0\0\0\0\0\0\x03_\0\0\0\0\0\0\0\0t";

    fn leaf(number: u64, flags: u32, elements: &[(&[u8], &[u8])]) -> Vec<u8> {
        let (mut page, mut contents) = (number.to_ne_bytes().to_vec(), Vec::new());
        [2, elements.len() as u16, 0, 0].into_iter().for_each(|field| page.put_u16_ne(field));
        for (index, (key, value)) in elements.iter().enumerate() {
            let offset = 16 * (elements.len() - index) + contents.len();
            page.put_u32_ne(flags);
            [offset, key.len(), value.len()].into_iter().for_each(|field| page.put_u32_ne(field as u32));
            contents.extend([*key, *value].concat());
        }
        page.extend(contents);
        page
    }

    /// A header, the list of buckets on page 2, on page 3 one entry and the deletion of another, and on page 4 no notes.
    fn database() -> Vec<u8> {
        let mut header = Vec::new();
        [MAGIC, 2, PAGE_BYTES as u32, 0].into_iter().for_each(|field| header.put_u32_ne(field));
        [2, 0, 0, 5, 1].into_iter().for_each(|field| header.put_u64_ne(field));
        header.put_u64_ne(fnv(&header));
        let value = with_checksum("a", b"1");
        let put = KeyValue { key: "a".into(), create_revision: 2, mod_revision: 2, version: 1, value, lease: 0 };
        let deletion = KeyValue { key: "b".into(), ..KeyValue::default() };
        let bucket = |root: u64| [root, 0].map(u64::to_ne_bytes).concat();
        let mut pages = [
            [vec![0; MAGIC_OFFSET as usize], header].concat(),
            Vec::new(),
            leaf(2, 1, &[(ENTRIES.as_bytes(), &bucket(3)), (NOTES.as_bytes(), &bucket(4))]),
            leaf(3, 0, &[(PUT, &put.encode_to_vec()), (DELETION, &deletion.encode_to_vec())]),
            leaf(4, 0, &[]),
        ];
        pages.iter_mut().for_each(|page| page.resize(PAGE_BYTES, 0));
        pages.concat()
    }

    fn flaw(database: &[u8]) -> Option<String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, database).unwrap();
        find_flaw(file.path(), &(0..=0))
    }

    /// etcd starts with any of these, and may send the database to another member before it ends or misses the entry.
    #[test]
    fn a_bad_bit_that_hides_an_entry_from_etcd_is_a_flaw() {
        let sound = database();
        assert_eq!(flaw(&sound), None);
        let find = |bytes: &[u8]| sound.windows(bytes.len()).position(|window| window == bytes).unwrap();
        let (separator, deletion_mark) = (find(PUT) + 8, find(DELETION) + 17);
        let mut flips = Vec::from_iter((0..8).flat_map(|bit| [(separator, bit), (deletion_mark, bit)]));
        // The flag that tells a bucket from a value.
        let lowest_byte = if cfg!(target_endian = "little") { 0 } else { 3 };
        flips.extend([2, 3].map(|page| (page * PAGE_BYTES + 16 + lowest_byte, 0)));
        flips.retain(|&(at, bit)| {
            let mut damaged = sound.clone();
            damaged[at] ^= 1 << bit;
            flaw(&damaged).is_none()
        });
        assert_eq!(flips, [], "these passed");
    }
}
