//! The risks that a default may take only with test keys.

use tutti_records::QueueRecord;

use crate::options::Options;
use crate::roster::CoordinatorRecord;

/// Fails if the options leave such a risk to a default. `why` says which keys are real.
pub(crate) fn check(options: &Options, why: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        !options.exposes_plain_http() || options.api_plain_http,
        "{why}, and the network could read their tokens and batches at {}. Give every coordinator --api-tls, or an \
         --api on 127.0.0.1. Behind a proxy that adds TLS, give --api-plain-http",
        options.api
    );
    Ok(())
}

/// Fails unless the other running coordinators could start with real keys too.
pub(crate) fn check_may_add(
    options: &Options,
    mut others: impl Iterator<Item = CoordinatorRecord>,
) -> anyhow::Result<()> {
    check(options, "these keys are real")?;
    match others.find(|other| other.refuses_real_keys) {
        Some(other) => anyhow::bail!(
            "these keys are real, and the coordinator {} serves plain HTTP to the network. Restart it with the \
             leader's choice of --api-tls or --api-plain-http",
            other.name
        ),
        None => Ok(()),
    }
}

/// Why this coordinator serves no batches, if real keys were added while the leader could not hear of its flags.
pub(crate) fn why_unfit(options: &Options, has_real_keys: bool) -> Option<String> {
    has_real_keys.then(|| check(options, "a queue has real keys"))?.err().map(|why| why.to_string())
}

pub(crate) fn are_in_service(queues: &[QueueRecord]) -> bool {
    queues.iter().any(|queue| queue.sets.in_service().any(|set| !queue.sets[set].is_insecure))
}
