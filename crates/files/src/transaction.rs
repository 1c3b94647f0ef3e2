//! A packer's transaction: a batch is written in parts, and counts only once it is sealed.

use std::io::Write;
use std::path::PathBuf;

use crate::{Access, Error, Output, Sink, check_apart};

/// A batch that is being written. Dropping it before its seal changes no file.
pub struct Transaction<'a> {
    sink: Sink<'a>,
    access: Access,
    batch: Vec<u8>,
}

impl<'a> Transaction<'a> {
    /// Starts a batch. It fails if the batch would replace any of `kept`, the packer's other files and folders.
    pub fn begin(sink: Sink<'a>, kept: &[PathBuf], access: Access) -> Result<Self, Error> {
        if let Sink::File(path) = sink {
            check_apart(&[Output::new(path)], kept)?;
        }
        Ok(Transaction { sink, access, batch: Vec::new() })
    }

    /// Adds a part to the batch, and sends it if the batch goes to a pipe.
    pub fn write(&mut self, part: &[u8]) -> Result<(), Error> {
        self.batch.extend(part);
        match &mut self.sink {
            Sink::File(_) => Ok(()),
            Sink::Pipe(pipe) => pipe.write_all(part).and_then(|()| pipe.flush()).map_err(Error::Pipe),
        }
    }

    /// Ends the batch with its last part, and returns the whole batch.
    pub fn seal(mut self, last_part: &[u8]) -> Result<Vec<u8>, Error> {
        self.write(last_part)?;
        if let Sink::File(path) = self.sink {
            Output::new(path).write(&self.batch, self.access)?;
        }
        Ok(self.batch)
    }
}
