//! Reading the files of a mirror that is a folder, and writing a node's own copies.
//!
//! A read from a file system blocks a thread, and cannot be called off. On a network mount that hangs, each read that is
//! given up on would leave one more thread behind. So a mirror has only a few, and further reads wait for one of them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use tokio::sync::Semaphore;

pub(crate) const THREADS_MAX: usize = 16;
const CHUNK_BYTES: usize = 256 << 10;

/// The threads that may be reading one mirror. Clones share them.
#[derive(Clone)]
pub(crate) struct Readers(Arc<Semaphore>);

impl Readers {
    pub fn new() -> Self {
        Readers(Arc::new(Semaphore::new(THREADS_MAX)))
    }

    /// A file's bytes, in chunks.
    pub fn read(self, path: PathBuf) -> impl Stream<Item = io::Result<Bytes>> {
        let chunks = async move {
            let file = self.run(move || open(path)).await?;
            io::Result::Ok(futures::stream::try_unfold(file, move |file| self.run(move || next_chunk(file))))
        };
        futures::stream::once(chunks).try_flatten()
    }

    /// Runs a blocking call. Its thread counts until the call returns, even if nobody waits for it any more.
    pub fn run<T, Call>(&self, call: Call) -> impl Future<Output = io::Result<T>> + use<T, Call>
    where
        T: Send + 'static,
        Call: FnOnce() -> io::Result<T> + Send + 'static,
    {
        let threads = self.0.clone();
        async move {
            let permit = threads.acquire_owned().await.expect("the semaphore is never closed");
            let counted = move || {
                let _permit = permit;
                call()
            };
            on_own_thread(counted).await
        }
    }
}

/// Runs a blocking call. Unlike a runtime's pool of threads, this gives an error and no panic when it is refused one.
pub(crate) async fn on_own_thread<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, result) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().spawn(move || drop(sender.send(call())))?;
    result.await.map_err(io::Error::other)?
}

/// Writes one of a node's own copies. It appears whole, and survives a power cut.
pub(crate) fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    tutti_files::replace_own(path, bytes)
}

fn open(path: PathBuf) -> io::Result<File> {
    // Opening a named pipe would block for ever, even after a real file had taken its place.
    if !fs::metadata(&path)?.is_file() {
        return Err(io::Error::other("it is not a regular file"));
    }
    File::open(path)
}

fn next_chunk(file: File) -> io::Result<Option<(Bytes, File)>> {
    let mut chunk = Vec::with_capacity(CHUNK_BYTES);
    (&file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk)?;
    Ok(if chunk.is_empty() { None } else { Some((chunk.into(), file)) })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn reads_that_hang_hold_only_a_few_threads_and_give_them_back() {
        let (readers, mount) = (Readers::new(), Arc::new(tokio::sync::RwLock::new(())));
        let hang = mount.write().await;
        for _ in 0..4 * THREADS_MAX {
            let mount = mount.clone();
            let read = readers.run(move || {
                drop(mount.blocking_read());
                Ok(())
            });
            assert!(read.now_or_never().is_none());
        }
        assert_eq!(Arc::strong_count(&mount), 1 + THREADS_MAX, "each call that is under way holds a clone");
        drop(hang);
        readers.run(|| Ok(())).await.unwrap();
    }
}
