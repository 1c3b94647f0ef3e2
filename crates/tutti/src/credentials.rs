//! A cluster's credentials: the nodes', the API's and the ledger's.

use std::path::Path;

use anyhow::Result;
use tutti_net::credentials::{Authority, Created, create};

/// The credentials, inside a cluster's folder.
pub const CREDENTIALS: &str = "credentials";

/// Makes a cluster's credentials in `dir`, unless any are there.
pub fn ensure(dir: &Path) -> Result<()> {
    if create(dir)? == Created::Kept && Authority::ALL.iter().any(|authority| authority.signer(dir).is_err()) {
        eprintln!(
            "warning: {} holds only a part of a cluster's credentials, which is kept as it is. For new ones, use an \
             empty folder.",
            dir.display()
        );
    }
    Ok(())
}
