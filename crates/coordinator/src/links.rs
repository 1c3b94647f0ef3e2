//! The port for nodes: workers' links, which outlive terms, requests that standbys forward, and calls to the mirror.
//!
//! Links are dealt out to the [`LinkThreads`]. Calls to the mirror go to the ledger's threads, and handshakes and forwarded
//! uploads to the daemon's other threads.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use anyhow::Context;
use futures::FutureExt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::sync::{CancellationToken, DropGuard};
use tracing::{debug, warn};
use tutti_net::host::abort;
use tutti_net::{Acceptor, Admission, Caller, Error, Link, Lobby};
use tutti_protocol::{Bundle, Down, Hello, Order, RecentReplies, Report, Up};
use tutti_scheduler::LinkId;
use tutti_store::Endpoint;

use crate::api::Standbys;
use crate::leader::{Follower, Leader, News};
use crate::link_threads::LinkThreads;
use crate::node::Node;
use crate::options::Options;
use crate::sent_bytes::Uncharged;

/// A worker that has this many lists of orders unread is cut off. One round of the largest batch gives it far fewer, and an
/// order takes little memory of its own, since inputs are shared.
const ORDERS_MAX: usize = 1 << 16;
/// Once a link has written this much, the others get a turn. So when a batch starts, every worker is sent its first
/// slice's input before any is sent its last.
const TURN_BYTES: usize = 4 << 10;
/// A link is not read while its reports take this much memory in the scheduler's inbox. So a worker that floods the leader
/// holds up only itself.
const UNHANDLED_BYTES_MAX: usize = 256 << 10;

/// What workers and standbys are served by.
#[derive(Clone)]
pub(crate) struct Served {
    node: Arc<Node>,
    standbys: Standbys,
}

impl Served {
    pub fn new(node: Arc<Node>) -> Self {
        let routes = crate::api::routes(node.clone()).merge(crate::lending::routes(node.keyring.clone()));
        Served { standbys: Standbys::new(routes), node }
    }
}

/// A mirror, and the threads on which it answers.
type Mirror = (Arc<dyn Endpoint>, Handle);

/// Serves the port until the guard is dropped. The mirror answers at once, and any other caller waits for `served`.
pub(crate) fn start(
    options: &Options,
    acceptor: Acceptor,
    mirror: Mirror,
    served: watch::Receiver<Option<Served>>,
) -> anyhow::Result<DropGuard> {
    let address = options.listen;
    let listener = tutti_net::listen(address).with_context(|| format!("cannot listen on {address}"))?;
    // Every worker dials at once when a coordinator starts.
    let lobby = Lobby::new(listener, options.workers as usize);
    let stop = CancellationToken::new();
    let guard = stop.clone().drop_guard();
    let threads = LinkThreads::start(options.workers as usize, &stop)?;
    let serving = serve(lobby, acceptor, mirror, served, threads.clone(), Handle::current());
    let serving = AssertUnwindSafe(serving).catch_unwind();
    // No worker could reach a coordinator without this task, so a panic in it ends the process.
    threads.0[0].spawn(serving.map(|ended| ended.unwrap_or_else(|_| abort())));
    Ok(guard)
}

async fn serve(
    mut lobby: Lobby,
    acceptor: Acceptor,
    mirror: Mirror,
    served: watch::Receiver<Option<Served>>,
    threads: LinkThreads,
    other_threads: Handle,
) {
    for links in threads.0.iter().cycle() {
        let (stream, peer, ticket) = lobby.next().await;
        // The thread that serves a link must also be the one that polls its socket.
        let Ok(stream) = stream.into_std().and_then(|stream| {
            let _entered = links.enter();
            TcpStream::from_std(stream)
        }) else {
            continue;
        };
        let (acceptor, (mirror, ledger_threads), mut served) = (acceptor.clone(), mirror.clone(), served.clone());
        let (links, threads) = (links.clone(), threads.clone());
        // The handshake runs on the other threads, and only an authenticated worker gets a task on these. In a flood
        // of connections, tasks would be made faster than one thread could end them.
        other_threads.spawn(async move {
            let started = ticket.unless_evicted(async move { served.wait_for(Option::is_some).await.ok()?.clone() });
            match ticket.unless_evicted(acceptor.accept(stream)).await {
                Some(Ok(Caller::Mirror(stream))) => {
                    ticket.leave();
                    ledger_threads.spawn(tutti_store::remote::serve(stream, mirror));
                }
                Some(Ok(Caller::Worker(hello, link, admission))) => {
                    let Some(Served { node, .. }) = started.await.flatten() else { return };
                    links.spawn(async move { serve_worker(&node, &hello, *link, &admission, &threads).await });
                }
                Some(Ok(Caller::Coordinator(stream))) => {
                    let Some(Served { standbys, .. }) = started.await.flatten() else { return };
                    standbys.serve(stream, ticket).await;
                }
                Some(Err(Error::Refused(reason))) => warn!(%peer, "refused a worker: {reason}"),
                Some(Err(error)) => debug!(%peer, %error, "turned away a stranger"),
                Some(Ok(Caller::Certified)) | None => {}
            }
        });
    }
}

/// Serves one worker's link until it breaks.
async fn serve_worker(node: &Node, hello: &Hello, link: Link, admission: &Admission, threads: &LinkThreads) {
    let Link { mut sender, mut receiver, received, peer, .. } = link;
    // A joined worker depends on the nodes' authority only to verify this coordinator.
    let authority_expires = if hello.is_transient { node.credentials.own_expiry } else { peer.expires };
    let entry = node.workers.add(&hello.name, authority_expires);
    let (outbox, mut queue) = mpsc::channel(ORDERS_MAX);
    let follower = Follower { outbox, hang_up: CancellationToken::new() };
    let mut following: Option<Following> = None;

    // Three loops run side by side: one tells the worker which ledger this coordinator keeps and whether it leads, one
    // writes the queued messages, and one reads the worker's.
    let announce = async {
        let mut leadership = node.leadership.subscribe();
        let mut ledger_id = node.ledger_id.subscribe();
        loop {
            let ledger = *ledger_id.borrow_and_update();
            if let Some(ledger) = ledger {
                let _ = follower.outbox.send(vec![Down::Ledger(ledger)]).await;
            }
            let epoch = leadership.borrow_and_update().as_ref().map(|leader| leader.term.epoch());
            let _ = follower.outbox.send(vec![Down::Leads(epoch)]).await;
            tokio::select! {
                _ = leadership.changed() => {}
                _ = ledger_id.changed() => {}
            }
        }
    };
    let write = async {
        loop {
            let mut queued = VecDeque::from(queue.recv().await.expect("the follower holds the queue open"));
            while let Some(message) = next_message(&mut queued) {
                sender.queue(&message)?;
                if (queued.is_empty() && queue.is_empty()) || sender.queued_bytes() >= TURN_BYTES {
                    sender.flush().await?;
                    tokio::task::yield_now().await;
                }
            }
        }
    };
    let read = async {
        let (mut recent_replies, mut uncharged) = (RecentReplies::default(), Uncharged::default());
        let room = Arc::new(Semaphore::new(UNHANDLED_BYTES_MAX));
        loop {
            // The reports that came together go to the scheduler together.
            let (mut next, mut reports) = (Some(receiver.receive().await?), Vec::new());
            while let Some(message) = next {
                let bytes = receiver.last_frame_bytes() as u64;
                match message {
                    Up::Report(report) => recent_replies.remember(&reports.push_mut((report, bytes)).0),
                    Up::Delta(delta) => match recent_replies.decode(delta) {
                        Some(report) => reports.push((report, bytes)),
                        None => return Err(Error::Refused("a reply does not match its digest".into())),
                    },
                    Up::KnownTag(known) => match recent_replies.decode_tag(known) {
                        Some(report) => reports.push((report, bytes)),
                        None => return Err(Error::Refused("a report names a tag that was never sent".into())),
                    },
                    Up::LedIn(epoch) => entry.note_led_in(epoch),
                    Up::ServesAnother(does) => entry.note_serves_another(does),
                    Up::Follows(epoch) => {
                        drop(following.take());
                        reports.clear();
                        received.take();
                        uncharged = Uncharged::default();
                        let leader = node.leader().filter(|leader| leader.term.epoch() == epoch);
                        following = leader
                            .map(|leader| Following { link: leader.join(hello, follower.clone(), threads), leader });
                    }
                }
                next = receiver.receive_buffered()?;
            }
            if let Some(Following { leader, link }) = following.as_ref().filter(|_| !reports.is_empty()) {
                uncharged.charge(received.take(), &mut reports);
                let bytes: u64 = reports.iter().map(|(_, bytes)| bytes).sum();
                let memory = (bytes as usize + reports.capacity() * size_of::<Report>()).min(UNHANDLED_BYTES_MAX);
                let _room = room.clone().acquire_many_owned(memory as u32).await.expect("it is never closed");
                leader.post(News::Reports { link: *link, reports, _room });
            }
        }
    };
    let Err(error): Result<Infallible, Error> = tokio::select! {
        // Once a worker is shut out, nothing more is read from it or written to it.
        biased;
        why = admission.until_shut_out() => Err(Error::Refused(why.into())),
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

/// The next message to write. Assignments that follow each other are bundled, up to a turn's worth of inputs.
fn next_message(queued: &mut VecDeque<Down>) -> Option<Down> {
    let (mut assignments, mut input_bytes) = (Vec::new(), 0);
    while input_bytes < TURN_BYTES
        && let Some(Down::Order(Order::Assign(next))) =
            queued.pop_front_if(|it| matches!(it, Down::Order(Order::Assign(_))))
    {
        input_bytes += next.input.as_ref().map_or(0, |input| input.len());
        assignments.push(next);
    }
    if assignments.is_empty() { queued.pop_front() } else { Some(Down::Bundle(Bundle::new(assignments))) }
}

/// A worker's membership of one term. Dropping it tells the leader that the worker has left.
struct Following {
    leader: Arc<Leader>,
    link: LinkId,
}

impl Drop for Following {
    fn drop(&mut self) {
        self.leader.post(News::Left(self.link));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use tokio::io::AsyncReadExt;
    use tokio::runtime::Builder;
    use tutti_net::{Admissions, credentials};
    use tutti_store::remote::{Remote, Tls};

    use super::*;

    struct ThreadName;

    #[async_trait::async_trait]
    impl Endpoint for ThreadName {
        async fn call(&self, _: bytes::Bytes) -> Result<bytes::Bytes, tutti_store::Fault> {
            Ok(std::thread::current().name().unwrap_or_default().to_owned().into())
        }
    }

    #[tokio::test]
    async fn the_mirror_answers_on_threads_that_serve_no_client() {
        let folder = tempfile::tempdir().unwrap();
        let dir = &folder.path().join("credentials");
        credentials::create(dir).unwrap();
        let (tls, admissions) =
            (Tls::load(dir).unwrap(), Admissions::new(dir, watch::Sender::default().subscribe(), 0));
        let acceptor = Acceptor::new(&credentials::coordinator(dir).unwrap(), admissions).unwrap();
        let listener = tutti_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let remote = Remote::new(listener.local_addr().unwrap().to_string(), tls.clone());
        let ((ledger_threads, _run), (_node, served)) = (crate::ledger_threads::start().unwrap(), watch::channel(None));
        let (acceptor, links) = (acceptor.with_mirror(tls.server_config()), LinkThreads([Handle::current()].into()));
        let mirror: Mirror = (Arc::new(ThreadName), ledger_threads);
        tokio::spawn(serve(Lobby::new(listener, 0), acceptor, mirror, served, links, Handle::current()));
        assert_eq!(remote.call("heartbeat".into()).await.unwrap(), "ledger");
    }

    /// There are more links than the runtime serves between two looks at its sockets.
    #[test]
    fn catching_up_reads_every_report_that_has_arrived() {
        const LINKS: usize = 200;
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let (links_thread, read) = (LinkThreads([runtime.handle().clone()].into()), Arc::new(AtomicUsize::new(0)));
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
