//! Looking through files, folders and buckets for old data. Each kind is told by its contents.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tutti_files::is_dir;
use tutti_records::{Digest, LastIds};
use tutti_store::{Folder, PlaceError, Store};

use crate::archive::{self, Shelf};
use crate::backup::Items;
use crate::error::{At, Error, Flaw, Result};
use crate::old::Old;
use crate::schema::{Mark, decode, encode};
use crate::{backup, bbolt, before_queues, embedded, etcd};

const EMBEDDED_FILE: &str = "ledger.redb";
const MARK_FILE: &str = "high-water-mark";
const SECOND_COPIES: &str = "pruned-outcomes";
/// A mark has an id for each of up to 200 queues, twice.
const MARK_BYTES_MAX: u64 = 64 << 10;

/// Opens a bucket by its URL.
pub type Open = fn(&str) -> Result<Arc<dyn Store>, PlaceError>;

/// Where old data may be.
pub struct Places {
    /// The new ledger's archive. An old archive may lie in it.
    pub archive: Arc<dyn Store>,
    /// The folders of coordinators and members. One that is absent, or has no old data, is passed over.
    pub data_dirs: Vec<PathBuf>,
    /// More of those, or old archives, backups, `ledger.redb` files, etcd's `db` files and high-water marks.
    pub from: Vec<String>,
    /// For the URLs in `from`.
    pub open: Open,
}

/// All the old data in some places.
#[derive(Default)]
pub struct Findings {
    pub copies: Vec<Old>,
    pub shelves: Vec<Shelf>,
    pub marks: Vec<(String, Mark)>,
    /// The entry that the earlier program would write next to the new ledger's archive.
    pub old_slot: Option<String>,
    /// The files that have been read, so that no mark counts twice.
    seen: BTreeSet<PathBuf>,
}

enum Find {
    Backup(PathBuf),
    Embedded(PathBuf),
    Member(PathBuf),
    Mark(PathBuf),
    Shelves(Vec<Shelf>),
}

/// Whether this file, folder or bucket holds data of an earlier program, and no new ledger.
pub async fn is_old(place: &str, open: Open) -> Result<bool> {
    let is_store = place.contains("://") || is_dir(place).map_err(io::Error::from).at(place)?;
    if is_store && tutti_ledger::admin::label(&*store_at(place, open)?).await?.is_some() {
        return Ok(false);
    }
    Ok(!look(place, open).await?.is_empty())
}

impl Findings {
    pub async fn gather(places: Places) -> Result<Self> {
        let shelves = Shelf::all_in("the archive", places.archive).await.at("the archive")?;
        let mut findings = Self { old_slot: shelves.iter().find_map(Shelf::next_slot), ..Self::default() };
        let mut finds = vec![Find::Shelves(shelves)];
        for folder in places.data_dirs {
            let name = folder.display().to_string();
            if folder.try_exists().at(&name)? {
                finds.extend(look_in_folder(&folder).await.at(&name)?);
            }
        }
        for place in places.from {
            let found = look(&place, places.open).await?;
            if found.is_empty() {
                return Err(Error::NothingOld(place));
            }
            finds.extend(found);
        }
        for find in finds {
            findings.read(find).await?;
        }
        Ok(findings)
    }

    async fn read(&mut self, find: Find) -> Result<()> {
        match find {
            Find::Shelves(shelves) => {
                for shelf in shelves {
                    self.copies.extend(shelf.replay().await.at(&shelf.name)?);
                    self.shelves.push(shelf);
                }
            }
            Find::Backup(ref path) | Find::Embedded(ref path) | Find::Member(ref path) | Find::Mark(ref path) => {
                let name = path.display().to_string();
                if self.seen.insert(path.canonicalize().at(&name)?) {
                    self.read_file(&name, &find).at(&name)?;
                }
            }
        }
        Ok(())
    }

    fn read_file(&mut self, name: &str, find: &Find) -> Result<(), Flaw> {
        match find {
            Find::Backup(path) => {
                let items = Items::open(File::open(path)?)?;
                self.copies.push(match items.format {
                    1 => before_queues::open(name, &items)?,
                    3 => backup::open(name, items)?,
                    format => return Err(Flaw::UnknownFormat(format)),
                });
            }
            Find::Embedded(path) => self.copies.extend(embedded::open(name, path)?),
            Find::Member(path) => self.copies.extend(etcd::open(name, path)?),
            Find::Mark(path) => self.marks.push((name.into(), read_mark(path)?)),
            Find::Shelves(_) => {}
        }
        Ok(())
    }
}

async fn look(place: &str, open: Open) -> Result<Vec<Find>> {
    let path = Path::new(place);
    if place.contains("://") {
        let shelves = Shelf::all_in(place, store_at(place, open)?).await.at(place)?;
        Ok(Vec::from_iter((!shelves.is_empty()).then_some(Find::Shelves(shelves))))
    } else if is_dir(path).map_err(io::Error::from).at(place)? {
        look_in_folder(path).await.at(place)
    } else {
        Ok(Vec::from_iter(look_at_file(path).at(place)?))
    }
}

async fn look_in_folder(folder: &Path) -> Result<Vec<Find>, Flaw> {
    let mut finds = Vec::new();
    let files: [(_, fn(_) -> _); 3] =
        [(EMBEDDED_FILE, Find::Embedded), (etcd::PATH, Find::Member), (MARK_FILE, Find::Mark)];
    for (name, find) in files {
        let path = folder.join(name);
        finds.extend(path.try_exists()?.then(|| find(path)));
    }
    for folder in [folder.to_owned(), folder.join(SECOND_COPIES)] {
        if has_shelf(&folder)? {
            let name = folder.display().to_string();
            finds.push(Find::Shelves(Shelf::all_in(&name, Arc::new(Folder::new(folder))).await?));
        }
    }
    Ok(finds)
}

fn has_shelf(folder: &Path) -> Result<bool, Flaw> {
    if !folder.try_exists()? {
        return Ok(false);
    }
    let entries = fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?;
    Ok(entries.iter().any(|entry| entry.file_name().to_str().and_then(archive::ledger_of).is_some()))
}

fn look_at_file(path: &Path) -> Result<Option<Find>, Flaw> {
    let mut start = Vec::new();
    File::open(path)?.take(32).read_to_end(&mut start)?;
    Ok(if start.starts_with(backup::MAGIC.as_bytes()) {
        Some(Find::Backup(path.into()))
    } else if start.starts_with(embedded::MAGIC) {
        Some(Find::Embedded(path.into()))
    } else if start.get(bbolt::HEADER_BYTES..).is_some_and(|rest| rest.starts_with(&bbolt::MAGIC)) {
        Some(Find::Member(path.into()))
    } else {
        mark_if_any(path)?.map(|_| Find::Mark(path.into()))
    })
}

/// The last ids in an earlier program's marks: that in a coordinator's data folder, and its `--mark-file`. The latter may
/// hold a new mark instead. With neither, they are those of the folder's database. A ledger that lacks these ids would give
/// them out again.
pub fn marked_ids(data_dir: &Path, mark_file: Option<&Path>) -> Result<LastIds> {
    let (own, database) = (data_dir.join(MARK_FILE), data_dir.join(EMBEDDED_FILE));
    let (own_name, name) = (own.display().to_string(), database.display().to_string());
    let mut marks = Vec::new();
    if Some(&*own) != mark_file && own.try_exists().at(&own_name)? {
        marks.push(read_mark(&own).at(&own_name)?);
    }
    if let Some(file) = mark_file {
        marks.extend(mark_if_any(file).at(&file.display().to_string())?);
    }
    if marks.is_empty() && database.try_exists().at(&name)? {
        return Ok(embedded::open(&name, &database).at(&name)?.map(|old| old.head.last_ids()).unwrap_or_default());
    }
    Ok(marks.iter().flat_map(|mark| mark.last_ids.iter()).collect())
}

/// Whether an earlier program may have left a ledger or a mark in a coordinator's data folder.
pub fn has_old_data(data_dir: &Path) -> bool {
    [EMBEDDED_FILE, MARK_FILE].iter().any(|name| data_dir.join(name).try_exists().unwrap_or(true))
}

/// Has the earlier program halt on this coordinator's data folder, if that has its mark. Call it once the imported ledger has
/// given out an id.
pub fn fence_mark(data_dir: &Path) -> Result<()> {
    let path = data_dir.join(MARK_FILE);
    let name = path.display().to_string();
    let Some(bytes) = tutti_files::found(start_of(&path)).at(&name)? else { return Ok(()) };
    // --mark-file may name this file, which then has a new mark.
    let Ok((key, mut mark)) = decode::<(Digest, Mark)>("the mark", &bytes) else { return Ok(()) };
    if !mark.is_fence() {
        mark.revision.number = Mark::FENCE;
        tutti_files::replace_own(&path, &encode(&(key, mark))).at(&name)?;
    }
    Ok(())
}

fn read_mark(path: &Path) -> Result<Mark, Flaw> {
    decode_mark(&start_of(path)?)
}

/// `None` if the file is missing, or holds something else.
fn mark_if_any(path: &Path) -> io::Result<Option<Mark>> {
    Ok(tutti_files::found(start_of(path))?.and_then(|bytes| decode_mark(&bytes).ok()))
}

fn start_of(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MARK_BYTES_MAX).read_to_end(&mut bytes).map(|_| bytes)
}

fn decode_mark(bytes: &[u8]) -> Result<Mark, Flaw> {
    decode::<(Digest, Mark)>("the mark", bytes).map(|(_verifying_key, mark)| mark)
}

fn store_at(place: &str, open: Open) -> Result<Arc<dyn Store>> {
    open(place).map_err(|error| Flaw::Unreadable(error.to_string())).at(place)
}
