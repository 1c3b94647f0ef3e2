//! A cluster's credentials: the nodes', the API's and the ledger's.

use std::path::Path;

use anyhow::Result;

/// The credentials, inside a cluster's folder.
pub const CREDENTIALS: &str = "credentials";

/// Makes a cluster's credentials in `dir`, unless they are there.
pub fn ensure(dir: &Path) -> Result<()> {
    if !dir.join("token").exists() {
        // The token comes last, so it stands for all the rest.
        tutti_net::credentials::create(dir)?;
    }
    Ok(())
}
