//! Whether this coordinator's ledger may be a stray one, as after a second `init`.
//!
//! Such a ledger knows nothing of the cluster's, so only workers can tell. A coordinator whose workers all serve another ledger
//! must not answer for the cluster. Until a worker has served it, nor must a lone one whose ledger is unused: it may be in no
//! worker's list. A lone coordinator's used ledger may have been left behind since. So until a worker serves it again, it
//! shows the batches that it has, and denies no other. No unused ledger denies one either.

use crate::node::Node;

const MAY_BE_STRAY: &str = "no worker has served this coordinator's ledger since it started, so that may not be the cluster's; \
                            start the workers, or give this coordinator the cluster's --archive or --ledger";
pub(crate) const SERVE_ANOTHER: &str = "this coordinator's workers serve another ledger, which most of their --coordinators keep; give \
                             every coordinator the same --archive or --ledger";

/// Why this coordinator must neither give out ids nor say what became of one.
pub(crate) fn why_unserved(node: &Node) -> Option<&'static str> {
    if node.workers.all_serve_another() {
        return Some(SERVE_ANOTHER);
    }
    (awaits_worker(node) && is_unused(node)).then_some(MAY_BE_STRAY)
}

/// Why a batch that this coordinator's ledger lacks may have been saved all the same.
pub(crate) fn why_in_doubt(node: &Node) -> Option<&'static str> {
    (awaits_worker(node) || is_unused(node)).then_some(MAY_BE_STRAY)
}

/// Why a load balancer should prefer any other coordinator.
pub(crate) fn why_unready(node: &Node) -> Option<&'static str> {
    why_unserved(node).or_else(|| awaits_worker(node).then_some(MAY_BE_STRAY))
}

/// Whether this is a lone coordinator that needs workers, and has had none since this process started.
fn awaits_worker(node: &Node) -> bool {
    node.options.coordinators.len() <= 1 && node.options.workers_needed > 0 && !node.workers.has_any_served()
}

/// Whether the ledger has given out no id, and no worker has ever served it here.
fn is_unused(node: &Node) -> bool {
    let view = node.ledger.confirmed().borrow().clone();
    !node.workers.has_any_ever_served()
        && view.is_none_or(|view| view.state().standings().all(|(_, standing)| standing.progress.last_accepted == 0))
}
