//! The tasks by which a coordinator keeps what would show a loss: its `--mark-file`, and the evidence in the copies.

use std::collections::BTreeSet;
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
use crate::layout::{HAS_MARK, Position, SET_ASIDE, STRANGE_EVIDENCE};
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
    let found = Vec::from_iter(node.log.open_evidence().iter().map(Evidence::name));
    let spread = async {
        let mut is_listed = false;
        loop {
            node.log.has_lacked.until(|&has| has).await;
            node.log.has_lacked.set(false);
            let all = node.log.open_evidence();
            is_listed = is_listed || within(MARK_PATIENCE, list_strange(node, &all)).await == Ok(true);
            evidence::spread(&node.copies, &all).await;
            sleep(node.options.periods.heartbeat).await;
        }
    };
    let take_back = async {
        while !within(3 * PATIENCE, take_back_strange(node, &found)).await.is_ok_and(|is_done| is_done) {
            sleep(node.options.periods.probe).await;
        }
    };
    futures::join!(spread, take_back);
}

async fn listed_strange(node: &Node) -> Result<BTreeSet<String>> {
    let listed = object::get(&*node.disk, STRANGE_EVIDENCE).await?.readable();
    Ok(listed.and_then(|it| decode(&it.payload)).unwrap_or_default())
}

/// Lists the strange evidence that only the operator can make this coordinator lose, and says whether there was any.
async fn list_strange(node: &Node, all: &[Evidence]) -> Result<bool> {
    let (ledger, has_flag) = (node.copies.ledger()?, node.options.mark.is_some());
    // An earlier version's --mark-file may go unnoticed with its mount.
    let strange = all.iter().filter(|it| it.ledger != ledger && !(has_flag && it.is_of_earlier_version()));
    let mut names = BTreeSet::from_iter(strange.map(Evidence::name));
    if names.is_empty() {
        return Ok(false);
    }
    if has_flag {
        node.disk.create(HAS_MARK, object::wrap(&[])).await?;
    }
    names.extend(listed_strange(node).await?);
    node.disk.put(STRANGE_EVIDENCE, object::wrap(&encode(&names))).await?;
    Ok(true)
}

/// Takes back what an earlier start has listed, and this one has not `found` again. True once no copy has that. The list stays,
/// since an old disk may bring the evidence back.
async fn take_back_strange(node: &Node, found: &[String]) -> Result<bool> {
    let gone = Vec::from_iter(listed_strange(node).await?.into_iter().filter(|name| !found.contains(name)));
    Ok(gone.is_empty() || evidence::take_back(&node.copies, &gone).await)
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
    let (all, strange): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.ledger == chain.label().ledger);
    node.log.note(all.clone());
    if !node.log.open_evidence().is_empty() || strange.iter().any(|it| it.is_kept_by(&chain) == Some(false)) {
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
