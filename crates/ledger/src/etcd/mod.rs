//! A small client for one etcd member, shared by the etcd engine and the guard.

mod address;
mod bounds;
mod checksum;
pub mod messages;
pub mod requests;

use std::time::Duration;

pub use address::Address;
pub use checksum::with_checksum;
use messages::{Call, DeleteRange, Operation, Status, StatusAnswer, Txn};
pub use tonic::Status as CallError;
use tonic::client::Grpc;
use tonic::metadata::MetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use crate::credentials::{self, Identity, MEMBER_NAME};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(2);
/// After a partition TCP may wait minutes to try again. Pings give up on such a connection, and a new one is made.
const PING_PERIOD: Duration = Duration::from_secs(2);
const PING_TIME_MAX: Duration = Duration::from_secs(3);
/// A page of the largest outcomes.
const ANSWER_BYTES_MAX: usize = 80 << 20;

/// One connection to one member, made when first used and again after it breaks.
#[derive(Clone)]
pub struct Client(Channel);

impl Client {
    /// Must be called inside a tokio runtime.
    pub fn new(member: &Address, identity: &Identity) -> Result<Self, credentials::Error> {
        let tls = ClientTlsConfig::new()
            .domain_name(MEMBER_NAME)
            .ca_certificate(Certificate::from_pem(&identity.authority))
            .identity(tonic::transport::Identity::from_pem(&identity.certificate, &identity.key))
            .timeout(CONNECT_TIME_MAX);
        let endpoint = Endpoint::from_shared(member.client_url())?
            .tls_config(tls)?
            .connect_timeout(CONNECT_TIME_MAX)
            .http2_keep_alive_interval(PING_PERIOD)
            .keep_alive_timeout(PING_TIME_MAX);
        Ok(Self(endpoint.connect_lazy()))
    }

    /// As [`Client::call`], for a call whose answer may well not be awaited. etcd logs a warning for each that is broken off.
    pub async fn call_to_its_end<C: Call>(&self, call: C, deadline: Duration) -> Result<C::Answer, CallError> {
        let client = self.clone();
        let call = tokio::spawn(async move { client.call(call, deadline).await });
        call.await.unwrap_or_else(|stop| Err(CallError::cancelled(stop.to_string())))
    }

    /// Makes one call. A member that knows no leader refuses it at once.
    pub async fn call<C: Call>(&self, call: C, deadline: Duration) -> Result<C::Answer, CallError> {
        let mut request = tonic::Request::new(call);
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        self.send(request, deadline).await
    }

    /// The member's status, even if it knows no leader.
    pub async fn own_status(&self, deadline: Duration) -> Result<StatusAnswer, CallError> {
        self.send(tonic::Request::new(Status {}), deadline).await
    }

    async fn send<C: Call>(&self, request: tonic::Request<C>, deadline: Duration) -> Result<C::Answer, CallError> {
        let mut grpc = Grpc::new(self.0.clone()).max_decoding_message_size(ANSWER_BYTES_MAX);
        let path = C::PATH.try_into().expect("a method's name is a path");
        let answer = tokio::time::timeout(deadline, async {
            grpc.ready().await.map_err(|error| CallError::unavailable(error.to_string()))?;
            grpc.unary(request, path, tonic_prost::ProstCodec::default()).await
        });
        Ok(answer.await.map_err(|_| CallError::deadline_exceeded("no answer in time"))??.into_inner())
    }
}

/// A transaction that changes nothing, yet goes through the replicated log, even when the store is full.
///
/// Its answer shows that a quorum works now, and that the member has applied all that came before. Reads are put in
/// one, since etcd before 3.4.42 can give a stale answer to an ordinary linearizable read after a pause.
pub fn barrier() -> Txn {
    let nothing = DeleteRange { key: "nothing".into(), range_end: String::new() };
    Txn { success: vec![Operation { delete_range: Some(nothing), ..Operation::default() }], ..Txn::default() }
}
