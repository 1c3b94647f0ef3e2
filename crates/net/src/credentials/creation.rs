//! Making a cluster's first credentials, and never in place of any that exist.
//!
//! They are made whole in a folder of their own, and only then moved into place. So an attempt that is cut short
//! leaves nothing that could be taken for a part of somebody's credentials, or else all that it takes to finish.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use tutti_files::{entries, exists};

use super::authority::Authority;
use super::certificate::Certificate;
use super::error::Error;
use super::files::{lock, read_if_sound};
use super::{rotation, tokens};

/// All that a folder of credentials has at its top.
const PARTS: [&str; 7] = ["authority", "coordinator", "ledger", "worker", "workers", "api-ca.pem", "token"];
/// Holds new credentials while they are being made.
const UNFINISHED: &str = ".tutti-unfinished";
/// The same folder once they are whole, while its parts move into place.
const FINISHED: &str = ".tutti-finished";
const PUBLIC_AUTHORITY: &str = include_str!("public-authority.pem");

/// What [`create`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Created {
    /// It made the credentials.
    New,
    /// The folder had credentials, or a part of them, and nothing was changed.
    Kept,
}

/// Makes a cluster's credentials in `dir`, unless it has any. If this is cut short, it can be run again.
pub fn create(dir: &Path) -> Result<Created, Error> {
    let cannot_write = |source| Error::Write { path: dir.into(), source };
    fs::create_dir_all(dir).map_err(cannot_write)?;
    let _lock = lock(dir)?;
    let (unfinished, finished) = (dir.join(UNFINISHED), dir.join(FINISHED));
    if !exists(&finished)? {
        for part in PARTS {
            if holds_anything(&dir.join(part)).map_err(cannot_write)? {
                return refuse_public(dir).map(|()| Created::Kept);
            }
        }
        if exists(&unfinished)? {
            fs::remove_dir_all(&unfinished).map_err(cannot_write)?;
        }
        rotation::found(&unfinished)?;
        tokens::create(&unfinished)?;
        tutti_files::rename(&unfinished, &finished).map_err(cannot_write)?;
    }
    move_into_place(&finished, dir).map_err(cannot_write)?;
    Ok(Created::New)
}

/// The project's history has a whole set of credentials, which a checkout's folder may still hold.
fn refuse_public(dir: &Path) -> Result<(), Error> {
    let public = Certificate::parse_all(PUBLIC_AUTHORITY).expect("it is a certificate");
    for file in Authority::Nodes.trust_files().iter().map(|file| dir.join(file)) {
        let trusted = read_if_sound(&file, Certificate::parse_all)?.unwrap_or_default();
        if trusted.iter().any(|authority| authority.der == public[0].der) {
            return Err(Error::Refused(format!(
                "the credentials in {} are in Tutti's own history, so anyone has their keys and their token; move that \
                 folder away, and run this again",
                dir.display()
            )));
        }
    }
    Ok(())
}

fn move_into_place(finished: &Path, dir: &Path) -> io::Result<()> {
    let left = entries(finished)?;
    let parts = Vec::from_iter(PARTS.into_iter().filter(|part| left.contains(&finished.join(part))));
    for part in &parts {
        if holds_anything(&dir.join(part))? {
            let advice = format!("it has another `{part}` already; to keep that, delete {}", finished.display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, advice));
        }
    }
    parts.iter().try_for_each(|part| fs::rename(finished.join(part), dir.join(part)))?;
    tutti_files::sync_folder(dir)?;
    fs::remove_dir(finished)?;
    tutti_files::sync_folder(dir)
}

/// A link counts even if it leads nowhere, since its volume may not be mounted yet.
fn holds_anything(path: &Path) -> io::Result<bool> {
    match path.symlink_metadata() {
        Ok(found) if found.is_dir() => Ok(path.read_dir()?.next().is_some()),
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::path::PathBuf;

    use super::*;
    use crate::credentials::{Tokens, admin_token, coordinator, workers};

    /// Every file under `dir`, by its path from there.
    fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
        let (mut files, mut folders) = (BTreeMap::new(), vec![dir.to_owned()]);
        while let Some(folder) = folders.pop() {
            for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
                if path.is_dir() {
                    folders.push(path);
                } else {
                    files.insert(path.strip_prefix(dir).unwrap().to_owned(), fs::read(path).unwrap());
                }
            }
        }
        files
    }

    fn folder_with<'a>(files: impl IntoIterator<Item = (&'a PathBuf, &'a Vec<u8>)>) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        for (name, bytes) in files {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        dir
    }

    fn assert_whole(dir: &Path) {
        coordinator(dir).unwrap();
        assert!(Authority::ALL.iter().all(|authority| authority.signer(dir).is_ok()));
        assert!(Tokens::load(dir).unwrap().find(&admin_token(dir).unwrap()).is_some());
        assert!(dir.read_dir().unwrap().all(|entry| PARTS.contains(&entry.unwrap().file_name().to_str().unwrap())));
    }

    #[test]
    fn no_credential_is_replaced_whichever_others_are_missing() {
        let whole = tempfile::tempdir().unwrap();
        create(whole.path()).unwrap();
        assert_whole(whole.path());
        workers::issue(whole.path(), &["one".into()]).unwrap();
        let files = contents(whole.path());
        for name in files.keys() {
            for is_alone in [false, true] {
                let dir = folder_with(files.iter().filter(|(other, _)| (*other == name) == is_alone));
                let before = contents(dir.path());
                assert_eq!(create(dir.path()).unwrap(), Created::Kept, "{name:?}");
                assert!(contents(dir.path()) == before, "{name:?}");
            }
        }
    }

    #[test]
    fn a_creation_that_was_cut_short_is_finished() {
        let dir = tempfile::tempdir().unwrap();
        rotation::found(&dir.path().join(UNFINISHED)).unwrap();
        assert_eq!(create(dir.path()).unwrap(), Created::New);
        assert_whole(dir.path());

        let files = contents(dir.path());
        let finished = dir.path().join(FINISHED);
        for moved in 0..=PARTS.len() {
            fs::create_dir(&finished).unwrap();
            for part in PARTS[moved..].iter().filter(|part| dir.path().join(part).exists()) {
                fs::rename(dir.path().join(part), finished.join(part)).unwrap();
            }
            assert_eq!(create(dir.path()).unwrap(), Created::New);
            assert!(contents(dir.path()) == files && !finished.exists(), "{moved}");
        }
    }

    #[test]
    fn what_an_earlier_attempt_left_never_replaces_credentials_that_came_since() {
        let dir = tempfile::tempdir().unwrap();
        create(dir.path()).unwrap();
        create(&dir.path().join(FINISHED)).unwrap();
        let before = contents(dir.path());
        assert!(create(dir.path()).unwrap_err().to_string().contains("has another `authority`"));
        assert!(contents(dir.path()) == before);
    }

    #[test]
    fn the_credentials_that_were_once_published_are_not_kept() {
        let dir = tempfile::tempdir().unwrap();
        create(dir.path()).unwrap();
        fs::write(dir.path().join("worker/ca.pem"), PUBLIC_AUTHORITY).unwrap();
        assert!(create(dir.path()).unwrap_err().to_string().contains("anyone has their keys"));
    }

    #[test]
    fn of_several_creations_at_once_one_makes_the_credentials() {
        let dir = tempfile::tempdir().unwrap();
        let results = std::thread::scope(|scope| {
            [(); 4].map(|()| scope.spawn(|| create(dir.path()).unwrap())).map(|thread| thread.join().unwrap())
        });
        assert_eq!(results.iter().filter(|&&created| created == Created::New).count(), 1);
        assert_whole(dir.path());
    }
}
