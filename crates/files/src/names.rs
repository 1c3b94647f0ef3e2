//! Which file a name leads to.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

/// As many as Linux follows.
const LINKS_MAX: usize = 40;

/// Where `path` leads if it is a symbolic link, even if nothing is there yet. A link that cannot be read is where this
/// ends, so whoever changes that file must refuse a link.
pub fn follow_links(path: &Path) -> PathBuf {
    names_of(path).last().expect("the path itself is the first")
}

/// `path`, and then what each link leads to.
pub(crate) fn names_of(path: &Path) -> impl Iterator<Item = PathBuf> {
    let target = |link: &PathBuf| Some(link.with_file_name(link.read_link().ok()?));
    std::iter::successors(Some(path.to_owned()), target).take(1 + LINKS_MAX)
}

/// The one name of a file that has several, through links or `..`. Unlike [`Path::canonicalize`], this needs neither
/// the file nor its folders to exist: a command may make them before it writes the file.
pub fn place_of(path: &Path) -> PathBuf {
    let mut rest = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let (mut place, mut links) = (PathBuf::new(), 0);
    loop {
        let mut components = rest.components();
        match components.next() {
            None => return place,
            Some(Component::CurDir) => {}
            Some(Component::ParentDir) => _ = place.pop(),
            Some(name) => place.push(name),
        }
        rest = components.as_path().into();
        if links < LINKS_MAX
            && let Ok(target) = place.read_link()
        {
            links += 1;
            place.pop();
            rest = target.join(rest);
        }
    }
}

/// The folder that holds `path`, which is `.` for a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Whether both exist, and are one file.
pub(crate) fn is_same_file(one: io::Result<Metadata>, other: io::Result<Metadata>) -> bool {
    matches!((one, other), (Ok(one), Ok(other)) if (one.dev(), one.ino()) == (other.dev(), other.ino()))
}
