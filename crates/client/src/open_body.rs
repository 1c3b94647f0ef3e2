//! The bytes of an open batch, with one end that writes them and another from which each attempt reads.

use bytes::Bytes;
use futures::channel::oneshot;
use futures::stream::{self, Stream, TryStreamExt};
use tokio::sync::watch;

use crate::Error;
use crate::progress::Progress;

/// The writing end of an open batch. Dropping it without [`BatchWriter::seal`] abandons the batch: nothing is saved.
pub struct BatchWriter(watch::Sender<Written>);

#[derive(Default)]
struct Written {
    parts: Vec<Bytes>,
    bytes: usize,
    is_sealed: bool,
}

impl BatchWriter {
    pub(crate) fn new() -> (Self, OpenBody) {
        let (sender, receiver) = watch::channel(Written::default());
        (BatchWriter(sender), OpenBody(receiver))
    }

    /// Adds the next bytes. It never waits: if no coordinator takes them now, they are sent once one does.
    pub fn write(&mut self, part: Bytes) {
        if !part.is_empty() {
            self.0.send_modify(|written| {
                written.bytes += part.len();
                written.parts.push(part);
            });
        }
    }

    /// Ends the batch, so that the cluster saves it.
    pub fn seal(self) {
        self.0.send_modify(|written| written.is_sealed = true);
    }
}

/// The reading end of an open batch.
pub(crate) struct OpenBody(watch::Receiver<Written>);

/// One attempt's claim on an open batch. Dropping it breaks that upload off.
pub(crate) type Sending = oneshot::Sender<()>;

impl OpenBody {
    /// How many bytes have been written.
    pub fn bytes(&self) -> usize {
        self.0.borrow().bytes
    }

    pub fn parts(&self) -> Vec<Bytes> {
        self.0.borrow().parts.clone()
    }

    pub fn is_sealed(&self) -> bool {
        self.0.borrow().is_sealed
    }

    /// Waits for the seal.
    pub async fn sealed(&self) -> Result<(), Error> {
        self.0.clone().wait_for(|written| written.is_sealed).await.map(drop).map_err(|_| Error::Abandoned)
    }

    /// One attempt's body, from `offset` on. It has no digest, since a trailer does not pass every proxy. A batch ends with its own checksum.
    pub fn to_http(&self, mut offset: usize, progress: &Progress) -> (reqwest::Body, Sending) {
        let (parts, sending) = self.replay();
        let parts = parts.map_ok(move |part| {
            let skipped = offset.min(part.len());
            offset -= skipped;
            part.slice(skipped..)
        });
        (reqwest::Body::wrap_stream(progress.track(parts)), sending)
    }

    /// The body from its start. Unless the batch is sealed, it ends in an error, so that no coordinator takes a part of
    /// a batch for the whole.
    fn replay(&self) -> (impl Stream<Item = Result<Bytes, Error>> + Send + use<>, Sending) {
        // After an early answer, the connection would otherwise go on sending with nobody waiting for it.
        let (sending, dropped) = oneshot::channel();
        let next_part =
            async |(mut written, mut dropped, sent): (watch::Receiver<Written>, oneshot::Receiver<()>, _)| {
                let part = tokio::select! {
                    biased;
                    _ = &mut dropped => return Err(Error::Abandoned),
                    written = written.wait_for(|written| written.is_sealed || written.parts.len() > sent) => {
                        written.map_err(|_| Error::Abandoned)?.parts.get(sent).cloned()
                    }
                };
                Ok(part.map(|part: Bytes| (part, (written, dropped, sent + 1))))
            };
        (stream::try_unfold((self.0.clone(), dropped, 0), next_part), sending)
    }
}
