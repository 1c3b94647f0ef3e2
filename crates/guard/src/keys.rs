//! Which entries a running member has. One that is missing fails no checksum, and one too many can make up the count.

use std::time::Duration;

use tutti_ledger::Ledger;
use tutti_ledger::etcd::messages::{Range, RangeAnswer};
use tutti_ledger::etcd::{CallError, Client, barrier};
use tutti_ledger::store::Key;

use crate::Error;
use crate::scrub::Cursor;
use crate::upkeep::is_compacted;

const CALL_TIME_MAX: Duration = Duration::from_secs(10);
const PAGE_KEYS_MAX: i64 = 1024;
/// How often a compaction may come between two members' readings of one page.
const REREADS_MAX: usize = 20;

/// Whether two members have the same keys. Each page is read from both at one revision.
pub async fn are_same(ours: &Client, theirs: &Client) -> Result<bool, CallError> {
    let mut cursor = Some(Cursor::first());
    while let Some(at) = cursor {
        let [page, other] = list_on_both(ours, theirs, &at).await?;
        if page.kvs.iter().map(|entry| &entry.key).ne(other.kvs.iter().map(|entry| &entry.key)) {
            return Ok(false);
        }
        cursor = at.after(&page);
    }
    Ok(true)
}

async fn list_on_both(ours: &Client, theirs: &Client, at: &Cursor) -> Result<[RangeAnswer; 2], CallError> {
    let mut rereads = 0;
    loop {
        let page = ours.call(listing(at), CALL_TIME_MAX).await?;
        // A read that is not serializable waits until the member has caught up.
        let same = Range { revision: page.header.revision, serializable: false, ..listing(at) };
        match theirs.call(same, CALL_TIME_MAX).await {
            Err(error) if is_compacted(&error) && rereads < REREADS_MAX => rereads += 1,
            other => return Ok([page, other?]),
        }
    }
}

/// The records that a member lacks, though the ledger's ids call for them.
pub async fn missing(etcd: &Client, ledger: &Ledger) -> Result<Vec<Key>, Error> {
    let mut count = ledger.begin_count().await.map_err(Error::Ledger)?;
    etcd.call(barrier(), CALL_TIME_MAX).await?;
    let mut cursor = Some(Cursor::first());
    while let Some(at) = cursor {
        let page = etcd.call(listing(&at), CALL_TIME_MAX).await?;
        page.kvs.iter().for_each(|entry| count.note(&String::from_utf8_lossy(&entry.key).into()));
        cursor = at.after(&page);
    }
    count.missing(ledger).await.map_err(Error::Ledger)
}

fn listing(at: &Cursor) -> Range {
    Range { keys_only: true, limit: PAGE_KEYS_MAX, ..at.range() }
}
