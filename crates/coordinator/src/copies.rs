//! From a coordinator's flags to the ledger's copies: the archive, its own mirror, and the other coordinators' mirrors.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::sync::watch;
use tutti_ledger::{Ledger, View};
use tutti_records::LastIds;
use tutti_store::remote::{Remote, Tls};
use tutti_store::{Endpoint, Folder, Store};

use crate::options::Options;
use crate::partials::Partials;

/// A process that was killed a moment ago may still hold the lock.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(5);

/// Makes the `--data-dir`, and keeps other coordinators and the ledger's commands out of it until the file is dropped.
pub(crate) async fn lock_data_dir(data_dir: &Path) -> anyhow::Result<File> {
    let shown = data_dir.display();
    let opened =
        Folder::make(data_dir).and_then(|_| File::options().create(true).append(true).open(data_dir.join("lock")));
    let (file, began) = (opened.with_context(|| format!("cannot write to the --data-dir {shown}"))?, Instant::now());
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) => ensure!(
                began.elapsed() < LOCK_WAIT_MAX,
                "another coordinator, or a `tutti ledger` command, is using {shown}; give each coordinator its own --data-dir"
            ),
            Err(TryLockError::Error(error)) => return Err(error).with_context(|| format!("cannot lock {shown}")),
        }
        tokio::time::sleep(LOCK_WAIT_MAX / 100).await;
    }
}

/// Opens the ledger. It waits for no other node.
pub(crate) fn open_ledger(options: &Options, tls: &Tls, partials: Arc<Partials>) -> anyhow::Result<Ledger> {
    let number = options.mirror_number()?;
    let archive: Arc<dyn Store> = match &options.archive {
        Some(place) => {
            check_archive_apart(place, &options.data_dir)?;
            tutti_store::open_to_serve(place, tutti_keys::open_object_store)?
        }
        None => Arc::new(tutti_members::Client::new(options.ledger.clone(), tls.clone())),
    };
    let data_dir = &options.data_dir;
    let remote = |address: &String| Arc::new(Remote::new(address.clone(), tls.clone())) as Arc<dyn Endpoint>;
    let others = (0..).zip(&options.coordinators).filter(|&(other, _)| other != number);
    let others = others.map(|(other, address)| (other, remote(address))).collect();
    let (mark, mark_name) = options.mark_file.as_deref().map(open_mark).transpose()?.unzip();
    let earlier_ids = tutti_import::marked_ids(data_dir, options.mark_file.as_deref())
        .context("cannot read an earlier version's mark; if its ledger has been imported, delete that file")?;
    let options = tutti_ledger::Options {
        earlier_ids: earlier_ids.clone(),
        number,
        name: options.name(),
        address: options.advertised(),
        cache: Some(data_dir.join("cache.redb")),
        mark,
        mark_name: mark_name.unwrap_or_default(),
        is_receipt_sound: Arc::new(crate::outcome::is_receipt_sound),
        ..Default::default()
    };
    let disk = tutti_ledger::watch_chunks(Arc::new(Folder::of_mirror(data_dir)), move |chunk| partials.add(chunk));
    let ledger = Ledger::open(archive, disk, others, options);
    tokio::spawn(fence_earlier_mark(ledger.confirmed(), earlier_ids, data_dir.clone()));
    Ok(ledger)
}

/// Keeps an earlier version from starting on this folder, once the ledger has given out an id that it would give out again.
async fn fence_earlier_mark(mut views: watch::Receiver<Option<View>>, marked: LastIds, data_dir: PathBuf) {
    let has_grown = |view: &Option<View>| view.as_ref().is_some_and(|view| !marked.covers(&view.state().last_ids()));
    if views.wait_for(has_grown).await.is_ok()
        && let Ok(Err(error)) = tokio::task::spawn_blocking(move || tutti_import::fence_mark(&data_dir)).await
    {
        tracing::warn!(%error, "an earlier version could still start on this --data-dir; delete its data");
    }
}

/// How to import the earlier version's ledger of which this coordinator's folder shows a trace, if it does.
pub(crate) fn import_advice(options: &Options) -> Option<String> {
    let archive = options.archive.as_ref().map(|place| format!("--archive {place}"));
    let mut flags = vec![archive.unwrap_or_else(|| format!("--members {}", options.ledger.join(",")))];
    flags.extend(
        (!options.coordinators.is_empty()).then(|| format!("--coordinators {}", options.coordinators.join(","))),
    );
    flags.push(format!("--credentials {} --data-dir {}", options.credentials.display(), options.data_dir.display()));
    tutti_import::has_old_data(&options.data_dir).then(|| {
        format!(
            "this --data-dir is an earlier version's. If its ledger has not been imported yet, run `tutti ledger init {}`, \
             with each other copy of that ledger as --from",
            flags.join(" ")
        )
    })
}

/// Fails if the archive would be lost together with a mirror.
pub fn check_archive_apart(archive: &str, data_dir: &Path) -> anyhow::Result<()> {
    ensure!(
        archive.is_empty()
            || archive.contains("://")
            || !std::path::absolute(archive)?.starts_with(std::path::absolute(data_dir)?),
        "the --archive is inside the --data-dir, and would be lost with it; give a folder on another machine"
    );
    Ok(())
}

/// The mark's folder, and its name there. It fails if no mark could ever be saved in `path`, since the operator counts on
/// the mark. A full disk may get room again.
fn open_mark(path: &Path) -> anyhow::Result<(Arc<dyn Store>, String)> {
    let (shown, path) = (path.display(), std::path::absolute(path)?);
    // Each mark is renamed into place, so it would replace a link, on the link's own disk.
    let is_plain = path.symlink_metadata().ok().is_none_or(|found| found.is_file());
    let (Some(folder), Some(name), true) = (path.parent(), path.file_name().and_then(|it| it.to_str()), is_plain)
    else {
        anyhow::bail!("--mark-file must name the file itself, and {shown} is a link, a folder or a device");
    };
    let probe = path.with_added_extension("probe");
    let written = fs::create_dir_all(folder).and_then(|()| fs::write(&probe, ""));
    let _ = fs::remove_file(probe);
    match written {
        Err(error) if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => anyhow::bail!(
            "cannot write the --mark-file {shown}: {error}. Let this user write to its folder. Under systemd, name that \
             folder in the unit's ReadWritePaths= too"
        ),
        _ => Ok((Arc::new(Folder::new(folder)), name.into())),
    }
}
