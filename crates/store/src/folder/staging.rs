//! The bundles that a mirror is writing.
//!
//! ```text
//! New ──the body's folder and a spare are to be had──▶ Open ──synced and named, or failed──▶ Closed
//!  └──────────────────────────────otherwise─────────────────────────────────────────────────▶
//! ```
//!
//! A body gets one bundle, and only if it has no folder yet. Any later part is a file of its own.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::bundle::{BUNDLE, Index, STAGED};
use super::files::{Root, sync_bytes};
use super::spares::Spare;

/// Each keeps its file open, or else the kernel might forget that it could not write a part.
const OPEN_MAX: usize = 128;

/// By their bodies' folders.
#[derive(Default)]
pub struct Stagings(Mutex<HashMap<String, Arc<Staging>>>);

#[derive(Default)]
struct Staging {
    /// Held across each write.
    state: Mutex<State>,
    /// The staged parts, for readers. The last ones show only once they are durable.
    shown: Mutex<Arc<Index>>,
}

#[derive(Default)]
enum State {
    #[default]
    New,
    Open(File, Index),
    Closed,
}

/// Each call's result is `None` if the body has no open bundle, and gets none.
impl Stagings {
    pub fn stage(
        &self,
        root: &Root,
        (folder, part): (&str, &str),
        bytes: &[u8],
        spare: impl FnOnce() -> Option<(Spare, File)>,
    ) -> io::Result<Option<bool>> {
        self.with(root, folder, spare, |staging, state| {
            let State::Open(file, index) = state else { return Ok(None) };
            let is_new = index.append(file, part, bytes)?;
            index.begin_writeback(file);
            *staging.shown.lock() = Arc::new(index.clone());
            Ok(Some(is_new))
        })
    }

    /// After a failure the bundle is gone, so no later sync of it can pass.
    pub fn commit(
        &self,
        root: &Root,
        folder: &str,
        last: &[(String, Bytes)],
        spare: impl FnOnce() -> Option<(Spare, File)>,
    ) -> io::Result<Option<Vec<bool>>> {
        self.with(root, folder, spare, |_, state| {
            let State::Open(file, mut index) = std::mem::replace(state, State::Closed) else { return Ok(None) };
            let staged = format!("{folder}{STAGED}");
            let mut finish = || {
                let appends = last.iter().map(|(name, bytes)| index.append(&file, &name[folder.len()..], bytes));
                let are_new = appends.collect::<io::Result<_>>()?;
                index.finish(&file)?;
                sync_bytes(&file)?;
                if !root.is_name_of(&staged, &file)? || !root.rename_if_free(&staged, &format!("{folder}{BUNDLE}"))? {
                    return Err(io::Error::other("a body's file was replaced while it was written"));
                }
                Ok(Some(are_new))
            };
            finish().inspect_err(|_| drop(root.delete(&staged)))
        })
    }

    /// Makes the parts durable that a listing may have shown.
    pub fn close(&self, root: &Root, folder: &str) -> io::Result<()> {
        if self.shown(folder).is_some() { self.commit(root, folder, &[], || None).map(drop) } else { Ok(()) }
    }

    pub fn shown(&self, folder: &str) -> Option<Arc<Index>> {
        Some(self.0.lock().get(folder)?.shown.lock().clone())
    }

    pub fn forget(&self, folder: &str) {
        let forgotten = self.0.lock().remove(folder);
        drop(forgotten);
    }

    fn with<T>(
        &self,
        root: &Root,
        folder: &str,
        spare: impl FnOnce() -> Option<(Spare, File)>,
        work: impl FnOnce(&Staging, &mut State) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let staging = {
            let mut all = self.0.lock();
            if all.len() >= OPEN_MAX && !all.contains_key(folder) {
                return Ok(None);
            }
            all.entry(folder.into()).or_default().clone()
        };
        let mut state = staging.state.lock();
        if matches!(*state, State::New) {
            *state = begin(root, folder, spare).map_or(State::Closed, |file| State::Open(file, Index::new(folder)));
        }
        let result = work(&staging, &mut state);
        if matches!(*state, State::Closed) {
            self.0.lock().retain(|_, other| !Arc::ptr_eq(other, &staging));
        }
        result
    }
}

/// The file lies in its body's folder from the start, so that a sweep finds it, whatever becomes of this process.
fn begin(root: &Root, folder: &str, spare: impl FnOnce() -> Option<(Spare, File)>) -> Option<File> {
    if root.has_folder(folder).ok()? {
        return None;
    }
    let (spare, file) = spare()?;
    root.make_folders(folder.trim_end_matches('/')).ok()?;
    spare.rename(root, &format!("{folder}{STAGED}")).ok()?.then_some(file)
}
