//! Watching the ledger's progress, and its members.
//!
//! Every coordinator reads the ledger's progress a few times a second, whether or not a client asks. So a standby's
//! high-water mark is as fresh as the leader's, and a ledger that has gone back is halted as soon as it answers.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tracing::{error, info, warn};
use tutti_ledger::{Digest, Error};

use crate::ledger_contact::RETRY_PAUSE;
use crate::node::Node;

const POLL_PERIOD: Duration = Duration::from_millis(250);
/// How often a standby looks for new outcomes while a client waits for one.
const OUTCOME_POLL_PERIOD: Duration = Duration::from_millis(50);
const MEMBERS_POLL_PERIOD: Duration = Duration::from_secs(2);

/// Waits until the ledger answers, and checks that it belongs to the verifying key with this digest.
///
/// A replicated ledger that has gone back is no error here: the coordinator runs, to tell its clients what is wrong.
/// An embedded one is, since its file must be free for the restore.
pub(crate) async fn establish_contact(node: &Node, key: Digest, is_embedded: bool) -> Result<(), Error> {
    loop {
        match node.ledger.bind(key).await {
            Ok(()) => break,
            Err(Error::WentBack(_)) if !is_embedded => return Ok(()),
            Err(error @ (Error::Unavailable(_) | Error::Full)) => warn!("{}", explain(node, &error)),
            Err(error) => return Err(error),
        }
        sleep(RETRY_PAUSE).await;
    }
    node.contact.note_answer();
    Ok(())
}

/// Reads the ledger's progress for ever.
pub(crate) async fn watch_progress(node: Arc<Node>, key: Digest) {
    let mut trouble = None;
    loop {
        let is_awaited = node.published.receiver_count() > 0 && node.leader().is_none();
        sleep(if is_awaited { OUTCOME_POLL_PERIOD } else { POLL_PERIOD }).await;
        let error = poll(&node, key, trouble.is_some()).await.err();
        if matches!(error, Some(Error::WentBack(_))) {
            node.published.send_replace(0); // The restore may take outcomes back.
        }
        let explanation = error.map(|error| explain(&node, &error));
        match &explanation {
            _ if explanation == trouble => {}
            Some(explanation) => error!("{explanation}"),
            None => info!("the ledger works again"),
        }
        trouble = explanation;
    }
}

fn explain(node: &Node, error: &Error) -> String {
    node.ledger_outage().filter(|_| matches!(error, Error::Unavailable(_))).unwrap_or_else(|| error.to_string())
}

async fn poll(node: &Node, key: Digest, had_trouble: bool) -> Result<(), Error> {
    if had_trouble || !node.contact.is_working() {
        node.ledger.bind(key).await?; // Another ledger may have taken its place meanwhile.
    }
    node.note_published(node.ledger.progress().await?.last_published);
    node.contact.note_answer();
    Ok(())
}

/// Keeps the node's view of the ledger's members fresh, for the status, the errors and the metrics.
/// Nothing else would notice a member that is down, since the ledger works until too many are.
pub(crate) async fn watch_members(node: Arc<Node>, ledger: tutti_guard::Cluster) {
    let _ = tutti_guard::watch(&ledger, MEMBERS_POLL_PERIOD, |members| {
        node.metrics.ledger_members_down.set(members.iter().filter(|member| !member.works).count() as i64);
        node.ledger_members.send_replace(members);
    })
    .await;
}
