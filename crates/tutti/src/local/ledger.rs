//! A local cluster's ledger, before its coordinators start.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use tutti_files::exists;
use tutti_ledger::admin;

use super::launch::Launch;
use crate::ledger::{Founded, Site, Wishes, is_old};

/// The folder in a cluster's that is its archive, unless members are.
pub const ARCHIVE: &str = "archive";

/// Makes or imports the ledger if the cluster has never had one, and gives it a mirror for each coordinator.
/// `site` names the archive.
pub async fn prepare(dir: &Path, site: &Site, launch: &mut Launch) -> Result<()> {
    site.await_members().await?;
    let mirrors = launch.ports.len() as u8;
    let with = |data_dir| Site { data_dir, ..site.clone() };
    // A ledger that cannot be read is left to its coordinators, which mend it or say why they cannot.
    if !site.has_ledger().await.or_else(|error| if launch.has_log { Ok(true) } else { Err(error) })? {
        let site = with([folders(dir, "coordinator", 5), folders(dir, "ledger", 5)].concat());
        if launch.has_log || site.labelled_data_dir().await?.is_some() {
            return lost_archive(dir, &site, mirrors).await;
        }
        import_or_begin(dir, &site, launch).await?;
    }
    launch.has_log = true;
    launch.save(dir)?;

    let status = admin::status(&site.copies().await?).await.ok();
    let before = status.and_then(|status| status.view).map_or(mirrors, |view| view.state().mirrors());
    if before != mirrors {
        let site = with(folders(dir, "coordinator", before.max(mirrors)));
        let _locks = site.lock()?;
        admin::set_mirrors(&site.copies().await?, mirrors).await?;
    }
    Ok(())
}

async fn import_or_begin(dir: &Path, site: &Site, launch: &Launch) -> Result<()> {
    let own = dir.join(ARCHIVE).display().to_string();
    let is_elsewhere = site.archive.as_ref() != Some(&own) && exists(dir.join(ARCHIVE))?;
    let from = Vec::from_iter((is_elsewhere && is_old(&own).await?).then_some(own));
    // Some earlier versions did not note that they had made a ledger.
    if launch.ledger_made || exists(dir.join("logs/coordinator-0.log"))? {
        site.make_archive()?;
        ensure!(site.old_ledger(from.clone()).await?.is_some(), all_is_lost(dir, site, launch.ports.len() as u8));
    }
    if let Founded::Imported(summary) =
        site.found(launch.ports.len() as u8, Wishes { from, ..Wishes::default() }).await?
    {
        eprintln!("{summary}");
    }
    Ok(())
}

/// An empty archive may be a loss, and ids must not start again.
async fn lost_archive(dir: &Path, site: &Site, mirrors: u8) -> Result<()> {
    let advice = match site.labelled_data_dir().await? {
        None => all_is_lost(dir, site, mirrors),
        Some(_) => format!(
            "the archive is empty or missing. If it is lost for good, run `tutti ledger init --new-archive {}`",
            flags(dir, site, mirrors)
        ),
    };
    if site.members.is_empty() {
        bail!(advice);
    }
    // The command needs the members, which run only as long as the launcher does.
    eprintln!("Waiting, since {advice}");
    while !site.has_ledger().await.unwrap_or_default() {
        tokio::time::sleep(super::READY_POLL_PERIOD).await;
    }
    // A restore writes the label first, and keeps the coordinators' folders locked until it has ended.
    let own = Site { data_dir: folders(dir, "coordinator", mirrors), ..site.clone() };
    if let Err(error) = own.lock() {
        eprintln!("Waiting for the command to end: {error:#}");
    }
    while own.lock().is_err() {
        tokio::time::sleep(super::READY_POLL_PERIOD).await;
    }
    Ok(())
}

fn all_is_lost(dir: &Path, site: &Site, mirrors: u8) -> String {
    let flags = flags(dir, site, mirrors);
    format!(
        "every copy of this cluster's ledger is lost. With a backup, run `tutti ledger restore --from BACKUP --last-id ID \
         {flags}`. With none, run `tutti ledger init --last-id ID {flags}`. Or use a new --dir"
    )
}

/// The flags by which a command reaches this cluster's copies, while its coordinators are stopped.
fn flags(dir: &Path, site: &Site, mirrors: u8) -> String {
    let archive = match (&site.archive, &site.credentials) {
        (None, Some(credentials)) => {
            format!("--members {} --credentials {}", site.members.join(","), credentials.display())
        }
        (archive, _) => format!("--archive {}", archive.as_deref().unwrap_or_default()),
    };
    folders(dir, "coordinator", mirrors)
        .iter()
        .fold(archive, |flags, it| format!("{flags} --data-dir {}", it.display()))
}

fn folders(dir: &Path, role: &str, count: u8) -> Vec<PathBuf> {
    (0..count).map(|k| dir.join(format!("data/{role}-{k}"))).collect()
}
