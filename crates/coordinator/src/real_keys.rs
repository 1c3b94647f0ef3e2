//! The risks that a default may take only with test keys.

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
