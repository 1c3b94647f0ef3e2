//! A lock that ends when its holder drops it.

use std::fs::File;
use std::ops::Deref;

/// A file that is unlocked when it is dropped.
///
/// Closing a file does not end its lock while a copy of its descriptor is open. A child process that another thread is
/// starting has such a copy, until its own program begins.
#[derive(Debug)]
pub struct Held(File);

impl From<File> for Held {
    fn from(file: File) -> Self {
        Self(file)
    }
}

impl Deref for Held {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let _ends_at_the_last_close = self.0.unlock();
    }
}
