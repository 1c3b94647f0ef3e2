//! The database that etcd keeps beside its log: a bbolt file, whose first two pages are copies of its header.

use std::fs::File;
use std::io;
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
/// A revision is two numbers with a `_` between them. One more byte marks a deletion.
const REVISION_BYTES: usize = 17;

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
pub fn find_flaw(path: &Path) -> Option<String> {
    let (trees, buckets) = open(path)?;
    match check_entries(&trees, buckets, |_| {}) {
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
    let (trees, buckets) = open(path).ok_or_else(|| invalid("it has no header"))?;
    let mut last = None;
    let note =
        |entry: &KeyValue| last = Milestone::of_entry(&entry.key, &entry.value_without_checksum()).or(last.take());
    match check_entries(&trees, buckets, note)?.describe() {
        Some(flaw) => Err(invalid(&flaw)),
        None => Ok(last),
    }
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
    let _ =
        trees.read(buckets, &mut |name, bucket| if name == ENTRIES { trees.read(bucket, &mut look) } else { Ok(()) });
    is_older
}

/// The database's trees, and the bucket that lists all the others.
fn open(path: &Path) -> Option<(Trees, Bytes)> {
    let file = File::open(path).ok()?;
    let headers = HEADER_OFFSETS.into_iter().filter_map(|page| Header::read(&file, page));
    let header = headers.max_by_key(|header| header.transaction)?;
    Some((Trees { file, page_bytes: header.page_bytes }, header.buckets))
}

/// Also visits the entries, in the order in which they were written.
fn check_entries(trees: &Trees, buckets: Bytes, mut visit: impl FnMut(&KeyValue)) -> io::Result<Damage> {
    let mut damage = Damage::default();
    // etcd goes on counting from the last record's revision. The order of the keys vouches for the others.
    let mut is_last_revision_right = true;
    let mut check = |mut revision: Bytes, record: Bytes| {
        let entry = KeyValue::decode(record).map_err(|_| invalid("an entry cannot be read"))?;
        match revision.len().checked_sub(REVISION_BYTES) {
            Some(0) => {
                damage.check(&entry);
                visit(&entry);
                is_last_revision_right = revision.get_i64() == entry.mod_revision;
            }
            Some(1) => is_last_revision_right = true,
            _ => return Err(invalid("a revision cannot be read")),
        }
        Ok(())
    };
    trees.read(buckets, &mut |name, bucket| if name == ENTRIES { trees.read(bucket, &mut check) } else { Ok(()) })?;
    if is_last_revision_right { Ok(damage) } else { Err(invalid("the last entry is under the wrong revision")) }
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
