//! openraft's network, on the calls to the other members.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::v2::RaftNetworkV2;
use openraft::network::{RPCOption, RaftNetworkFactory};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;

use crate::boot::Boot;
use crate::catalogue::{Catalogue, Types, Vote, blobs_of};
use crate::message::{Reply, Request};
use crate::peer::call;
use crate::pushes::Pushes;

pub struct Network(pub Arc<Boot>, pub Arc<Pushes>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, to: u8, _: &EmptyNode) -> Peer {
        Peer { boot: self.0.clone(), pushes: self.1.clone(), to }
    }
}

pub struct Peer {
    boot: Arc<Boot>,
    pushes: Arc<Pushes>,
    to: u8,
}

impl Peer {
    async fn call(&self, request: Request) -> Option<Reply> {
        let is_withheld = matches!(request, Request::Append(_)) && self.boot.withholds_appends.load(Ordering::Relaxed);
        if is_withheld || self.boot.disk.is_hung() { None } else { call(&self.boot, self.to, request).await }
    }

    async fn ask_for_vote(&self, request: Request) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let Some(Reply::Vote(mut reply)) = self.call(request).await else { return Err(unreachable()) };
        if !reply.vote_granted {
            self.disown(&mut reply.vote);
        }
        Ok(reply)
    }

    /// A refusal may carry a vote for this member, from a campaign that it forgot with its disk. openraft would adopt that
    /// vote without ending its present campaign or term, and then panic. So only the vote's term is passed on.
    fn disown(&self, vote: &mut Vote) {
        if vote.leader_id.voted_for == self.boot.number {
            *vote = Vote::new(vote.leader_id.term, self.to);
        }
    }
}

fn unreachable<E: From<Unreachable<Types>>>() -> E {
    Unreachable::new(&std::io::Error::other("the member did not answer")).into()
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Arc<Catalogue>;

    async fn append_entries(
        &mut self,
        append: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.pushes.until_ended(self.to, &blobs_of(&append.entries)).await;
        let Some(Reply::Append(mut reply)) = self.call(Request::Append(append)).await else {
            return Err(unreachable());
        };
        if let Err(StreamAppendError::HigherVote(vote)) = &mut reply {
            self.disown(vote);
        }
        Ok(reply.map_err(Into::into))
    }

    async fn vote(&mut self, vote: VoteRequest<Types>, _: RPCOption) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(Request::Vote(vote)).await
    }

    /// openraft's default grants every pre-vote without asking.
    async fn pre_vote(
        &mut self,
        vote: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(Request::PreVote(vote)).await
    }

    async fn transfer_leader(
        &mut self,
        transfer: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let Some(Reply::Transfer(reply)) = self.call(Request::Transfer(transfer)).await else {
            return Err(unreachable());
        };
        Ok(reply)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Arc<Catalogue>>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let Some(Reply::Snapshot(mut reply)) = self.call(Request::Snapshot(vote, snapshot.snapshot)).await else {
            return Err(unreachable());
        };
        if reply.vote != vote {
            self.disown(&mut reply.vote);
        }
        Ok(reply)
    }
}
