//! A name that the user gave for a result: a file to replace, or a stream to write to.

use std::fs::{File, Metadata};
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use crate::error::cannot_write;
use crate::names::{is_same_file, names_of};
use crate::{Access, Error, folder_of, is_file, place_of, private, replace};

/// Where a result goes. Making one opens and changes nothing.
#[derive(Clone, Debug)]
pub struct Output {
    name: PathBuf,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    /// It is replaced whole, and need not exist.
    File,
    /// `-`, or any other name for it, such as `/dev/fd/1`.
    StandardOutput,
    /// A pipe, a device or an open file. If a shell has redirected it to a file, a result goes after what is there.
    Stream,
}

/// Where a batch goes.
pub enum Sink<'a> {
    /// A file, which gets the whole batch or is left alone.
    File(&'a Path),
    /// Each part is written at once, and the pipe is dropped at the seal. After an error, it has had no end marker.
    Pipe(Box<dyn Write + 'a>),
}

impl Output {
    /// Finds out what `name` is. `-` is the standard output, and never a file.
    pub fn new(name: &Path) -> Self {
        let is_descriptor = |name: PathBuf| {
            let folder = folder_of(&name);
            folder == Path::new("/dev/fd")
                || folder.canonicalize().is_ok_and(|folder| folder.starts_with("/proc") && folder.ends_with("fd"))
        };
        let is_stream = name == Path::new("/dev/stderr")
            || names_of(name).any(is_descriptor)
            || name.metadata().is_ok_and(|found| !found.is_file());
        let is_named_so = name == Path::new("-") || name == Path::new("/dev/stdout");
        let kind = if is_named_so || ((is_stream || name.is_symlink()) && receives_standard_output(name)) {
            Kind::StandardOutput
        } else if is_stream {
            Kind::Stream
        } else {
            Kind::File
        };
        Output { name: name.into(), kind }
    }

    /// The name as the user gave it.
    pub fn name(&self) -> &Path {
        &self.name
    }

    /// Whether it is written to, and never replaced. A stream has no files beside it.
    pub fn is_stream(&self) -> bool {
        self.kind != Kind::File
    }

    /// Whether it is the standard output, by any name.
    pub fn is_standard_output(&self) -> bool {
        self.kind == Kind::StandardOutput
    }

    /// The [place](place_of) of the file that writing would change. A pipe or a device has none.
    pub fn place(&self) -> Option<PathBuf> {
        match self.kind {
            Kind::File => Some(place_of(&self.name)),
            _ if !self.metadata().is_ok_and(|found| found.is_file()) => None,
            Kind::StandardOutput => Some(place_of(Path::new("/dev/stdout"))),
            Kind::Stream => Some(place_of(&self.name)),
        }
    }

    /// Whether this is a stream that a shell has redirected to `file`, by any of that file's hard links.
    pub fn is_redirected_to(&self, file: &Path) -> bool {
        self.is_stream() && self.place().is_some() && is_same_file(self.metadata(), file.metadata())
    }

    /// Writes a whole result.
    pub fn write(&self, bytes: &[u8], access: Access) -> Result<(), Error> {
        let written = match self.kind {
            Kind::File => replace(&self.name, bytes, access),
            _ => self.open_stream(access).and_then(|mut stream| stream.write_all(bytes)),
        };
        written.map_err(cannot_write(&self.name))
    }

    /// Opens it for a batch. Dropping a stream's sink closes it, so that its reader need not wait for this process to
    /// end. If it is the standard output, whatever is printed from now on goes to the standard error.
    pub fn open_for_batch(&self) -> Result<Sink<'_>, Error> {
        if self.kind == Kind::File {
            return Ok(Sink::File(&self.name));
        }
        let stream = self.open_stream(Access::Private).map_err(cannot_write(&self.name))?;
        if self.is_standard_output() {
            rustix::stdio::dup2_stdout(io::stderr()).map_err(|error| Error::Pipe(error.into()))?;
        }
        Ok(Sink::Pipe(Box::new(stream)))
    }

    fn open_stream(&self, access: Access) -> io::Result<File> {
        // What is printed later must not write over the result, so the two share one position in the file.
        let mut stream = if self.is_standard_output() {
            duplicate(io::stdout())?
        } else if is_file(&self.name)? && is_same_file(self.metadata(), metadata_of(io::stderr())) {
            duplicate(io::stderr())?
        } else {
            File::options().append(true).open(&self.name)?
        };
        if stream.metadata()?.is_file() {
            stream.seek(SeekFrom::End(0))?;
        }
        // A shell makes the file of a redirection for all to read.
        if access == Access::Private {
            private::restrict(&stream, &self.name)?;
        }
        Ok(stream)
    }

    fn metadata(&self) -> io::Result<Metadata> {
        if self.is_standard_output() { metadata_of(io::stdout()) } else { self.name.metadata() }
    }
}

/// Whether what is printed goes nowhere. Rust puts `/dev/null` in the place of a standard output that was closed.
pub fn is_standard_output_discarded() -> bool {
    is_same_file(Path::new("/dev/null").metadata(), metadata_of(io::stdout()))
}

fn receives_standard_output(path: &Path) -> bool {
    // Two outputs may each go to /dev/null.
    let is_device = path.metadata().is_ok_and(|found| found.file_type().is_char_device());
    !is_device && is_same_file(path.metadata(), metadata_of(io::stdout()))
}

fn metadata_of(stream: impl AsFd) -> io::Result<Metadata> {
    duplicate(stream)?.metadata()
}

fn duplicate(stream: impl AsFd) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
}
