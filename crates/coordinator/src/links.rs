//! The port for nodes: workers' links, which outlive terms, and requests that standbys forward.

use std::convert::Infallible;
use std::sync::Arc;

use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tracing::{debug, warn};
use tutti_scheduler::{Event, LinkId};
use tutti_wire::{Acceptor, Caller, Down, Error, Hello, Link, Up};

use crate::leader::{Follower, Leader};
use crate::lobby::Lobby;
use crate::node::Node;

/// Orders that may wait for one worker, for each slice that it may serve, and besides.
const ORDERS_PER_SLICE_MAX: usize = 64;
const ORDERS_EXTRA_MAX: usize = 1024;
const ORDERS_PER_WRITE_MAX: usize = 64;

pub(crate) async fn serve(node: Arc<Node>, listener: TcpListener, acceptor: Acceptor) {
    let forwarded = crate::api::forwarded_routes(node.clone());
    // Every worker dials at once when a coordinator starts.
    let mut lobby = Lobby::new(listener, node.config.workers_expected as usize);
    loop {
        let (stream, peer, seat) = lobby.next().await;
        let (node, acceptor, forwarded) = (node.clone(), acceptor.clone(), forwarded.clone());
        tokio::spawn(async move {
            let caller = seat.unless_evicted(acceptor.accept(stream)).await;
            seat.leave();
            match caller {
                Some(Ok(Caller::Worker(hello, link))) => attend(&node, &hello, link).await,
                Some(Ok(Caller::Coordinator(stream))) => crate::api::converse(stream, forwarded).await,
                Some(Err(Error::Refused(reason))) => warn!(%peer, "refused a worker: {reason}"),
                Some(Err(error)) => debug!(%peer, %error, "turned away a stranger"),
                None => {}
            }
        });
    }
}

/// Serves one worker's link until it breaks.
async fn attend(node: &Node, hello: &Hello, Link { mut sender, mut receiver, received }: Link) {
    let orders_max = ORDERS_EXTRA_MAX + ORDERS_PER_SLICE_MAX * node.config.slices_per_worker_max as usize;
    let (outbox, mut queue) = mpsc::channel(orders_max);
    let follower = Follower { outbox, hang_up: CancellationToken::new(), received };
    let mut following: Option<Following> = None;

    let announce = async {
        let mut leadership = node.leadership.subscribe();
        loop {
            let epoch = leadership.borrow_and_update().as_ref().map(|leader| leader.term.epoch());
            let _ = follower.outbox.send(Down::Leads(epoch)).await;
            let _ = leadership.changed().await;
        }
    };
    let speak = async {
        let mut messages = Vec::new();
        loop {
            queue.recv_many(&mut messages, ORDERS_PER_WRITE_MAX).await;
            messages.drain(..).try_for_each(|message| sender.queue(&message))?;
            sender.flush().await?;
        }
    };
    let listen = async {
        let mut counted = node.reach.count();
        loop {
            match (receiver.receive().await?, &following) {
                (Up::Report(report), Some(Following { leader, link })) => leader.handle(Event::Report(*link, report)),
                (Up::Report(_), None) => {}
                (Up::Orphaned(is_orphaned), _) => counted.set_led(!is_orphaned),
                (Up::Follows(epoch), _) => {
                    drop(following.take());
                    let leader = node.leader().filter(|leader| leader.term.epoch() == epoch);
                    following = leader.map(|leader| Following { link: leader.join(hello, follower.clone()), leader });
                }
            }
        }
    };
    let Err(error): Result<Infallible, Error> = tokio::select! {
        ended = announce => ended,
        ended = speak => ended,
        ended = listen => ended,
        () = follower.hang_up.cancelled() => Err(Error::Refused("the leader hung up".into())),
    };
    if following.is_some() {
        warn!(worker = hello.name, %error, "a worker is gone");
    }
}

/// A worker's place in one term. The leader hears when it is dropped.
struct Following {
    leader: Arc<Leader>,
    link: LinkId,
}

impl Drop for Following {
    fn drop(&mut self) {
        self.leader.leave(self.link);
    }
}
