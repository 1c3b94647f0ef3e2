//! A cluster's credentials: the nodes', the API's and the ledger's.

use std::path::Path;

use anyhow::{Result, ensure};
use tutti_net::credentials::{Authority, Created, JoinTokens, Tokens, admin_token, create};

use crate::files;

/// The credentials, inside a cluster's folder.
pub const CREDENTIALS: &str = "credentials";

/// The token of a local cluster's spot workers, inside its credentials.
pub const JOIN_TOKEN: &str = "join-token";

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

/// Makes a join token for a local cluster's workers, unless an earlier launch has.
pub fn ensure_join_token(dir: &Path) -> Result<()> {
    if tutti_files::exists(dir.join(JOIN_TOKEN))? {
        return Ok(());
    }
    let mut list = JoinTokens::load(dir)?;
    let token = list.add("tutti up")?;
    list.save(dir)?;
    files::replace_private(&dir.join(JOIN_TOKEN), token.reveal().as_bytes())
}

/// The operator's own token, if coordinators with these credentials accept it.
pub fn listed_token(dir: &Path) -> Result<String> {
    let token = admin_token(dir)?;
    ensure!(
        Tokens::load(dir)?.find(&token).is_some(),
        "the token in {} is no longer listed; write an admin's token there, such as one that `tutti credentials \
         add-token NAME --role admin` prints",
        dir.join("token").display()
    );
    Ok(token)
}
