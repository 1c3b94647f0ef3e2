//! Notices a ledger member that is down. Nothing else would, since the ledger works until the next one goes.

use std::sync::Arc;
use std::time::Duration;

use crate::node::Node;

const PERIOD: Duration = Duration::from_secs(2);

/// Keeps the node's view of the ledger's members fresh, for the status, the errors and the metrics.
pub(crate) async fn watch(node: Arc<Node>, ledger: tutti_guard::Cluster) {
    let _ = tutti_guard::watch(&ledger, PERIOD, |members| {
        node.metrics.ledger_members_down.set(members.iter().filter(|member| !member.works).count() as i64);
        node.ledger_members.send_replace(members);
    })
    .await;
}
