//! Batches that reach the cluster through a real nginx, or are damaged on a way that carries no digest.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use tutti_circuit::batch::without_checksum;
use tutti_testing::free_port;

use crate::resuming::{self, MIB};
use crate::support::*;
use crate::upload::Upload;

/// nginx with TLS, in front of a cluster. The authority to trust is `front-ca.pem`, in the cluster's folder.
struct Nginx {
    _process: Running,
    url: String,
}

impl Nginx {
    /// Its settings are its defaults, but for these words after `listen`, and these in its `location`.
    async fn start(cluster: &Cluster, listen: &str, location: &str) -> Nginx {
        let key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
        let leaf = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
        for args in [
            format!("req -x509 {key} -keyout front-ca.key -out front-ca.pem -subj /CN=authority"),
            format!(
                "req -x509 {key} -keyout front.key -out front.pem -subj /CN=front {leaf} -CA front-ca.pem -CAkey front-ca.key"
            ),
        ] {
            succeeds(Command::new("openssl").args(args.split(' ')).current_dir(cluster.dir()));
        }
        let (dir, port, upstream) = (cluster.dir().display(), free_port(), cluster.url().trim_end_matches('/'));
        let folders =
            ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path {dir}/{it};"));
        let settings = format!(
            "daemon off; master_process off; pid {dir}/nginx.pid; events {{}}
            http {{ access_log off; {} server {{
                listen 127.0.0.1:{port} ssl {listen}; ssl_certificate {dir}/front.pem; ssl_certificate_key {dir}/front.key;
                location / {{ proxy_pass {upstream}; {location} }}
            }} }}",
            folders.concat()
        );
        let file = cluster.dir().join("nginx.conf");
        fs::write(&file, settings).unwrap();
        let mut nginx = Command::new("nginx");
        nginx.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        nginx.args(["-e", "stderr", "-p"]).arg(cluster.dir()).arg("-c").arg(file).stderr(cluster.new_log("nginx"));
        let process = Running(nginx.spawn().expect("nginx is installed"));
        eventually("nginx listens", async || TcpStream::connect(("127.0.0.1", port)).is_ok()).await;
        Nginx { _process: process, url: format!("https://127.0.0.1:{port}") }
    }
}

#[tokio::test]
async fn a_piped_batch_is_saved_through_nginx() {
    const UNBUFFERED: &str = "proxy_http_version 1.1; proxy_request_buffering off;";
    let cluster = Cluster::start(&format!("{TINY} --workers 1 {ALWAYS_ADMIT}")).await;
    for (id, (listen, location)) in (1..).zip([("http2", ""), ("http2", UNBUFFERED), ("", ""), ("", UNBUFFERED)]) {
        let (nginx, batch) = (Nginx::start(&cluster, listen, location).await, cluster.generate(id));
        let flags = format!("--url {} --ca front-ca.pem --token {}", nginx.url, cluster.token());
        let mut submit = cluster.tutti(&format!("submit - --id {id} {flags} --timeout {}", PATIENCE.as_secs()));
        let mut submit = Running(submit.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap());
        submit.0.stdin.take().unwrap().write_all(&batch).unwrap();
        assert!(submit.0.wait().unwrap().success(), "with {listen:?} and {location:?}");
        cluster.proof(id).await;
    }
}

#[tokio::test]
async fn an_upload_is_resumed_through_nginx() {
    let cluster = resuming::start_with_ballast(2, "").await;
    let (nginx, batch) = (Nginx::start(&cluster, "", "").await, resuming::large_batch(&cluster, 1));
    let authority = reqwest::Certificate::from_pem_bundle(&fs::read(cluster.dir().join("front-ca.pem")).unwrap());
    let http = reqwest::Client::builder().no_proxy().tls_certs_only(authority.unwrap()).build().unwrap();
    let request = |method| http.request(method, format!("{}/v1/uploads/1", nginx.url)).bearer_auth(cluster.token());
    let _open = resuming::begin(&cluster, "coordinator-0", 1, &batch[..2 * MIB]).await;
    eventually("it is held", async || resuming::offset(request(reqwest::Method::HEAD)).await == Some(2 * MIB)).await;
    let rest = resuming::leaving_out(request(reqwest::Method::PATCH), &batch[..2 * MIB]).body(batch.slice(2 * MIB..));
    assert_eq!(rest.send().await.unwrap().status(), 202);
    cluster.proof(1).await;
}

/// The changed word would make another valid batch.
#[tokio::test]
async fn a_bad_bit_in_an_upload_with_no_digest_is_not_saved() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3 {ALWAYS_ADMIT}")).await;
    let batch = cluster.generate(1);
    let mut damaged = batch.to_vec();
    damaged[batch.len() - 33] ^= 1;
    for coordinator in cluster.names("coordinator") {
        Upload::begin(&cluster, &coordinator, &damaged)
            .await
            .seal()
            .await
            .assert_is(400, "does not match its checksum");
    }
    for (id, body) in (1..).zip([batch.to_vec(), without_checksum(&batch)]) {
        assert_eq!(Upload::begin(&cluster, "coordinator-0", &body).await.seal().await.id(), id);
        cluster.proof(id).await;
    }
}
