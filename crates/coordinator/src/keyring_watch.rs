//! Keeping the keyring in step with the sets of keys that the ledger has in service.

use std::sync::Arc;
use std::time::Duration;

use tracing::error;

use crate::node::Node;

const POLL_PERIOD: Duration = Duration::from_secs(1);

/// Opens the sets that are in service, before the coordinator serves. It is an error if the current one cannot be
/// opened, as when this program builds another circuit.
pub(crate) async fn open_at_start(node: &Node) -> anyhow::Result<()> {
    let Ok(recorded) = node.ledger.key_sets().await else { return Ok(()) };
    let sets = node.keyring.or_first(recorded).await?;
    node.uploads.allow_for(&sets);
    node.metrics.set_keys(&sets, 0);
    let current = &sets[sets.current];
    node.keyring.open(&current.name, current.manifest).await.map(drop)
}

/// Keeps just the sets that are in service open, for ever.
pub(crate) async fn keep(node: Arc<Node>) {
    let keyring = &node.keyring;
    let mut known = None;
    let mut last_trouble = None;
    loop {
        if let Ok(sets) = node.key_sets().await {
            let in_service = Vec::from_iter(sets.in_service().map(|id| sets[id].clone()));
            // Only after a change, so that a set which is being opened to be added is left alone.
            if known.replace(sets.clone()).is_some_and(|known| known != sets) {
                keyring.close_all_but(&in_service);
            }
            let mut trouble = None;
            for set in &in_service {
                trouble =
                    keyring.open(&set.name, set.manifest).await.err().map(|error| format!("{error:#}")).or(trouble);
            }
            if let Some(trouble) = trouble.as_ref().filter(|_| trouble != last_trouble) {
                error!("{trouble}");
            }
            last_trouble = trouble;
            node.metrics.set_keys(&sets, in_service.iter().filter(|set| keyring.get(set).is_none()).count());
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
