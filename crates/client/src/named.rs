//! Batches whose ids the client names. Each is saved under its id or not at all, so any number can be on their way at
//! once, through any coordinators, and sending one again is always safe.

use std::sync::Arc;

use bytes::Bytes;
use reqwest::Method;
use tokio::sync::watch;

use crate::request::{Body, Request};
use crate::{BatchWriter, Client, Error, Rewind, Submitted};

/// The queue and the id of each batch that a client or its clones are sending.
pub(crate) type Underway = watch::Sender<Vec<(Arc<str>, u64)>>;

/// Keeps a batch in [`Underway`] until it is dropped.
struct Listed {
    client: Client,
    batch_id: u64,
}

impl Client {
    /// Sends a batch until it is saved as `batch_id`. The same batch again gets the same answer.
    ///
    /// Another batch under that id is [`Error::IdIsTaken`]. If an earlier id is missing, this waits for the earlier batches
    /// that this client or a clone is sending, and the cluster waits a few seconds for any others. Then it is
    /// [`Error::IdIsAhead`], or [`Error::InDoubt`] if a copy of the batch got no answer.
    pub fn submit_as(
        &self,
        batch_id: u64,
        batch: Bytes,
        rewind: Rewind,
    ) -> impl Future<Output = Result<Submitted, Error>> + use<> {
        Listed::new(self, batch_id).send(Body::Whole(batch), rewind)
    }

    /// [`Client::submit_as`] for a batch that is sent as it is written, as with [`Client::open_batch`].
    pub fn open_batch_as(
        &self,
        batch_id: u64,
        rewind: Rewind,
    ) -> (BatchWriter, impl Future<Output = Result<Submitted, Error>> + use<>) {
        let (writer, body) = BatchWriter::new();
        (writer, Listed::new(self, batch_id).send(Body::Open(body), rewind))
    }
}

impl Listed {
    fn new(client: &Client, batch_id: u64) -> Self {
        client.underway.send_modify(|batches| batches.push((client.queue_prefix.clone(), batch_id)));
        Listed { client: client.clone(), batch_id }
    }

    async fn send(self, body: Body, rewind: Rewind) -> Result<Submitted, Error> {
        let (client, batch_id) = (&self.client, self.batch_id);
        let path = client.in_queue(&format!("batches/{batch_id}?{}", rewind.to_query()));
        let request = Request::batch(Method::PUT, &path, body).with_id(batch_id);
        let has_earlier =
            |batches: &Vec<(Arc<str>, u64)>| batches.iter().any(|it| it.0 == client.queue_prefix && it.1 < batch_id);
        let mut underway = client.underway.subscribe();
        loop {
            let had_earlier = has_earlier(&underway.borrow());
            match client.send_batch(&request).await {
                Err(Error::IdIsAhead { last_accepted, .. }) if last_accepted < client.at_least => {
                    return Err(Error::WentBack { batch_id: client.at_least });
                }
                Err(Error::IdIsAhead { .. }) if had_earlier || has_earlier(&underway.borrow()) => {}
                Err(error) => return Err(request.doubt(error)),
                Ok(submitted) if submitted.batch_id != batch_id => return Err(Error::confirms_another_request()),
                answer => return answer,
            }
            let _ = underway.wait_for(|batches| !has_earlier(batches)).await;
        }
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.client.underway.send_modify(|batches| {
            let own = batches.iter().position(|it| it.0 == self.client.queue_prefix && it.1 == self.batch_id);
            batches.swap_remove(own.expect("a batch is listed until it is dropped"));
        });
    }
}
