//! From `--archive` to the ledger's archive, and when a coordinator may do without one.

use std::path::Path;
use std::sync::Arc;

use anyhow::ensure;
use tutti_ledger::Archive;
use tutti_ledger::objects::{Bucket, Folder, Objects};

use crate::options::Options;
use crate::outcome::{is_proof, lost_in_restore};

/// The archive in a folder, or under an `s3://` URL. Nothing is read or made yet.
pub fn open_archive(location: &str) -> anyhow::Result<Archive> {
    ensure!(!location.is_empty(), "--archive is empty; give a folder, or s3://BUCKET/PREFIX");
    let is_mistyped = location.starts_with('~') || (location.starts_with("s3:") && !location.starts_with("s3://"));
    ensure!(
        !is_mistyped && location != "s3://",
        "`{location}` is neither a folder's whole path nor s3://BUCKET/PREFIX"
    );
    let objects: Arc<dyn Objects> = match location.split_once("://") {
        None => Arc::new(Folder::new(location.into())),
        Some((scheme, _)) => {
            ensure!(
                scheme == "s3",
                "an archive is a folder or s3://BUCKET/PREFIX; give a server's address as AWS_ENDPOINT"
            );
            let (store, prefix) = tutti_keys::open_object_store(location)?;
            Arc::new(Bucket::new(store, prefix))
        }
    };
    Ok(Archive::new(objects, location, lost_in_restore, is_proof))
}

/// Fails unless the operator has named an archive, or has declined one. `why` says what needs one.
pub(crate) fn require_choice(options: &Options, why: &str) -> anyhow::Result<()> {
    ensure!(
        options.archive.is_some() || options.no_archive,
        "{why}, so give every coordinator --archive FOLDER or --archive s3://BUCKET/PREFIX, outside this cluster's machines. \
         With --no-archive instead, a lost or old disk can lose saved batches and give their ids out again (see docs/archive.md)"
    );
    Ok(())
}

/// Fails if the archive would be lost together with the ledger's own folder.
pub fn check_archive_apart(archive: &str, data_dir: &Path) -> anyhow::Result<()> {
    ensure!(
        archive.contains("://") || !std::path::absolute(archive)?.starts_with(std::path::absolute(data_dir)?),
        "the --archive is inside the --data-dir, and would be lost with it; give a folder on another machine"
    );
    Ok(())
}
