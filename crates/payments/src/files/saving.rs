//! Saves a state on a thread of its own. Putting its tiles in the file takes one thread about as long as all that a packer
//! has left to do once the tree is hashed, so the two run side by side, and only the commit waits for the seal.

use std::path::Path;
use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;

use crate::{FileError, Packable, State};

/// Dropping this before [`Saving::commit`] leaves the old state.
pub(super) struct Saving<R> {
    running: Option<Running<R>>,
}

struct Running<R> {
    /// The first message has the state to save.
    end: Sender<State<R>>,
    /// A message lets it commit.
    leave: Sender<()>,
    thread: JoinHandle<Result<(), FileError>>,
}

impl<R: Packable> Saving<R> {
    /// The file at `path` holds `before`, or no state yet.
    pub fn start(path: &Path, before: State<R>) -> Self {
        let ((end, ends), (leave, has_leave), path) = (channel::<State<R>>(), channel(), path.to_owned());
        let save = move || {
            let Ok(end) = ends.recv() else { return Ok(()) };
            end.write_once(&path, Some(&before), || has_leave.recv().is_ok())
        };
        Saving { running: Some(Running { end, leave, thread: std::thread::spawn(save) }) }
    }

    /// Where to send the state, if that is known before it may be committed.
    pub fn early(&self) -> Sender<State<R>> {
        self.running.as_ref().expect("it runs until it is dropped").end.clone()
    }

    /// Lets the save go through. `end` must be the state that was sent early, if one was.
    pub fn commit(&self, end: &State<R>) {
        // If the thread has ended, its result says why.
        let _ = self.early().send(end.clone());
        let _ = self.running.as_ref().map(|running| running.leave.send(()));
    }

    pub fn wait(mut self) -> Result<(), FileError> {
        self.join()
    }
}

impl<R> Saving<R> {
    fn join(&mut self) -> Result<(), FileError> {
        let Some(Running { end, leave, thread }) = self.running.take() else { return Ok(()) };
        drop((end, leave));
        thread.join().expect("a save does not panic")
    }
}

/// The thread must be done with the file before the state's lock is let go.
impl<R> Drop for Saving<R> {
    fn drop(&mut self) {
        let _ = self.join();
    }
}
