//! A packer's transaction: a batch, and the file of the inputs that did not fit in it. Those came from a pipe, so the
//! file may have their only copy.
//!
//! ```text
//! begin   lock FILE.lock, and read FILE
//! write   the batch's parts
//! seal    write FILE.sealing ─▶ write FILE.origin ─▶ end the batch ─▶ rename FILE.sealing to FILE
//! ```
//!
//! If a step before the rename fails, the earlier steps are undone. If the packer is killed, both sets of inputs are on
//! disk, and the next packer asks the user which to keep.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::durable::write_successor;
use crate::error::cannot_write;
use crate::names::is_same_file;
use crate::{Access, Error, Output, check_apart, follow_links, rename, replace};

/// Where a batch goes.
pub enum Sink<'a> {
    /// A file, which gets the whole batch or is left alone.
    File(&'a Path),
    /// Each part is written at once, and the pipe is dropped at the seal. After an error, it has had no end marker.
    Pipe(Box<dyn Write + 'a>),
}

/// The file of left-over inputs, and the working files beside it.
#[derive(Clone, Debug)]
pub struct LeftOverFiles {
    /// The inputs. This is the name after any symbolic links, so that a link stays a link.
    pub inputs: PathBuf,
    /// Which batch left them over, if the packer records that.
    pub origin: PathBuf,
    /// The next inputs, while their batch is being sealed.
    sealing: PathBuf,
    /// Held by the packer that is using these. The file of inputs cannot be locked, since it is replaced.
    lock: PathBuf,
}

impl LeftOverFiles {
    /// The files that go with this name.
    pub fn of(name: &Path) -> Self {
        let inputs = follow_links(name);
        let [origin, sealing, lock] = ["origin", "sealing", "lock"].map(|ending| inputs.with_added_extension(ending));
        LeftOverFiles { inputs, origin, sealing, lock }
    }

    /// All that a packer may write when it is given this name, for [`check_apart`].
    pub fn outputs(name: &Path) -> Vec<Output> {
        let Self { origin, sealing, lock, .. } = Self::of(name);
        let beside = if is_pipe_or_device(name) { vec![] } else { vec![origin, sealing, lock] };
        [name].into_iter().chain(beside.iter().map(PathBuf::as_path)).map(Output::new).collect()
    }
}

/// A batch that is being written. Dropping it before its seal changes no file.
pub struct Transaction<'a> {
    sink: Sink<'a>,
    access: Access,
    batch: Vec<u8>,
    left_over: LeftOver,
}

enum LeftOver {
    NotKept,
    /// It has no earlier inputs, and cannot be replaced.
    Stream(Output),
    File {
        files: LeftOverFiles,
        earlier: Option<Vec<u8>>,
        origin: Option<Vec<u8>>,
        _lock: Lock,
    },
}

impl<'a> Transaction<'a> {
    /// Starts a batch. `kept` are the packer's other files and folders, which this must not write.
    ///
    /// It fails if any two of all these names lead to one file, if another packer has `left_over`, or if the last
    /// packer that had it died at its seal.
    pub fn begin(sink: Sink<'a>, left_over: Option<&Path>, kept: &[PathBuf], access: Access) -> Result<Self, Error> {
        let mut outputs = left_over.map(LeftOverFiles::outputs).unwrap_or_default();
        if let Sink::File(path) = sink {
            outputs.push(Output::new(path));
        }
        check_apart(&outputs, kept)?;
        let left_over = left_over.map_or(Ok(LeftOver::NotKept), LeftOver::open)?;
        Ok(Transaction { sink, access, batch: Vec::new(), left_over })
    }

    /// What earlier batches have left over.
    pub fn earlier(&self) -> &[u8] {
        match &self.left_over {
            LeftOver::File { earlier: Some(earlier), .. } => earlier,
            _ => &[],
        }
    }

    /// The origin that those inputs were [sealed](Transaction::seal) with.
    pub fn origin(&self) -> Option<&[u8]> {
        match &self.left_over {
            LeftOver::File { origin, .. } => origin.as_deref(),
            _ => None,
        }
    }

    /// Adds a part to the batch, and sends it if the batch goes to a pipe.
    pub fn write(&mut self, part: &[u8]) -> Result<(), Error> {
        self.batch.extend(part);
        match &mut self.sink {
            Sink::File(_) => Ok(()),
            Sink::Pipe(pipe) => pipe.write_all(part).and_then(|()| pipe.flush()).map_err(Error::Pipe),
        }
    }

    /// Ends the batch with its last part, puts `left_over` in the place of the earlier inputs, and returns the batch.
    /// `origin` is kept beside those inputs, for as long as there are any.
    pub fn seal(mut self, last_part: &[u8], left_over: &[u8], origin: Option<&[u8]>) -> Result<Vec<u8>, Error> {
        let (files, earlier, old_origin, _lock) = match std::mem::replace(&mut self.left_over, LeftOver::NotKept) {
            LeftOver::NotKept => return self.end(last_part),
            LeftOver::Stream(stream) => return stream.write(left_over, self.access).and_then(|()| self.end(last_part)),
            LeftOver::File { files, earlier, origin, _lock } => (files, earlier, origin, _lock),
        };
        let access = self.access;
        let set_origin = |bytes: Option<&[u8]>| match bytes {
            _ if origin.is_none() => Ok(()),
            Some(bytes) => replace(&files.origin, bytes, access),
            None => fs::remove_file(&files.origin),
        };
        // With nothing to keep and nothing to lose, a kill at the seal need not stop the next packer.
        if left_over.is_empty() && earlier.is_some_and(|earlier| earlier.is_empty()) {
            let _ = set_origin(None);
            return self.end(last_part);
        }

        write_successor(&files.sealing, &files.inputs, left_over, access).map_err(cannot_write(&files.inputs))?;
        // After a kill the new origin suits either file, since the same input has the earlier inputs too.
        let ended = set_origin(origin).map_err(cannot_write(&files.origin)).and_then(|()| self.end(last_part));
        let batch = ended.inspect_err(|_| {
            let _ = set_origin(old_origin.as_deref());
            let _ = fs::remove_file(&files.sealing);
        })?;
        let renamed = rename(&files.sealing, &files.inputs);
        renamed.map_err(|error| Error::LeftOverBehind { path: files.inputs.clone(), error })?;
        if left_over.is_empty() {
            let _ = set_origin(None);
        }
        Ok(batch)
    }

    fn end(mut self, last_part: &[u8]) -> Result<Vec<u8>, Error> {
        self.write(last_part)?;
        if let Sink::File(path) = self.sink {
            Output::new(path).write(&self.batch, self.access)?;
        }
        Ok(self.batch)
    }
}

impl LeftOver {
    fn open(name: &Path) -> Result<Self, Error> {
        if is_pipe_or_device(name) {
            return Ok(LeftOver::Stream(Output::new(name)));
        }
        let files = LeftOverFiles::of(name);
        let lock = Lock::take(&files)?;
        if files.sealing.symlink_metadata().is_ok() {
            return Err(Error::DiedSealing { left_over: files.inputs, sealing: files.sealing });
        }
        let (earlier, origin) = (read_if_there(&files.inputs)?, read_if_there(&files.origin)?);
        Ok(LeftOver::File { files, earlier, origin, _lock: lock })
    }
}

fn is_pipe_or_device(path: &Path) -> bool {
    path.metadata().is_ok_and(|found| !found.is_file() && !found.is_dir())
}

fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(|error| Error::Read { path: path.into(), error }),
    }
}

/// Keeps other packers out. Its file goes with it, so that a packer that fails leaves nothing behind.
struct Lock {
    file: File,
    path: PathBuf,
}

impl Lock {
    /// It does not wait: a packer's input is made from the file as it was, so it would be out of date by then.
    fn take(files: &LeftOverFiles) -> Result<Self, Error> {
        let path = files.lock.clone();
        let file = File::options().create(true).append(true).open(&path).map_err(cannot_write(&files.inputs))?;
        match file.try_lock() {
            // The packer before may have deleted this very file, and unlocked it, since it was opened.
            Ok(()) if is_same_file(file.metadata(), path.metadata()) => Ok(Lock { file, path }),
            Ok(()) | Err(TryLockError::WouldBlock) => Err(Error::LeftOverInUse(files.inputs.clone())),
            Err(TryLockError::Error(error)) => Err(Error::Write { path, error }),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // A file that has contents is the user's, and only happens to have this name.
        if self.path.symlink_metadata().is_ok_and(|found| found.is_file() && found.len() == 0) {
            let _ = fs::remove_file(&self.path);
        }
        // Closing is not enough, since a child that another thread is starting has the file open too.
        let _ = self.file.unlock();
    }
}
