//! The database that etcd keeps beside its log: a bbolt file, whose first two pages are copies of its header.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// bbolt's mark, in the machine's byte order, and where it lies in a header's page.
const MAGIC: u32 = 0xed0c_daed;
const MAGIC_OFFSET: u64 = 16;
/// The first page, and the second for each page size that Linux has.
const HEADER_OFFSETS: [u64; 4] = [0, 4 << 10, 16 << 10, 64 << 10];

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
