//! The port for nodes: workers' links, which outlive terms, and requests that standbys forward.
//!
//! All links share one thread. Their reports are tiny and queue for the same lock, so more threads would spend their
//! time waking each other. Handshakes and forwarded uploads are real work, and go to the daemon's other threads.

use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use anyhow::Context;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};
use tracing::{debug, warn};
use tutti_net::host::abort;
use tutti_net::{Acceptor, Caller, Error, Link, Lobby};
use tutti_protocol::{Down, Hello, RecentReplies, Up};
use tutti_scheduler::{Event, LinkId};

use crate::api::Standbys;
use crate::leader::{Follower, Leader};
use crate::links_thread::LinksThread;
use crate::node::Node;

/// A worker that has this many orders unread is cut off. One round of the largest batch gives it far fewer, and an order
/// takes little memory of its own, since inputs are shared.
const ORDERS_MAX: usize = 1 << 16;
/// Once a link has written this much, the others get a turn. So when a batch starts, every worker is sent its first
/// slice's input before any is sent its last.
const TURN_BYTES: usize = 4 << 10;

/// Serves the port until the guard is dropped.
pub(crate) fn start(node: Arc<Node>, acceptor: Acceptor) -> anyhow::Result<DropGuard> {
    let address = node.options.listen;
    let listener = tutti_net::listen(address).with_context(|| format!("cannot listen on {address}"))?;
    let (runtime, stop) = (Builder::new_current_thread().enable_all().build()?, CancellationToken::new());
    let serving = stop.clone().run_until_cancelled_owned(serve(node, listener, acceptor, Handle::current()));
    // No worker could reach a coordinator without this thread, so a panic in it ends the process.
    let run = move || catch_unwind(AssertUnwindSafe(|| runtime.block_on(serving))).unwrap_or_else(|_| abort());
    std::thread::Builder::new().name("links".into()).spawn(run)?;
    Ok(stop.drop_guard())
}

async fn serve(node: Arc<Node>, listener: TcpListener, acceptor: Acceptor, other_threads: Handle) {
    let standbys = Standbys::new(crate::api::routes(node.clone()));
    // Every worker dials at once when a coordinator starts.
    let mut lobby = Lobby::new(listener, node.config.workers_expected as usize);
    loop {
        let (stream, peer, ticket) = lobby.next().await;
        let (node, acceptor, standbys) = (node.clone(), acceptor.clone(), standbys.clone());
        let links = Handle::current();
        // The handshake runs on the other threads, and only an authenticated worker gets a task on this one. In a flood
        // of connections, tasks would be made faster than one thread could end them.
        other_threads.spawn(async move {
            match ticket.unless_evicted(acceptor.accept(stream)).await {
                Some(Ok(Caller::Worker(hello, link))) => {
                    links.spawn(async move { serve_worker(&node, &hello, *link).await });
                }
                Some(Ok(Caller::Coordinator(stream))) => standbys.serve(stream, ticket).await,
                Some(Err(Error::Refused(reason))) => warn!(%peer, "refused a worker: {reason}"),
                Some(Err(error)) => debug!(%peer, %error, "turned away a stranger"),
                None => {}
            }
        });
    }
}

/// Serves one worker's link until it breaks.
async fn serve_worker(node: &Node, hello: &Hello, link: Link) {
    let Link { mut sender, mut receiver, received, peer, .. } = link;
    let entry = node.workers.add(&hello.name, peer.expires);
    let (outbox, mut queue) = mpsc::channel(ORDERS_MAX);
    let follower = Follower { outbox, hang_up: CancellationToken::new() };
    let mut following: Option<Following> = None;

    // Three loops run side by side: one tells the worker which ledger this coordinator keeps and whether it leads, one
    // writes the queued messages, and one reads the worker's.
    let announce = async {
        let mut leadership = node.leadership.subscribe();
        let mut ledger_identity = node.ledger_identity.subscribe();
        loop {
            let ledger = *ledger_identity.borrow_and_update();
            if let Some(ledger) = ledger {
                let _ = follower.outbox.send(Down::Ledger(ledger)).await;
            }
            let epoch = leadership.borrow_and_update().as_ref().map(|leader| leader.term.epoch());
            let _ = follower.outbox.send(Down::Leads(epoch)).await;
            tokio::select! {
                _ = leadership.changed() => {}
                _ = ledger_identity.changed() => {}
            }
        }
    };
    let write = async {
        loop {
            sender.queue(&queue.recv().await.expect("the follower holds the queue open"))?;
            if queue.is_empty() || sender.queued_bytes() >= TURN_BYTES {
                sender.flush().await?;
                tokio::task::yield_now().await;
            }
        }
    };
    let read = async {
        let mut recent_replies = RecentReplies::default();
        let deliver = |report, following: &Option<Following>| {
            if let Some(Following { leader, link }) = following {
                leader.handle(Event::Report { link: *link, report, bytes: received.take() });
            }
        };
        loop {
            match (receiver.receive().await?, &following) {
                (Up::Report(report), following) => {
                    recent_replies.remember(&report);
                    deliver(report, following);
                }
                (Up::Delta(delta), following) => match recent_replies.decode(delta) {
                    Some(report) => deliver(report, following),
                    None => return Err(Error::Refused("a reply does not match its digest".into())),
                },
                (Up::KnownTag(known), following) => match recent_replies.decode_tag(known) {
                    Some(report) => deliver(report, following),
                    None => return Err(Error::Refused("a report names a tag that was never sent".into())),
                },
                (Up::LedIn(epoch), _) => entry.update(|link| link.led_in = epoch),
                (Up::LedgerConflict(conflict), _) => entry.update(|link| link.conflict = conflict),
                (Up::Follows(epoch), _) => {
                    drop(following.take());
                    received.take();
                    let leader = node.leader().filter(|leader| leader.term.epoch() == epoch);
                    following = leader.map(|leader| {
                        let link = leader.join(hello, follower.clone(), LinksThread(Handle::current()));
                        Following { link, leader }
                    });
                }
            }
        }
    };
    let revocation = async { _ = node.credentials.revoked().wait_for(|revoked| revoked.contains(&hello.name)).await };
    let Err(error): Result<Infallible, Error> = tokio::select! {
        // Once a worker is revoked, nothing more is read from it or written to it.
        biased;
        () = revocation => Err(Error::Refused("it is revoked".into())),
        () = entry.replaced.cancelled() => Err(Error::Refused("later links have its name".into())),
        () = follower.hang_up.cancelled() => Err(Error::Refused("the leader hung up".into())),
        ended = announce => ended,
        ended = write => ended,
        ended = read => ended,
    };
    if following.is_some() {
        warn!(worker = hello.name, %error, "a worker is gone");
    }
}

/// A worker's membership of one term. Dropping it tells the leader that the worker has left.
struct Following {
    leader: Arc<Leader>,
    link: LinkId,
}

impl Drop for Following {
    fn drop(&mut self) {
        self.leader.leave(self.link);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;

    /// There are more links than the runtime serves between two looks at its sockets.
    #[test]
    fn catching_up_reads_every_report_that_has_arrived() {
        const LINKS: usize = 200;
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let (links_thread, read) = (LinksThread(runtime.handle().clone()), Arc::new(AtomicUsize::new(0)));
        let mut workers = Vec::new();
        for _ in 0..LINKS {
            let ((worker, link), read) = (UnixStream::pair().unwrap(), read.clone());
            link.set_nonblocking(true).unwrap();
            workers.push(worker);
            runtime.spawn(async move {
                let mut link = tokio::net::UnixStream::from_std(link).unwrap();
                while link.read_u8().await.is_ok() {
                    read.fetch_add(1, SeqCst);
                }
            });
        }
        for round in 1..=3 {
            workers.iter_mut().for_each(|worker| worker.write_all(&[0; 3]).unwrap());
            // It begins outside the links' runtime, as a leader's call does, and while the reports still wait.
            let mut catching_up = Box::pin(links_thread.catch_up());
            assert!(catching_up.as_mut().now_or_never().is_none());
            runtime.block_on(catching_up);
            assert_eq!(read.load(SeqCst), round * 3 * LINKS);
        }
    }
}
