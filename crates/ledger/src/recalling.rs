//! The tasks by which a coordinator keeps what would show a loss: its `--mark-file`, and the evidence in the copies.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tutti_store::Store;

use crate::chain::Chain;
use crate::copying::Bounded;
use crate::error::{Error, Result};
use crate::evidence::{self, Evidence};
use crate::heartbeat::Role;
use crate::label;
use crate::layout::{HAS_MARK, Position, SET_ASIDE};
use crate::node::Node;
use crate::object::{self, Stored, decode, encode};
use crate::quorum::MirrorSet;
use crate::survey::{Shown, Survey};
use crate::waiting::{PATIENCE, within};

/// A write of `--mark-file` that takes longer than this is reported, and no longer waited for.
pub const MARK_PATIENCE: Duration = Duration::from_secs(1);
/// What a leader takes for written while the mark cannot be, so that it does not wait.
const UNMARKED: Position = Position { era: u64::MAX, slot: u64::MAX };

/// Reads `--mark-file`, and learns what the coordinator's own disk attests, which needs no other copy.
pub async fn recall(node: &Node) {
    while let Some(folder) = &node.options.mark {
        let read = within(PATIENCE, read_mark(node, &**folder)).await;
        let fault = read.as_ref().err().map(|why| format!("--mark-file cannot be read: {why}"));
        node.warn("mark", fault.clone());
        node.status.lock().mark_fault = fault;
        if let Ok(mark) = read {
            *node.log.remembered.lock() = mark;
            break;
        }
        sleep(node.options.periods.probe).await;
    }
    let own = node.copies.only(MirrorSet::from_iter([node.options.number]));
    if let Ok(shown) = within(MARK_PATIENCE, Shown::of_mirror(&own.mirrors[0], None)).await {
        // What is missing from this disk shows in the first survey of all copies.
        let _ = Survey::of_one(&own, shown).learn(&node.log, &[]).await;
        node.log.has_lacked.set(false);
    }
}

/// A mark that was written, and is not there now, may be all that shows a loss. So only the operator can give it up.
async fn read_mark(node: &Node, folder: &dyn Store) -> Result<Option<Evidence>> {
    let stored = object::get(folder, &node.options.mark_name).await?;
    if let Stored::Readable(opened) = &stored
        && let Some(mark) = decode(&opened.payload)
    {
        return Ok(Some(mark));
    }
    // An earlier version's mark has another format, and has been read already.
    let is_absent = matches!(stored, Stored::Absent);
    let is_empty =
        async || folder.get(&node.options.mark_name).await.is_ok_and(|it| it.is_some_and(|it| it.is_empty()));
    let may_be_new = is_absent || !node.options.earlier_ids.0.is_empty() || is_empty().await;
    // A coordinator can lead without its own disk, and with a mark that it has never written.
    if may_be_new && !matches!(timeout(MARK_PATIENCE, object::is_taken(&*node.disk, HAS_MARK)).await, Ok(Ok(true))) {
        return Ok(None);
    }
    let state = if is_absent { "missing" } else { "damaged" };
    Err(Error::Unavailable(format!(
        "it is {state}. Mount its disk. If the mark is lost for good, and the ledger has not gone back, delete that file, and \
         `{HAS_MARK}` in the --data-dir"
    )))
}

pub async fn keep_mark(node: &Node) {
    let Some(folder) = &node.options.mark else { return };
    let note_on_disk = async {
        node.marked.until(|marked| marked.is_some_and(|marked| marked != UNMARKED)).await;
        while Bounded(node.disk.clone()).create(HAS_MARK, object::wrap(&[])).await.is_err() {
            sleep(node.options.periods.probe).await;
        }
    };
    futures::join!(write_marks(node, &**folder), note_on_disk);
}

async fn write_marks(node: &Node, folder: &dyn Store) {
    let mut written = None;
    loop {
        let is_due = |chain: &Chain| Some(chain.head()) != written && node.log.remembered.lock().is_none();
        let chain = node.log.until(is_due).await;
        let mut write = folder.put(&node.options.mark_name, object::wrap(&encode(&Evidence::of(&chain))));
        let result = match timeout(MARK_PATIENCE, &mut write).await {
            Ok(result) => result,
            Err(_) => {
                node.warn("mark", Some("--mark-file cannot be written: its disk does not answer".into()));
                node.marked.set(Some(UNMARKED));
                write.await
            }
        };
        node.warn("mark", result.as_ref().err().map(|fault| format!("--mark-file cannot be written: {fault}")));
        node.marked.set(Some(if result.is_ok() { chain.position() } else { UNMARKED }));
        match result {
            Ok(()) => written = Some(chain.head()),
            Err(_) => sleep(node.options.periods.probe).await,
        }
    }
}

/// Writes the evidence to the copies for as long as the log is found to lack some.
pub async fn keep_spreading(node: &Node) {
    loop {
        node.log.has_lacked.until(|&has| has).await;
        node.log.has_lacked.set(false);
        evidence::spread(&node.copies, &node.log.open_evidence()).await;
        sleep(node.options.periods.heartbeat).await;
    }
}

/// Notices what a command or another coordinator has left in this copy, while the coordinator has a role that `looks`.
pub async fn watch(node: &Node, store: Arc<dyn Store>, period: Duration, looks: fn(&Role) -> bool) {
    let (store, mut set_aside) = (Bounded(store), Vec::new());
    loop {
        sleep(period).await;
        node.role.until(looks).await;
        let _tried_again = look(node, &store, &mut set_aside).await;
    }
}

async fn look(node: &Node, store: &dyn Store, set_aside: &mut Vec<String>) -> Result<()> {
    let chain = node.log.until(|_| true).await;
    if chain.label().era > 0 {
        let before = std::mem::replace(set_aside, store.list(SET_ASIDE).await?);
        node.wants_search.change(|wants| *wants |= before != *set_aside);
    }
    let all = evidence::read(store).await?;
    if all.is_empty() {
        return Ok(());
    }
    label::get(store).await?.of(chain.label().ledger)?;
    node.log.note(all.clone());
    if !node.log.open_evidence().is_empty() {
        node.wants_survey.set(true);
    } else if node.leader().0.is_some() && node.halt().is_none() {
        // Each start would walk the packs down to such an entry, to learn what the packs show anyway.
        let is_in_packs = |it: &&Evidence| it.is_kept_by(&chain).is_none();
        for evidence in all.iter().filter(is_in_packs) {
            store.delete(&evidence.name()).await?;
        }
    }
    Ok(())
}
