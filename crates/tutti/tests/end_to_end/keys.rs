//! Real keys from `tutti setup`, their stores, and the API's TLS.

use std::fs::File;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::*;

pub fn real_keys() -> Folder {
    let dir = Folder::new();
    assert!(!succeeds(&mut tutti(dir.path(), &format!("setup --curve bn254 {TINY}"))).contains("INSECURE"));
    dir
}

/// A port that stays free until the tests end. It is reserved as `tutti up` does it: by a UDP socket of the same number,
/// and below the range from which the kernel gives ports to other sockets.
pub fn free_port() -> String {
    loop {
        let address = ("127.0.0.1", rand::random_range(10_000..32_768));
        if !is_taken(address.1)
            && let Ok(reservation) = UdpSocket::bind(address)
            && TcpListener::bind(address).is_ok()
        {
            std::mem::forget(reservation);
            return address.1.to_string();
        }
    }
}

/// An S3 server with an empty bucket, `bucket`.
pub struct S3 {
    endpoint: String,
    _server: Running,
}

impl S3 {
    pub async fn start() -> S3 {
        let port = free_port();
        let mut server = Command::new(python());
        server.args(["-m", "moto.server", "--host", "127.0.0.1", "--port", &port]);
        let mut server = Running(server.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        let endpoint = format!("http://127.0.0.1:{port}");
        eventually("the bucket is made", async || {
            assert!(server.0.try_wait().unwrap().is_none(), "the S3 server ended; run `cargo xtask test`");
            let make = format!("import urllib.request as r; r.urlopen(r.Request('{endpoint}/bucket', method='PUT'))");
            Command::new(python()).args(["-c", &make]).output().unwrap().status.success()
        })
        .await;
        S3 { endpoint, _server: server }
    }

    /// [`tutti`], set up for this server.
    pub fn tutti(&self, dir: &Path, args: &str) -> Command {
        let mut command = tutti(dir, args);
        command.env("AWS_ENDPOINT", &self.endpoint);
        command.envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")]);
        command
    }
}

#[test]
fn setup_draws_new_secrets_and_overwrites_nothing() {
    let (first, second, test) = (real_keys(), real_keys(), Folder::new());
    let key = |dir: &Folder| std::fs::read(dir.path().join("keys/verifying-key.hex")).unwrap();
    assert_ne!(key(&first), key(&second));
    fails_saying(&mut tutti(first.path(), &format!("setup --curve bn254 {TINY}")), "already");
    let insecure = format!("setup --curve bls12-381 --insecure-test-keys {TINY}");
    assert!(succeeds(&mut tutti(test.path(), &insecure)).contains("INSECURE"));
}

#[test]
fn a_test_key_is_known_by_its_bytes_alone() {
    for (flags, is_test) in
        [("bn254 --insecure-test-keys", true), ("bls12-381 --insecure-test-keys", true), ("bn254", false)]
    {
        let dir = Folder::new();
        let run = |args: &str| tutti(dir.path(), args);
        succeeds(&mut run(&format!("setup {TINY} --curve {flags}")));
        let verified = run("verify --key keys/verifying-key.hex receipt").output().unwrap();
        assert_eq!(String::from_utf8_lossy(&verified.stderr).contains("INSECURE"), is_test);

        for source in ["--dir .", "--key keys/verifying-key.hex"] {
            let contract = dir.path().join("TuttiVerifier.sol");
            let mut export = run(&format!("export-verifier {source}"));
            if is_test {
                fails_saying(&mut export, "--force");
                assert!(!contract.exists());
                export.arg("--force");
            } else {
                fails_saying(&mut export, "give --curve bn254");
                fails_saying(&mut run(&format!("export-verifier {source} --curve bls12-381")), "the keys are on bn254");
                assert!(!contract.exists());
                export.arg("--curve=bn254");
            }
            succeeds(&mut export);
            assert_eq!(std::fs::read_to_string(&contract).unwrap().contains("INSECURE"), is_test);
            std::fs::remove_file(contract).unwrap();
        }
    }
}

#[tokio::test]
async fn a_setup_that_crashes_leaves_no_core_dump() {
    let dir = Folder::new();
    let script = r#"ulimit -c hard && exec "$0" setup --curve bn254 --circuit random --slices 4096 --rows-log2 12"#;
    let mut setup = Command::new("bash");
    setup.args(["-c", script, env!("CARGO_BIN_EXE_tutti")]).current_dir(dir.path()).stderr(Stdio::null());
    setup.env("TUTTI_ALLOW_SWAP", "true");
    let mut setup = Running(setup.spawn().unwrap());
    eventually("the secrets are in use", async || dir.path().join("keys/objects").exists()).await;
    signal(setup.0.id(), Signal::ABORT);
    let status = setup.0.wait().unwrap();
    assert!(status.signal().is_some() && !status.core_dumped(), "{status}");
}

#[tokio::test]
async fn real_keys_serve_from_a_folder_and_over_http() {
    let mut cluster = Cluster::start_in(real_keys(), "").await;
    assert!(!cluster.client.status().await.unwrap().insecure_keys);
    cluster.prove(1).await;

    let port = free_port();
    let mut server = Command::new("python3");
    server.args(["-m", "http.server", "--bind", "127.0.0.1", &port]).current_dir(cluster.dir().join("keys"));
    let _server = Running(server.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
        cluster.wipe(&worker);
    }
    for worker in cluster.names("worker") {
        cluster.restart(&worker, &[format!("--keys=http://127.0.0.1:{port}")]);
    }
    cluster.prove(2).await;
    succeeds(&mut cluster.frozen_verifier("receipt-2"));
}

#[tokio::test]
async fn setup_writes_to_s3_and_the_nodes_read_from_it() {
    let (dir, s3) = (Folder::new(), S3::start().await);
    let with_s3 = |args: &str| s3.tutti(dir.path(), &format!("{args} --keys s3://bucket/rollup"));
    succeeds(&mut with_s3(&format!("setup --curve bn254 {TINY}")));
    assert!(!dir.path().join("keys").exists());
    fails_saying(&mut with_s3(&format!("setup --curve bn254 {TINY}")), "already");

    let [api, listen] = [(); 2].map(|()| format!("127.0.0.1:{}", free_port()));
    std::fs::create_dir(dir.path().join("logs")).unwrap();
    let start = |name: &str, args: &str| {
        let mut node = with_s3(&format!("{args} --name {name} --data-dir {name} --credentials credentials"));
        Running(node.stderr(File::create(dir.path().join("logs").join(name)).unwrap()).spawn().unwrap())
    };
    succeeds(&mut tutti(dir.path(), "ledger init --data-dir leader --archive archive"));
    let _coordinator =
        start("leader", &format!("coordinator --api {api} --listen {listen} --workers 2 --archive archive"));
    let _workers = ["one", "two"].map(|name| start(name, &format!("worker --coordinators {listen} --threads 1")));
    let connection = format!("--url http://{api} --token-file credentials/token");
    assert!(succeeds(&mut with_s3(&format!("bench {connection} --batches 1"))).contains("All 1 proofs verified"));
}

#[tokio::test]
async fn a_damaged_key_is_named_and_the_cluster_goes_on_once_it_is_mended() {
    let mut cluster = Cluster::start_in(real_keys(), "--workers 1").await;
    let manifest: Value =
        serde_json::from_slice(&std::fs::read(cluster.dir().join("keys/manifest.json")).unwrap()).unwrap();
    let hash = manifest["slice_keys"]["stored"][2].as_str().unwrap();
    let file = cluster.dir().join("keys/objects").join(hash);
    let mut bytes = std::fs::read(&file).unwrap();
    cluster.end("worker-0", Signal::KILL).await;
    cluster.wipe("worker-0");

    bytes[100] ^= 1;
    std::fs::write(&file, &bytes).unwrap();
    cluster.restart("worker-0", &[]);
    eventually("the worker names the file", async || cluster.log("worker-0").contains(hash)).await;
    assert!(!cluster.client.status().await.unwrap().admitting);

    bytes[100] ^= 1;
    std::fs::write(&file, &bytes).unwrap();
    cluster.prove(1).await;
}

#[tokio::test]
async fn a_worker_with_other_keys_is_told_so_and_kept_out() {
    let (mut cluster, other) = (Cluster::start(TINY).await, real_keys());
    cluster.end("worker-0", Signal::KILL).await;
    cluster.restart("worker-0", &[format!("--keys={}/keys", other.path().display())]);
    eventually("the worker is told", async || cluster.log("worker-0").contains("--keys")).await;
    cluster.prove(1).await;
    eventually("the other three are alive", async || {
        let alive = cluster.client.status().await.unwrap().workers.alive;
        assert!(alive <= 3, "the worker with other keys was let in");
        alive == 3
    })
    .await;
}

#[tokio::test]
async fn the_api_serves_tls_under_the_cluster_s_own_authority() {
    let (cluster, other) = (Cluster::start(&format!("{TINY} --api-tls")).await, real_keys());
    assert!(cluster.url().starts_with("https://"));
    cluster.prove(1).await;

    let status = |url: &str| cluster.tutti(&format!("status --url {url} --token-file credentials/token --timeout 3"));
    succeeds_once_answered(status(cluster.url()).args(["--ca", "credentials/api-ca.pem"]));
    fails_once_answered(
        status(cluster.url()).arg("--ca").arg(other.path().join("credentials/api-ca.pem")),
        "certificate",
    );
    fails_saying(&mut status(&cluster.url().replace("https", "http")), "no coordinator answered");
}

#[tokio::test]
async fn submit_does_not_retry_a_certificate_for_another_name_in_silence() {
    let mut cluster = Cluster::start(&format!("{TINY} --api-tls")).await;
    cluster.generate(1);
    let api = cluster.flag("coordinator-0", "--api");
    cluster.end("coordinator-0", rustix::process::Signal::TERM).await;
    cluster.restart("coordinator-0", &[format!("--api={}", api.replace("127.0.0.1", "0.0.0.0"))]);
    cluster.ready().await;

    let right = cluster.url();
    let wrong = right.replace("127.0.0.1", "127.0.0.2");
    let submit = |urls: &str| {
        let flags = "--token-file credentials/token --ca credentials/api-ca.pem --timeout 30";
        cluster.tutti(&format!("submit batch --url {urls} {flags}"))
    };
    let alone = submit(&wrong).output().unwrap();
    let said = String::from_utf8_lossy(&alone.stderr);
    assert!(!alone.status.success() && said.contains("--api-name") && !said.contains("may be saved"), "{said}");
    assert!(succeeds(&mut submit(&format!("{wrong},{right}"))).contains("batch_id"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_stays_in_doubt_when_its_retry_meets_an_untrusted_certificate() {
    const BATCH_BYTES: usize = 64 << 10;
    let cluster = Cluster::start(&format!("{TINY} --api-tls")).await;
    std::fs::write(cluster.dir().join("large"), [0; BATCH_BYTES]).unwrap();
    // The port for workers has a certificate from another authority.
    let [trusted, untrusted] = ["--api", "--listen"].map(|flag| cluster.flag("coordinator-0", flag));
    let target = tokio::sync::watch::Sender::new(trusted);
    let gateway = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", gateway.local_addr().unwrap());
    // It passes on only the client's first TLS record, so no request is answered. After a whole batch, it hangs up.
    let relay = async move |mut client: TcpStream| {
        let address = target.borrow().clone();
        let (mut from_server, mut to_server) = TcpStream::connect(address).await?.into_split();
        let (mut from_client, mut to_client) = client.split();
        let mut hello = vec![0; 5];
        from_client.read_exact(&mut hello).await?;
        hello.resize(5 + usize::from(u16::from_be_bytes([hello[3], hello[4]])), 0);
        from_client.read_exact(&mut hello[5..]).await?;
        to_server.write_all(&hello).await?;
        let mut batch = vec![0; BATCH_BYTES];
        tokio::select! {
            read = from_client.read_exact(&mut batch) => read?,
            copied = tokio::io::copy(&mut from_server, &mut to_client) => return copied.map(drop),
        };
        target.send_replace(untrusted);
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = gateway.accept().await {
            tokio::spawn(relay.clone()(client));
        }
    });

    let flags = "--token-file credentials/token --ca credentials/api-ca.pem --idempotency-key block-7";
    let submit = cluster.tutti(&format!("submit large --url {url} {flags}")).output().unwrap();
    let said = String::from_utf8_lossy(&submit.stderr);
    assert!(!submit.status.success() && said.contains("certificate"), "{said}");
    assert!(said.contains("may be saved") && said.contains("--idempotency-key block-7"), "{said}");
}
