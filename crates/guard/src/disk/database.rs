//! The database that etcd keeps beside its log: a bbolt file, whose first two pages are copies of its header.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, Bytes};
use prost::Message;
use tutti_ledger::etcd::messages::KeyValue;
use tutti_ledger::etcd::with_checksum;
use tutti_ledger::{Milestone, is_erasure};

use super::deletions::Deletions;
use super::tree::Trees;
use super::writes::{Transactions, Values, fingerprint};
use super::{Verdict, invalid};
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
/// The bucket of the alarms that are raised. Under one, etcd refuses writes whose conditions hold.
const ALARMS: &str = "alarm";
/// How many of etcd's commits may interrupt one reading. It makes about ten a second.
const INTERRUPTIONS_MAX: usize = 100_000;

/// What a member's log says of its database.
pub struct Expected<'a> {
    /// How far in the log it can have got.
    pub applied: RangeInclusive<u64>,
    /// The log's transactions, if nothing else there bears on what the database holds.
    pub transactions: Option<&'a Transactions>,
    /// The log's requests, by index.
    pub requests: Option<&'a BTreeMap<u64, Bytes>>,
}

impl Expected<'_> {
    pub const ANYTHING: Self = Self { applied: 0..=u64::MAX, transactions: None, requests: None };
}

/// How far a database has come.
#[derive(Default)]
pub struct Progress {
    /// The last that was written to it.
    pub milestone: Option<Milestone>,
    /// Whether a restore has erased the ledger since.
    pub is_erased: bool,
}

/// What a reading of all the entries has found.
#[derive(Default)]
struct Contents {
    progress: Progress,
    damage: Damage,
    deletions: Deletions,
    /// That of the last record, if any was read.
    revision: Option<u64>,
    is_damaged_after_milestone: bool,
    /// Those that were asked for.
    values: Values,
}

impl Contents {
    /// Takes the entries in the order in which they were written.
    fn add(&mut self, entry: &KeyValue, is_deletion: bool) {
        if !is_deletion && !entry.is_intact() {
            self.damage.check(entry);
            self.is_damaged_after_milestone = true;
            return;
        }
        if let Some(value) = self.values.get_mut(&entry.key[..]) {
            *value = fingerprint(&entry.value);
        }
        let value = entry.value_without_checksum();
        if let Some(milestone) = Milestone::of_entry(&entry.key, &value) {
            self.progress = Progress { milestone: Some(milestone), is_erased: false };
            self.is_damaged_after_milestone = false;
        }
        self.progress.is_erased |= is_erasure(&entry.key, &value);
    }

    fn check_sound(&self, shared_flaw: Option<&str>) -> io::Result<()> {
        self.damage.describe().filter(|flaw| Some(&**flaw) != shared_flaw).map_or(Ok(()), |flaw| Err(invalid(&flaw)))
    }
}

/// Whether etcd is sure to refuse the database at `path`.
///
/// In doubt it is not, since a good disk that is taken for a bad one may be the last that holds a write. So a file that
/// is missing, empty or unreadable is left to [`verdict`].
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

/// Checks the database at `path`, in which etcd might start however damaged it is.
pub fn verdict(path: &Path, expected: &Expected) -> Verdict {
    // etcd fills a new database from a log that begins at its start.
    if expected.applied.contains(&0) && is_empty(path).is_ok_and(|is_empty| is_empty) {
        return Verdict::Sound;
    }
    let describe = |contents: Contents| contents.damage.describe().map_or(Verdict::Sound, Verdict::Flawed);
    read(path, expected, &[]).map_or_else(judge, describe)
}

/// Checks the way in which a running etcd's database files its entries.
///
/// Checksums are left to a scrub, since the file also has the entries that await the next compaction.
pub fn verdict_in_use(path: &Path) -> Verdict {
    let read = || {
        let (mut trees, _) = open(path)?;
        let mut from = None;
        for _ in 0..INTERRUPTIONS_MAX {
            trees.headers_before = Some(trees.headers()?);
            match check(&trees, Header::latest(&trees.file)?.buckets, &Expected::ANYTHING, &[], &mut from) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result,
            }
        }
        Err(io::ErrorKind::Interrupted.into())
    };
    read().map_or_else(judge, |_| Verdict::Sound)
}

fn judge(error: io::Error) -> Verdict {
    match error.kind() {
        io::ErrorKind::InvalidData => Verdict::Flawed(format!("in etcd's database, {error}")),
        _ => Verdict::unchecked(error),
    }
}

/// The sound records of these keys, as far as damage lets the database be read.
pub fn records(path: &Path, keys: &BTreeSet<Bytes>) -> io::Result<Vec<KeyValue>> {
    let mut found = Vec::new();
    let mut look = |_, record: Bytes| {
        found.extend(KeyValue::decode(record).ok().filter(|entry| keys.contains(&entry.key) && entry.is_intact()));
        Ok(())
    };
    match open(path).and_then(|(trees, buckets)| trees.read(buckets, ENTRIES, &mut look)) {
        Err(error) if !matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) => Err(error),
        _ => Ok(found),
    }
}

/// Reads the database at `path`, to learn its last milestone. Damage that may hide that is an error.
///
/// `shared_flaw` hides nothing that the running members have, since they all have it too.
pub fn progress(path: &Path, shared_flaw: Option<&str>) -> io::Result<Progress> {
    if is_empty(path)? {
        return Ok(Progress::default());
    }
    let contents = read(path, &Expected::ANYTHING, &[])?;
    if contents.is_damaged_after_milestone {
        contents.check_sound(shared_flaw)?;
    }
    Ok(contents.progress)
}

/// How far the database at `path` has come, if it has passed all these milestones. Whatever [`verdict`] finds is an
/// error, unless it is `shared_flaw`.
pub fn progress_past(
    path: &Path,
    expected: &Expected,
    milestones: &[&Milestone],
    shared_flaw: Option<&str>,
) -> io::Result<Option<Progress>> {
    let keys = Vec::from_iter(milestones.iter().map(|milestone| milestone.evidence().0));
    let contents = read(path, expected, &keys)?;
    contents.check_sound(shared_flaw)?;
    let has_passed = |milestone: &&Milestone| {
        let (key, value) = milestone.evidence();
        // A restore erases the evidence.
        contents.progress.milestone.as_ref() == Some(milestone)
            || contents.values[key.as_bytes()] == fingerprint(&with_checksum(&key, &value))
    };
    Ok(milestones.iter().all(has_passed).then_some(contents.progress))
}

/// Whether the database at `path` has a sound entry under any of these keys.
pub fn holds_any(path: &Path, keys: &[String]) -> io::Result<bool> {
    Ok(!is_empty(path)? && read(path, &Expected::ANYTHING, keys)?.values.values().any(|value| !value.is_empty()))
}

fn is_empty(path: &Path) -> io::Result<bool> {
    Ok(!path.try_exists()? || path.metadata()?.len() <= EMPTY_BYTES_MAX)
}

fn read(path: &Path, expected: &Expected, keys: &[String]) -> io::Result<Contents> {
    let (trees, buckets) = open(path)?;
    check(&trees, buckets, expected, keys, &mut None)
}

/// Whether the database at `path` holds a ledger from before there were queues. In doubt, it does not.
pub fn holds_older_ledger(path: &Path) -> bool {
    let Ok((trees, buckets)) = open(path) else { return false };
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
fn open(path: &Path) -> io::Result<(Trees, Bytes)> {
    let file = File::open(path)?;
    let header = Header::latest(&file)?;
    Ok((Trees { file, page_bytes: header.page_bytes, headers_before: None }, header.buckets))
}

/// Also finds the values of `keys`. The entries are [read from](Trees::read_from) the revision `from`.
fn check(
    trees: &Trees,
    buckets: Bytes,
    expected: &Expected,
    keys: &[String],
    from: &mut Option<Bytes>,
) -> io::Result<Contents> {
    let mut notes = BTreeMap::new();
    let has_notes = trees.read(buckets.clone(), NOTES, &mut |name, value| {
        notes.insert(name, value);
        Ok(())
    })?;
    let note = |name: &str| notes.get(name.as_bytes());
    let number = |name| note(name).and_then(|bytes| bytes.first_chunk().copied()).map_or(0, u64::from_be_bytes);
    // etcd would skip the writes up to an index that is too high, and refuses one from before its snapshot.
    let index = number("consistent_index");
    if !expected.applied.contains(&index) {
        // If the index is too high, it may as well be the log that has lost its end.
        let kind =
            if index > *expected.applied.end() { io::ErrorKind::UnexpectedEof } else { io::ErrorKind::InvalidData };
        return Err(io::Error::new(kind, "the index of the last applied entry does not fit the log"));
    }
    // etcd would count its writes on from that revision, and the sound members would seem to be behind.
    if note("finishedCompactRev").zip(note("scheduledCompactRev")).is_some_and(|(finished, begun)| finished > begun) {
        return Err(invalid("a compaction has finished that never began"));
    }
    let mut transactions = expected.transactions;
    trees.read(buckets.clone(), ALARMS, &mut |_, _| {
        transactions = None;
        Ok(())
    })?;
    let keys = keys.iter().chain(transactions.into_iter().flat_map(Transactions::keys));
    let values = keys.map(|key| (key.clone().into(), Vec::new())).collect();
    let mut contents = Contents { values, ..Contents::default() };
    let has_entries = read_entries(trees, buckets, number("scheduledCompactRev"), from, &mut contents)?;
    if (has_entries && !has_notes) || (!has_entries && index != 0) {
        return Err(invalid("a bucket is missing"));
    }
    // etcd 3.5 would count its writes on from there too. Only a compaction that has finished can have taken the last record.
    let begun = number("scheduledCompactRev");
    if begun != number("finishedCompactRev") && contents.revision.is_some_and(|last| begun > last) {
        return Err(invalid("a compaction has begun past the last revision"));
    }
    // A damaged entry would seem to be missing too, and has better words of its own.
    let is_whole = contents.damage.describe().is_none();
    if is_whole && transactions.is_some_and(|transactions| !transactions.can_lead_to(index, &contents.values)) {
        return Err(invalid("the entries are not what the log leads to"));
    }
    if expected.requests.is_some_and(|requests| contents.deletions.are_contradicted_by(requests)) {
        return Err(invalid("a deletion names the wrong entry"));
    }
    Ok(contents)
}

/// Says whether they have a bucket. `compacted` is the revision of the last compaction that has begun.
fn read_entries(
    trees: &Trees,
    buckets: Bytes,
    compacted: u64,
    from: &mut Option<Bytes>,
    contents: &mut Contents,
) -> io::Result<bool> {
    // etcd goes on counting from the last record's revision. The order of the keys vouches for the other deletions.
    let mut is_last_revision_right = true;
    // The revision of the record before, unless that is not read. An empty database is at revision 1.
    let mut previous = from.is_none().then_some(1);
    let mut check = |mut revision: Bytes, record: Bytes| {
        let entry = KeyValue::decode(record).map_err(|_| invalid("an entry cannot be read"))?;
        // A revision is two numbers of 8 bytes with a `_` between them, and a `t` after them marks a deletion. etcd skips
        // the `_` when it starts, but later searches with it, and ends if it finds nothing.
        let is_deletion = match (revision.get(8), revision.get(17..)) {
            (Some(b'_'), Some(b"")) => false,
            (Some(b'_'), Some(b"t")) => true,
            _ => return Err(invalid("a revision cannot be read")),
        };
        contents.add(&entry, is_deletion);
        let revision = revision.get_u64();
        contents.deletions.add(revision, &entry, is_deletion);
        is_last_revision_right = if is_deletion {
            // A deletion does not repeat its revision. But each revision has a record, until it is compacted.
            previous.is_none_or(|previous| revision.saturating_sub(1) <= compacted.max(previous))
        } else {
            revision.cast_signed() == entry.mod_revision
        };
        if !is_last_revision_right && entry.is_intact() {
            return Err(invalid("an entry is under the wrong revision"));
        }
        previous = Some(revision);
        Ok(())
    };
    let is_found = trees.read_from(buckets, ENTRIES, from, &mut check)?;
    contents.revision = previous;
    if is_last_revision_right { Ok(is_found) } else { Err(invalid("the last entry is under the wrong revision")) }
}

/// One of the two headers. bbolt writes them in turn, and starts from the later one that is whole.
struct Header {
    page_bytes: u64,
    /// The bucket that lists all the others.
    buckets: Bytes,
    transaction: u64,
}

impl Header {
    /// The first whole header tells where the second lies. The other offsets may hold a batch, which can look like anything.
    fn latest(file: &File) -> io::Result<Self> {
        let missing = || invalid("both headers are damaged");
        let first = HEADER_OFFSETS.into_iter().find_map(|page| Self::read(file, page).transpose());
        let page_bytes = first.ok_or_else(missing)??.page_bytes;
        let whole = [Self::read(file, 0)?, Self::read(file, page_bytes)?].into_iter().flatten();
        whole.max_by_key(|header| header.transaction).ok_or_else(missing)
    }

    /// `None` if no whole header lies there.
    fn read(file: &File, page: u64) -> io::Result<Option<Self>> {
        let mut bytes = [0; HEADER_BYTES];
        file.read_exact_at(&mut bytes, page + MAGIC_OFFSET)?;
        let mut fields = &bytes[..];
        let [magic, _version, page_bytes, _flags] = [(); 4].map(|()| fields.get_u32_ne());
        let buckets = fields.copy_to_bytes(16);
        let [_free_list, _pages, transaction, hash] = [(); 4].map(|()| fields.get_u64_ne());
        let page_bytes = u64::from(page_bytes);
        let is_whole = magic == MAGIC && hash == fnv(&bytes[..HEADER_BYTES - 8]) && (page == 0 || page == page_bytes);
        Ok(is_whole.then_some(Self { page_bytes, buckets, transaction }))
    }
}

/// The hash FNV-1a, of 64 bits.
fn fnv(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3))
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;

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

    fn header(page_bytes: usize, transaction: u64) -> Vec<u8> {
        let mut header = Vec::new();
        [MAGIC, 2, page_bytes as u32, 0].into_iter().for_each(|field| header.put_u32_ne(field));
        [2, 0, 0, 5, transaction].into_iter().for_each(|field| header.put_u64_ne(field));
        header.put_u64_ne(fnv(&header));
        [vec![0; MAGIC_OFFSET as usize], header].concat()
    }

    /// A header, the list of buckets on page 2, on page 3 one entry and the deletion of another, and on page 4 no notes.
    fn database() -> Vec<u8> {
        let value = with_checksum("a", b"1");
        let put = KeyValue { key: "a".into(), create_revision: 2, mod_revision: 2, version: 1, value, lease: 0 };
        let deletion = KeyValue { key: "b".into(), ..KeyValue::default() };
        let bucket = |root: u64| [root, 0].map(u64::to_ne_bytes).concat();
        let mut pages = [
            header(PAGE_BYTES, 1),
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
        match verdict(file.path(), &Expected { applied: 0..=0, ..Expected::ANYTHING }) {
            Verdict::Sound => None,
            Verdict::Flawed(flaw) => Some(flaw),
            Verdict::Unknown(why) => panic!("{why}"),
        }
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

    /// etcd would count its writes on from there, and the sound members would seem to be behind.
    #[test]
    fn a_last_deletion_that_is_filed_in_the_future_is_a_flaw() {
        let mut damaged = database();
        let at = damaged.windows(DELETION.len()).position(|window| window == DELETION).unwrap();
        damaged[at + 7] ^= 4;
        assert_eq!(flaw(&damaged).unwrap(), "in etcd's database, the last entry is under the wrong revision");
    }

    #[test]
    fn a_batch_that_looks_like_a_header_for_larger_pages_is_no_flaw() {
        let mut sound = database();
        sound.resize(64 << 10, 0);
        sound.extend(header(64 << 10, u64::MAX));
        assert_eq!(flaw(&sound), None);
    }

    /// A database whose keys a to d each have a leaf, on pages 6 to 9.
    fn deep_database() -> tempfile::NamedTempFile {
        let branch = |number: u64, children: [(u8, u64); 2]| {
            let mut page = number.to_ne_bytes().to_vec();
            [1, 2, 0, 0].into_iter().for_each(|field| page.put_u16_ne(field));
            for (offset, (_, child)) in [32, 17].into_iter().zip(children) {
                [offset, 1].into_iter().for_each(|field| page.put_u32_ne(field));
                page.put_u64_ne(child);
            }
            [page, children.map(|(key, _)| key).into()].concat()
        };
        // The entries are now a tree of three levels, whose root is page 3.
        let mut pages = vec![branch(3, [(b'a', 4), (b'c', 5)]), branch(4, [(b'a', 6), (b'b', 7)])];
        pages.push(branch(5, [(b'c', 8), (b'd', 9)]));
        pages.extend((6..).zip(*b"abcd").map(|(number, key)| leaf(number, 0, &[(&[key], b"")])));
        pages.iter_mut().for_each(|page| page.resize(PAGE_BYTES, 0));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, [&database()[..3 * PAGE_BYTES], &pages.concat()].concat()).unwrap();
        file
    }

    #[test]
    fn a_bad_bit_that_empties_a_page_is_a_flaw() {
        for page in 3..=9 {
            let file = deep_database();
            file.as_file().write_all_at(&[0; 2], page * PAGE_BYTES as u64 + 10).unwrap();
            let (trees, buckets) = open(file.path()).unwrap();
            let read = trees.read(buckets, ENTRIES, &mut |_, _| Ok(()));
            assert_eq!(read.map_err(|error| error.kind()), Err(io::ErrorKind::InvalidData), "page {page}");
        }
    }

    #[test]
    fn a_reading_that_commits_interrupt_goes_on_and_misses_no_key() {
        let file = deep_database();
        let (mut trees, buckets) = open(file.path()).unwrap();
        let (mut from, mut seen) = (None, Vec::new());
        let mut read = || {
            trees.headers_before = Some(trees.headers().unwrap());
            // A commit comes at the first sight of each key.
            let mut visit = |key: Bytes, _| {
                if !seen.contains(&key[0]) {
                    file.as_file().write_all_at(&key, PAGE_BYTES as u64)?;
                }
                seen.push(key[0]);
                Ok(())
            };
            trees.read_from(buckets.clone(), ENTRIES, &mut from, &mut visit).map_err(|error| error.kind())
        };
        let interrupted = Err(io::ErrorKind::Interrupted);
        assert_eq!([(); 4].map(|()| read()), [interrupted, interrupted, interrupted, Ok(true)]);
        assert_eq!(seen, b"aabbccd");
    }
}
