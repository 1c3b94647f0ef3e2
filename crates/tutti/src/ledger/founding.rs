//! A ledger's beginning: an empty one, or an earlier version's.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tutti_import::{Places, Restoring, Source, Summary};
use tutti_ledger::admin::{self, Waiting};
use tutti_records::LastIds;
use tutti_store::{Folder, Memory};

use super::{Site, new_id, now_ms};

/// What a new ledger begins with.
#[derive(Default)]
pub struct Wishes {
    /// More places that hold an earlier version's ledger.
    pub from: Vec<String>,
    /// Ids that are never given out.
    pub last_ids: Option<LastIds>,
    pub waiting: Option<Waiting>,
}

/// What [`Site::found`] did.
pub enum Founded {
    /// The archive has a ledger already.
    Nothing,
    Empty,
    Imported(Summary),
}

impl Site {
    /// Makes a ledger in the archive, unless that has one.
    pub async fn found(&self, mirrors: u8, wishes: Wishes) -> Result<Founded> {
        if self.has_ledger().await? {
            self.check_is_imported(wishes.from).await?;
            return Ok(Founded::Nothing);
        }
        if let Some(dir) = self.labelled_data_dir().await? {
            bail!(
                "the archive is empty or missing, but {} has a ledger, so nothing was changed. If the archive's disk is \
                 not mounted, mount it. Only if the archive is lost for good, run `tutti ledger init --new-archive`",
                dir.display()
            );
        }
        self.make_archive()?;
        let source = self.old_ledger(wishes.from).await?;
        self.race().await?;
        let copies = self.running_copies()?;
        let Some(source) = source else {
            let is_new = admin::init(&copies, new_id(), mirrors, wishes.last_ids).await?;
            return Ok(if is_new { Founded::Empty } else { Founded::Nothing });
        };
        eprintln!("Importing {source}.");
        let restoring =
            wishes.last_ids.map(|last_ids| Restoring { last_ids, waiting: wishes.waiting, now_ms: now_ms() });
        Ok(Founded::Imported(source.import(&copies, mirrors, restoring).await?))
    }

    /// Fails if the earlier program has gone on since the import, by the old data that is still there.
    async fn check_is_imported(&self, named: Vec<String>) -> Result<()> {
        let mut from = Vec::new();
        for place in named {
            from.extend((place.contains("://") || tutti_files::exists(&place)?).then_some(place));
        }
        // The coordinators themselves watch an old archive that lies beside the new one.
        let (archive, data_dirs) = (Arc::new(Memory::default()), self.data_dir.clone());
        match tutti_import::find(Places { archive, data_dirs, from, open: super::store_at }).await {
            Ok(Some(source)) => Ok(source.check_is_imported(self.archive()?).await?),
            Ok(None) | Err(tutti_import::Error::OnlyTraces(_) | tutti_import::Error::NothingOld(_)) => Ok(()),
            // The earlier program halts at a fenced mark, and then changes nothing.
            Err(tutti_import::Error::Place { flaw: tutti_import::Flaw::Halted(_), .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether the archive has a label. A folder that is missing has none.
    pub async fn has_ledger(&self) -> Result<bool> {
        let archive = self.archive()?;
        let folder = self.archive.as_ref().filter(|place| !place.contains("://"));
        if folder.is_some_and(|folder| std::fs::exists(folder).is_ok_and(|exists| !exists)) {
            return Ok(false);
        }
        Ok(admin::label(&*archive).await.context("cannot read the archive")?.is_some())
    }

    /// The first --data-dir that has a ledger.
    pub async fn labelled_data_dir(&self) -> Result<Option<&PathBuf>> {
        for dir in &self.data_dir {
            if !tutti_files::exists(dir)? {
                continue;
            }
            let label = admin::label(&Folder::new(dir)).await;
            if label.with_context(|| format!("cannot read {}", dir.display()))?.is_some() {
                return Ok(Some(dir));
            }
        }
        Ok(None)
    }

    /// The latest ledger of an earlier version in the archive, the data folders or `from`.
    pub async fn old_ledger(&self, from: Vec<String>) -> Result<Option<Source>> {
        Ok(tutti_import::find(Places {
            archive: self.archive()?,
            data_dirs: self.data_dir.clone(),
            from,
            open: super::store_at,
        })
        .await?)
    }

    /// Fails unless the archive can order a log.
    pub async fn race(&self) -> Result<()> {
        tutti_store::race(&*self.archive()?).await.context("the archive cannot be used")
    }
}
