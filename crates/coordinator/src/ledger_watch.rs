//! Notices a ledger member that is down. Nothing else would, since the ledger works until the next one goes.

use std::sync::Arc;
use std::time::Duration;

use crate::node::Node;

const PERIOD: Duration = Duration::from_secs(3);

/// Keeps the node's list of the ledger's problems fresh, for the status and the metrics.
pub(crate) async fn watch(node: Arc<Node>, ledger: tutti_guard::Cluster) {
    let _ = tutti_guard::watch(&ledger, PERIOD, |members| {
        let down = members.iter().filter(|member| !member.works);
        let problems: Vec<_> = down.map(|member| format!("stop no other ledger member: {member}")).collect();
        node.metrics.ledger_members_down.set(problems.len() as i64);
        node.ledger_problems.send_replace(problems);
    })
    .await;
}
