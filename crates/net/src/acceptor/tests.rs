//! Joining with a token, over real sockets.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::*;
use crate::credentials::{JOINED_LIFETIME, JoinToken, JoinTokens, PublicKey, rotation};
use crate::joiner::Joiner;
use crate::link::{Connector, dial};

const PATIENCE: Duration = Duration::from_secs(240);
const ROTATION: [Step; 3] = [|dir| rotation::begin(dir, 30), rotation::switch, rotation::finish];

type Step = fn(&Path) -> Result<(), credentials::Error>;

/// One coordinator's port, and a machine that has only `worker/ca.pem` and a token.
struct Rig {
    operator: TempDir,
    machine: TempDir,
    listener: TcpListener,
    acceptor: Acceptor,
    revoked: watch::Sender<BTreeSet<String>>,
}

/// The coordinator's end of a link.
struct Accepted {
    hello: Hello,
    admission: Admission,
    /// How many connections it took.
    connections: usize,
}

impl Rig {
    fn new() -> (Self, JoinToken) {
        let [operator, machine] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        credentials::create(operator.path()).unwrap();
        let (listener, revoked) = (crate::listen(([127, 0, 0, 1], 0).into()).unwrap(), watch::Sender::default());
        let rig = Rig { acceptor: acceptor(operator.path(), &revoked), operator, machine, listener, revoked };
        rig.copy_authorities();
        let token = rig.add_token();
        (rig, token)
    }

    fn restart(&mut self) {
        self.acceptor = acceptor(self.operator.path(), &self.revoked);
    }

    fn copy_authorities(&self) {
        fs::create_dir_all(self.machine.path().join("worker")).unwrap();
        fs::copy(self.operator.path().join("worker/ca.pem"), self.machine.path().join("worker/ca.pem")).unwrap();
    }

    fn change_list<T>(&self, change: impl FnOnce(&mut JoinTokens) -> T) -> T {
        let mut list = JoinTokens::load(self.operator.path()).unwrap();
        let result = change(&mut list);
        list.save(self.operator.path()).unwrap();
        result
    }

    /// Lists a new token, and gives it to the machine.
    fn add_token(&self) -> JoinToken {
        let token = self.change_list(|list| list.add("").unwrap());
        fs::write(self.machine.path().join("token"), token.reveal()).unwrap();
        token
    }

    fn address(&self) -> String {
        self.listener.local_addr().unwrap().to_string()
    }

    /// A new process on the machine.
    fn joiner(&self) -> Joiner {
        Joiner::new(self.machine.path(), &self.machine.path().join("token"), "spot").unwrap()
    }

    async fn join(&self, joiner: &Joiner, name: &str) -> Result<Accepted, Error> {
        self.serve(joiner.dial(&self.address(), &hello(name), 1024)).await
    }

    async fn dial(&self, connector: &Connector, hello: &Hello) -> Result<Accepted, Error> {
        self.serve(dial(connector, &self.address(), hello, 1024)).await
    }

    fn ordinary(&self, name: &str) -> Connector {
        Connector::new(&workers::identity(self.operator.path(), name).unwrap()).unwrap()
    }

    /// Accepts connections until `dialling` has a link, or fails.
    async fn serve(&self, dialling: impl Future<Output = Result<Link, Error>>) -> Result<Accepted, Error> {
        let accepting = async {
            let mut connections = 0;
            loop {
                connections += 1;
                match self.acceptor.accept(self.listener.accept().await?.0).await {
                    Ok(Caller::Worker(hello, _, admission)) => return Ok(Accepted { hello, admission, connections }),
                    Ok(Caller::Coordinator(_)) => panic!("taken for a coordinator"),
                    Ok(Caller::Certified | Caller::Mirror(_)) | Err(_) => {}
                }
            }
        };
        Ok(soon(async { tokio::try_join!(Box::pin(dialling), Box::pin(accepting)) }).await?.1)
    }
}

fn acceptor(dir: &Path, revoked: &watch::Sender<BTreeSet<String>>) -> Acceptor {
    Acceptor::new(&credentials::coordinator(dir).unwrap(), Admissions::new(dir, revoked.subscribe(), 0)).unwrap()
}

fn hello(name: &str) -> Hello {
    Hello { name: name.into(), host: "h".into(), kernels: "portable".into(), release: "1".into(), ..Hello::default() }
}

async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("the wait has taken minutes")
}

#[track_caller]
fn assert_fails<T>(result: Result<T, Error>, words: &str) {
    let error = result.err().expect("the worker was let in").to_string();
    assert!(error.contains(words), "{error}");
}

#[tokio::test]
async fn the_certificate_and_not_the_hello_says_whether_a_worker_is_transient() {
    let (rig, _) = Rig::new();
    assert!(rig.join(&rig.joiner(), "spot").await.unwrap().hello.is_transient);
    let claim = Hello { is_transient: true, ..hello("base") };
    assert!(!rig.dial(&rig.ordinary("base"), &claim).await.unwrap().hello.is_transient);
}

#[tokio::test]
async fn a_token_takes_no_label_that_is_revoked_or_malformed() {
    let (rig, token) = Rig::new();
    let name = rig.join(&rig.joiner(), "spot").await.unwrap().hello.name;
    rig.revoked.send_replace(["thief".to_owned()].into());
    for (label, words) in
        [("thief", "revoked"), ("..", "URL"), (&token.id(), "join token"), (&name, "cannot be a name")]
    {
        assert_fails(rig.join(&rig.joiner(), label).await, words);
    }
}

/// At each restart another holder of the token comes first, under the same label. So does one that had the label earlier.
#[tokio::test]
async fn no_token_takes_another_workers_name() {
    let (mut rig, _) = Rig::new();
    let (former, owner) = (rig.joiner(), rig.joiner());
    drop(rig.join(&former, "spot").await.unwrap());
    let name = rig.join(&owner, "spot").await.unwrap().hello.name;
    assert_eq!(tutti_protocol::label_of(&name), Some("spot"));
    let no_step: Step = |_| Ok(());
    for step in [no_step; 2].into_iter().chain(ROTATION) {
        step(rig.operator.path()).unwrap();
        rig.copy_authorities();
        rig.restart();
        let mut links = Vec::new();
        for joiner in [&rig.joiner(), &owner, &former] {
            links.push(rig.join(joiner, "spot").await.unwrap());
        }
        links.push(rig.dial(&rig.ordinary("spot"), &hello("spot")).await.unwrap());
        assert_eq!([&*links[1].hello.name, &*links[3].hello.name], [&*name, "spot"]);
        assert_eq!(BTreeSet::from_iter(links.iter().map(|link| &link.hello.name)).len(), 4);
        for link in &links {
            let shut_out = tokio::time::timeout(Duration::ZERO, link.admission.until_shut_out()).await;
            assert!(shut_out.is_err(), "{shut_out:?}");
        }
    }
}

#[tokio::test]
async fn a_joined_worker_that_is_revoked_by_its_name_or_its_label_stays_out_after_a_restart() {
    for is_by_label in [false, true] {
        let (rig, _) = Rig::new();
        let link = rig.join(&rig.joiner(), "spot").await.unwrap();
        rig.revoked.send_replace([if is_by_label { "spot".into() } else { link.hello.name.clone() }].into());
        assert!(soon(link.admission.until_shut_out()).await.contains("revoked"));
        assert_fails(rig.join(&rig.joiner(), "spot").await, "revoked");
        for other in ["spo", "spot-2"] {
            rig.join(&rig.joiner(), other).await.unwrap();
        }
        assert_eq!(rig.dial(&rig.ordinary("spot"), &hello("spot")).await.is_ok(), !is_by_label);
    }
}

#[tokio::test]
async fn a_withdrawn_token_ends_links_and_certificates_and_its_successor_needs_no_restart() {
    let (rig, first) = Rig::new();
    let joiner = rig.joiner();
    let link = rig.join(&joiner, "spot").await.unwrap();
    rig.revoked.send_replace([first.id()].into());
    assert!(soon(link.admission.until_shut_out()).await.contains("withdrawn"));
    assert_fails(rig.join(&joiner, "spot").await, "withdrawn for good");

    let second = rig.add_token();
    let link = rig.join(&joiner, "spot").await.unwrap();
    rig.change_list(|list| list.remove(&second.id()).unwrap());
    rig.acceptor.admissions.reload_join_tokens().await;
    assert!(soon(link.admission.until_shut_out()).await.contains("withdrawn"));
    assert_fails(rig.join(&joiner, "spot").await, "wrong or withdrawn");
}

#[tokio::test]
async fn a_certificate_is_renewed_only_when_it_is_old_or_its_coordinator_has_restarted() {
    let (mut rig, _) = Rig::new();
    let joiner = rig.joiner();
    fs::remove_file(rig.machine.path().join("token")).unwrap();
    let connections = async |rig: &Rig| rig.join(&joiner, "spot").await.unwrap().connections;
    assert_eq!([connections(&rig).await, connections(&rig).await], [2, 1]);
    tokio::time::pause();
    tokio::time::advance(JOINED_LIFETIME).await;
    tokio::time::resume();
    assert_eq!([connections(&rig).await, connections(&rig).await], [2, 1]);
    rig.restart();
    assert_eq!([connections(&rig).await, connections(&rig).await], [3, 1]);
}

#[tokio::test]
async fn the_dearest_reconnection_fits_the_byte_budget() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (mut rig, _) = Rig::new();
    let (relay, coordinator) = (crate::listen(([127, 0, 0, 1], 0).into()).unwrap(), rig.address());
    let address = relay.local_addr().unwrap().to_string();
    let (count, mut counts) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        loop {
            let (mut from_worker, mut to_worker) = relay.accept().await.unwrap().0.into_split();
            let (mut from, mut to) = TcpStream::connect(&coordinator).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from, &mut to_worker).await });
            let mut bytes = [0; 4096];
            while let Ok(length @ 1..) = from_worker.read(&mut bytes).await {
                count.send(length).unwrap();
                let _ = to.write_all(&bytes[..length]).await;
            }
        }
    });
    let (joiner, hello) = (rig.joiner(), hello(&"n".repeat(64)));
    for (has_restarted, bytes_max) in [(false, 1700), (false, 1200), (true, 2900)] {
        if has_restarted {
            rig.restart();
        }
        rig.serve(joiner.dial(&address, &hello, 1024)).await.unwrap();
        let bytes: usize = std::iter::from_fn(|| counts.try_recv().ok()).sum();
        println!("{bytes} bytes");
        assert!((1..bytes_max).contains(&bytes));
    }
}

#[tokio::test]
async fn a_joined_certificate_expires_and_passes_for_no_other_kind() {
    let (rig, token) = Rig::new();
    rig.acceptor.admissions.reload_join_tokens().await;
    let (public_key, private_key) = PublicKey::generate().unwrap();
    let connector = |protocol, age: Duration| {
        let signed_at = OffsetDateTime::now_utc() - age;
        let pem = rig.acceptor.join_authority.certify("coordinator.tutti", &token.id(), &public_key, signed_at);
        let identity = workers::identity_with(rig.machine.path(), &pem.unwrap(), &private_key).unwrap();
        Connector::offering(protocol, move || Ok(identity.client_config()?)).unwrap()
    };
    let own = hello("coordinator.tutti");
    assert!(rig.dial(&connector(Some(ALPN_JOINED), Duration::ZERO), &own).await.unwrap().hello.is_transient);
    assert_fails(rig.dial(&connector(Some(ALPN_JOINED), Duration::ZERO), &hello("other")).await, "the certificate of");
    for (protocol, age) in [(Some(ALPN_JOINED), 2 * JOINED_LIFETIME), (None, Duration::ZERO)] {
        assert!(matches!(rig.dial(&connector(protocol, age), &own).await, Err(Error::Io(_))));
    }
    for protocol in [None, Some(ALPN_JOIN), Some(ALPN_JOINED)] {
        let dir = rig.machine.path().to_owned();
        let anonymous = Connector::offering(protocol, move || workers::anonymous_config(&dir)).unwrap();
        assert!(matches!(rig.dial(&anonymous, &own).await, Err(Error::Io(_))));
    }
}

#[tokio::test]
async fn the_token_goes_to_no_other_clusters_coordinator_and_to_no_worker() {
    let ((mut rig, _), (other, _)) = (Rig::new(), Rig::new());
    let worker = workers::identity(rig.operator.path(), "coordinator.tutti").unwrap();
    for impostor in [credentials::coordinator(other.operator.path()).unwrap(), worker] {
        rig.acceptor = Acceptor::new(&impostor, rig.acceptor.admissions.clone()).unwrap();
        let (joiner, address, hello) = (rig.joiner(), rig.address(), hello("spot"));
        let shaking = async { rig.acceptor.shake_hands(rig.listener.accept().await?.0).await };
        let (link, stream) = soon(async { tokio::join!(Box::pin(joiner.dial(&address, &hello, 1024)), shaking) }).await;
        assert_fails(link, "invalid peer certificate");
        assert!(stream.is_err());
    }
}

#[tokio::test]
async fn a_joined_worker_follows_a_rotation_whichever_side_takes_each_step_first() {
    for is_worker_first in [false, true] {
        let (mut rig, _) = Rig::new();
        let joiner = rig.joiner();
        for step in ROTATION {
            step(rig.operator.path()).unwrap();
            for is_workers_turn in [is_worker_first, !is_worker_first] {
                if is_workers_turn {
                    rig.copy_authorities()
                } else {
                    rig.restart()
                }
                assert!(rig.join(&joiner, "spot").await.unwrap().hello.is_transient);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_hundred_and_twelve_workers_join_at_once() {
    const WORKERS: usize = 512;
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let (rig, _) = Rig::new();
    let (mut workers, mut callers) = (JoinSet::new(), JoinSet::new());
    for number in 0..WORKERS {
        let (joiner, address) = (rig.joiner(), rig.address());
        workers.spawn(async move { joiner.dial(&address, &hello(&format!("spot-{number}")), 1024).await.map(drop) });
    }
    for _ in 0..2 * WORKERS {
        let (acceptor, (stream, _)) = (rig.acceptor.clone(), soon(rig.listener.accept()).await.unwrap());
        callers.spawn(async move { matches!(acceptor.accept(stream).await, Ok(Caller::Worker(..))) });
    }
    soon(workers.join_all()).await.into_iter().for_each(Result::unwrap);
    assert_eq!(soon(callers.join_all()).await.into_iter().filter(|&is_worker| is_worker).count(), WORKERS);
}
