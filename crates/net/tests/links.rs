//! Who gets a link, and what a link makes of bad bytes.

use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tutti_net::credentials::{self, Identity, rotation, workers};
use tutti_net::{Acceptor, Admissions, Caller, Connector, Error, Receiver, Sender, dial};
use tutti_protocol::{Down, Hello, Inventory, PROTOCOL_VERSION, Report, Up};

#[derive(Clone, Copy)]
enum Role {
    Worker,
    Coordinator,
}

struct Cluster(TempDir);

impl Cluster {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        credentials::create(dir.path()).unwrap();
        Cluster(dir)
    }

    fn identity(&self, role: Role) -> Identity {
        match role {
            Role::Worker => workers::identity(self.0.path(), "w1").unwrap(),
            Role::Coordinator => credentials::coordinator(self.0.path()).unwrap(),
        }
    }

    fn connector(&self, role: Role) -> Connector {
        Connector::new(&self.identity(role)).unwrap()
    }

    fn accept_one(&self, role: Role) -> (String, JoinHandle<Result<Caller, Error>>) {
        accept_one(&self.identity(role))
    }
}

fn accept_one(identity: &Identity) -> (String, JoinHandle<Result<Caller, Error>>) {
    let acceptor =
        Acceptor::new(identity, Admissions::new("unread".as_ref(), watch::Sender::default().subscribe(), 0)).unwrap();
    let listener = tutti_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (address, tokio::spawn(async move { acceptor.accept(listener.accept().await?.0).await }))
}

/// What the worker sends in order to join the coordinator under `name`, or why it cannot.
async fn join(coordinator: &Identity, worker: &Identity, name: &str) -> Result<u64, Error> {
    let (address, caller) = accept_one(coordinator);
    let hello = Hello { name: name.into(), ..hello() };
    let _link = dial(&Connector::new(worker).unwrap(), &address, &hello, 1024).await?;
    let Caller::Worker(_, link, _) = caller.await.unwrap()? else { panic!("taken for a coordinator") };
    Ok(link.received.take())
}

/// The nodes' credentials, with a certificate for the workers' role that names no worker.
fn write_credentials_for_roles(dir: &std::path::Path) {
    use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

    credentials::create(dir).unwrap();
    std::fs::remove_dir_all(dir.join("authority")).unwrap();
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Tutti nodes");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    for (role, purposes) in [("worker", vec![ClientAuth]), ("coordinator", vec![ClientAuth, ServerAuth])] {
        let mut params = CertificateParams::new([format!("{role}.tutti")]).unwrap();
        params.distinguished_name.push(DnType::CommonName, "Tutti");
        params.extended_key_usages = purposes;
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate().unwrap();
        let certificate = params.signed_by(&key, &authority).unwrap();
        for (file, pem) in
            [("ca.pem", authority.pem()), ("cert.pem", certificate.pem()), ("key.pem", key.serialize_pem())]
        {
            std::fs::write(dir.join(role).join(file), pem).unwrap();
        }
        std::fs::write(dir.join(role).join("own.pem"), certificate.pem() + &key.serialize_pem()).unwrap();
    }
}

fn hello() -> Hello {
    Hello {
        name: "w1".into(),
        host: "h1".into(),
        kernels: "portable".into(),
        release: "1.2.3".into(),
        ..Hello::default()
    }
}

#[tokio::test]
async fn a_worker_joins_and_its_bytes_are_counted_beneath_tls() {
    let cluster = Cluster::new();
    let (address, caller) = cluster.accept_one(Role::Coordinator);
    let mut worker = dial(&cluster.connector(Role::Worker), &address, &hello(), 64).await.unwrap();
    let Ok(Caller::Worker(heard, mut link, _)) = caller.await.unwrap() else { panic!("not taken for a worker") };
    assert_eq!(heard, hello());
    assert!(link.received.take() < 1200, "a handshake must fit in the budget for a reconnection");

    worker.sender.send(&Up::Follows(9)).await.unwrap();
    assert_eq!(link.receiver.receive::<Up>().await.unwrap(), Up::Follows(9));
    assert_eq!(link.received.take(), 22 + 3);

    link.sender.send(&vec![0u8; 64]).await.unwrap();
    assert!(matches!(worker.receiver.receive::<Down>().await, Err(Error::FrameTooLarge { .. })));
}

#[tokio::test]
async fn a_worker_may_send_a_large_message_only_once_it_is_accepted() {
    let (cluster, large) = (Cluster::new(), "x".repeat(64 << 10));
    let (address, caller) = cluster.accept_one(Role::Coordinator);
    let _ = dial(&cluster.connector(Role::Worker), &address, &Hello { host: large.clone(), ..hello() }, 1024).await;
    assert!(matches!(caller.await.unwrap(), Err(Error::FrameTooLarge { .. })));

    let (address, caller) = cluster.accept_one(Role::Coordinator);
    let mut worker = dial(&cluster.connector(Role::Worker), &address, &hello(), 1024).await.unwrap();
    let Ok(Caller::Worker(_, mut link, _)) = caller.await.unwrap() else { panic!("not taken for a worker") };
    let (sent, received) = tokio::join!(worker.sender.send(&large), link.receiver.receive::<String>());
    assert!(sent.is_ok() && received.unwrap() == large);
}

#[tokio::test]
async fn a_coordinator_is_known_by_its_certificate() {
    let cluster = Cluster::new();
    let (address, caller) = cluster.accept_one(Role::Coordinator);
    let _stream = cluster.connector(Role::Coordinator).connect(&address).await.unwrap();
    assert!(matches!(caller.await.unwrap(), Ok(Caller::Coordinator(_))));
}

#[tokio::test]
async fn a_worker_cannot_pose_as_a_coordinator() {
    let cluster = Cluster::new();
    let (address, _caller) = cluster.accept_one(Role::Worker);
    assert!(cluster.connector(Role::Worker).connect(&address).await.is_err());
}

#[tokio::test]
async fn another_clusters_worker_is_a_stranger() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    // The stranger trusts our coordinators, so that it is our side that has to refuse.
    std::fs::copy(cluster.0.path().join("worker/ca.pem"), other.0.path().join("worker/ca.pem")).unwrap();
    let (address, caller) = cluster.accept_one(Role::Coordinator);
    assert!(matches!(dial(&other.connector(Role::Worker), &address, &hello(), 64).await, Err(Error::Io(_))));
    assert!(matches!(caller.await.unwrap(), Err(Error::Io(_))));
}

#[tokio::test]
async fn a_worker_can_go_only_by_the_name_in_its_certificate() {
    let cluster = Cluster::new();
    let coordinator = cluster.identity(Role::Coordinator);
    let error = join(&coordinator, &cluster.identity(Role::Worker), "w2").await.unwrap_err();
    assert!(error.to_string().contains(r#"has the certificate of "w1""#), "{error}");

    let namesake = workers::identity(cluster.0.path(), "coordinator.tutti").unwrap();
    join(&coordinator, &namesake, "coordinator.tutti").await.unwrap();
}

#[tokio::test]
async fn a_certificate_that_names_no_worker_lets_none_in() {
    let dir = tempfile::tempdir().unwrap();
    write_credentials_for_roles(dir.path());
    let worker = workers::identity(dir.path(), "w1").unwrap();
    assert!(matches!(
        join(&credentials::coordinator(dir.path()).unwrap(), &worker, "w1").await,
        Err(Error::Refused(_))
    ));
}

#[tokio::test]
async fn each_step_of_a_rotation_works_with_the_one_before_and_can_be_repeated() {
    let cluster = Cluster::new();
    let dir = cluster.0.path();
    assert!(rotation::switch(dir).is_err());
    let nodes = || (cluster.identity(Role::Coordinator), cluster.identity(Role::Worker));
    let mut stages = vec![nodes()];
    let steps: [&dyn Fn() -> _; 3] =
        [&|| rotation::begin(dir, 30), &|| rotation::switch(dir), &|| rotation::finish(dir)];
    for (index, step) in steps.iter().enumerate() {
        step().unwrap();
        stages.push(nodes());
        step().unwrap();
        match index {
            0 => assert!(rotation::finish(dir).is_err()),
            1 => assert!(rotation::begin(dir, 30).is_err()),
            _ => {}
        }
    }
    for (coordinator_stage, (coordinator, _)) in stages.iter().enumerate() {
        for (worker_stage, (_, worker)) in stages.iter().enumerate() {
            let joins = join(coordinator, worker, "w1").await.is_ok();
            assert_eq!(joins, coordinator_stage.abs_diff(worker_stage) <= 1, "{coordinator_stage} and {worker_stage}");
        }
    }
}

#[test]
fn a_rotation_does_not_begin_in_a_machines_copy_of_the_credentials() {
    let cluster = Cluster::new();
    let dir = cluster.0.path();
    ["authority", "worker"].iter().for_each(|folder| std::fs::remove_dir_all(dir.join(folder)).unwrap());
    let trusted = std::fs::read(dir.join("coordinator/ca.pem")).unwrap();
    assert!(rotation::begin(dir, 30).unwrap_err().to_string().contains("the whole folder"));
    assert_eq!(std::fs::read(dir.join("coordinator/ca.pem")).unwrap(), trusted);
    assert!(!dir.join("authority").exists());
}

#[test]
fn a_rotation_does_not_begin_on_a_machine_with_both_roles() {
    let cluster = Cluster::new();
    let dir = cluster.0.path();
    std::fs::remove_dir_all(dir.join("authority")).unwrap();
    std::fs::write(dir.join("worker/own.pem"), "").unwrap();
    assert!(rotation::begin(dir, 30).unwrap_err().to_string().contains("the whole folder"));
    assert!(!dir.join("authority").exists());

    // A rotation is also the way to replace an `authority/` that was lost.
    std::fs::remove_file(dir.join("worker/own.pem")).unwrap();
    rotation::begin(dir, 30).unwrap();
}

#[test]
fn a_rotation_does_not_go_on_in_a_machines_copy_of_the_credentials() {
    for lacking in [["authority", "worker"].as_slice(), &["authority"]] {
        let cluster = Cluster::new();
        let dir = cluster.0.path();
        rotation::begin(dir, 30).unwrap();
        lacking.iter().for_each(|folder| std::fs::remove_dir_all(dir.join(folder)).unwrap());
        let trusted = std::fs::read(dir.join("coordinator/ca.pem")).unwrap();
        for step in [rotation::finish, rotation::switch] {
            assert!(step(dir).unwrap_err().to_string().contains("the whole folder"));
        }
        assert_eq!(std::fs::read(dir.join("coordinator/ca.pem")).unwrap(), trusted);
    }
}

#[tokio::test]
async fn an_expired_certificate_opens_nothing() {
    let cluster = Cluster::new();
    rotation::begin(cluster.0.path(), 0).unwrap();
    let coordinator = cluster.identity(Role::Coordinator);
    rotation::switch(cluster.0.path()).unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let (address, caller) = accept_one(&coordinator);
    assert!(dial(&cluster.connector(Role::Worker), &address, &hello(), 64).await.is_err());
    let error = caller.await.unwrap().err().unwrap();
    assert!(error.to_string().contains("expired"), "{error}");
}

#[tokio::test]
async fn a_name_cannot_forge_a_line_of_the_log() {
    let cluster = Cluster::new();
    let (address, _caller) = cluster.accept_one(Role::Coordinator);
    let forger = Hello { name: "w1\nINFO published".into(), ..hello() };
    assert!(matches!(dial(&cluster.connector(Role::Worker), &address, &forger, 1024).await, Err(Error::Refused(_))));
}

/// What a coordinator answers to a worker whose version is `version`.
async fn answer_to(version: u32) -> Result<u32, String> {
    let cluster = Cluster::new();
    let (address, _caller) = cluster.accept_one(Role::Coordinator);
    let (reader, writer) = tokio::io::split(cluster.connector(Role::Worker).connect(&address).await.unwrap());
    let mut sender = Sender::new(writer);
    sender.queue(&version).unwrap();
    sender.send(&hello()).await.unwrap();
    Receiver::new(reader, 1024).receive().await.unwrap()
}

#[tokio::test]
async fn a_worker_of_another_version_is_told_what_to_do() {
    assert_eq!(answer_to(PROTOCOL_VERSION).await, Ok(PROTOCOL_VERSION));
    for other in [PROTOCOL_VERSION - 1, PROTOCOL_VERSION + 1] {
        assert!(answer_to(other).await.unwrap_err().contains("install the same release"));
    }
}

#[tokio::test]
async fn a_port_is_waited_for_while_its_last_owner_dies() {
    let dying = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = dying.local_addr().unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(100));
        drop(dying);
    });
    tutti_net::listen(address).unwrap();
}

#[tokio::test]
async fn mutated_frames_give_errors_and_never_panics() {
    let mut frames = Vec::new();
    let mut sender = Sender::new(&mut frames);
    let inventory = Inventory { disk_bytes: 300, point_ns: 7, ..Inventory::default() };
    sender.queue(&Up::Report(Report::Inventory(inventory))).unwrap();
    sender.send(&Up::Follows(u64::MAX)).await.unwrap();

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..50_000 {
        let mut bytes = frames[..rng.random_range(1..=frames.len())].to_vec();
        for _ in 0..rng.random_range(1..6) {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = if rng.random() { 0xff } else { rng.random() };
        }
        let mut receiver = Receiver::new(&bytes[..], 1 << 20);
        while receiver.receive::<Up>().await.is_ok() {}
    }
}
