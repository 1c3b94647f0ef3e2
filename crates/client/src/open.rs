//! Open batches: a batch that is sent while it is still being written, so that the cluster can start on it.
//!
//! An open batch is one slow upload, and the end of its body is the *seal*. The cluster saves nothing before that. So
//! the client keeps all that was written. Each attempt sends what its coordinator lacks, and then follows the writer.

use reqwest::Method;

use crate::request::{Body, Request};
use crate::{BatchWriter, Client, Error, Rewind, Submitted};

impl Client {
    /// Opens a batch, to be sent as it is written. Poll or spawn the future at once, since it does the sending.
    ///
    /// The future ends as [`Client::submit`] does, and its patience counts from the seal. It may end before the seal
    /// with an error, if the cluster can already tell that it will never take the batch. `rewind` is a [`Rewind`],
    /// or a `bool` for the first two kinds.
    ///
    /// ```no_run
    /// # async fn send(client: tutti_client::Client, parts: Vec<bytes::Bytes>) -> Result<(), Box<dyn std::error::Error>> {
    /// let (mut writer, upload) = client.open_batch("block-41", false);
    /// let upload = tokio::spawn(upload);
    /// for part in parts {
    ///     writer.write(part);
    /// }
    /// writer.seal();
    /// println!("saved as batch {}", upload.await??.batch_id);
    /// # Ok(())
    /// # }
    /// ```
    pub fn open_batch<R: Into<Rewind>>(
        &self,
        idempotency_key: &str,
        rewind: R,
    ) -> (BatchWriter, impl Future<Output = Result<Submitted, Error>> + use<R>) {
        let path = self.in_queue(&format!("batches?{}", rewind.into().to_query()));
        let (writer, body) = BatchWriter::new();
        let request = Request::batch(Method::POST, &path, Body::Open(body)).with_key(idempotency_key);
        let client = self.clone();
        (writer, async move { client.send_unnamed(request).await })
    }
}
