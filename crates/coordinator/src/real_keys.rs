//! The risks that a default may take only with test keys.

use crate::node::Node;
use crate::options::Options;

/// Fails if the options leave such a risk to a default. `why` says which keys are real.
pub(crate) fn check(options: &Options, why: &str) -> anyhow::Result<()> {
    crate::archive::require_choice(options, why)?;
    anyhow::ensure!(
        !options.exposes_plain_http() || options.api_plain_http,
        "{why}, and the network could read their tokens and batches at {}. Give every coordinator --api-tls, or an \
         --api on 127.0.0.1. Behind a proxy that adds TLS, give --api-plain-http",
        options.api
    );
    Ok(())
}

/// Fails unless every running coordinator could start with real keys.
pub(crate) fn check_may_add(node: &Node) -> anyhow::Result<()> {
    check(&node.options, "these keys are real")?;
    match node.other_coordinators.lock().iter().find(|other| other.is_running() && other.record.refuses_real_keys) {
        Some(other) => anyhow::bail!(
            "these keys are real, and the coordinator {} serves plain HTTP to the network, or has no --archive. Restart \
             it with the leader's choices of both",
            other.record.name
        ),
        None => Ok(()),
    }
}

/// Why this coordinator serves no batches, if real keys were added while the leader could not hear of its flags.
pub(crate) fn why_unfit(node: &Node) -> Option<String> {
    let has_real_keys =
        node.queues.borrow().iter().any(|queue| queue.sets.in_service().any(|set| !queue.sets[set].is_insecure));
    has_real_keys.then(|| check(&node.options, "a queue has real keys"))?.err().map(|why| why.to_string())
}
