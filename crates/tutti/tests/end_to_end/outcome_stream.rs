//! The stream of outcomes, behind a proxy.

use std::fs;
use std::process::Command;

use crate::support::*;

#[tokio::test]
async fn the_stream_of_outcomes_passes_through_nginx_with_its_defaults() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let port = tutti_testing::free_port();
    let folders =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path {it};")).concat();
    let server = format!("server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {}; }} }}", cluster.url());
    let settings =
        format!("daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {folders} {server} }}");
    fs::write(cluster.dir().join("nginx.conf"), settings).unwrap();
    let mut nginx = Command::new("nginx");
    nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(cluster.dir()).stderr(cluster.new_log("nginx"));
    let _nginx = Running(nginx.spawn().unwrap());
    eventually("nginx listens", async || std::net::TcpStream::connect(("127.0.0.1", port)).is_ok()).await;

    cluster.prove(1).await;
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap();
    let request = http.get(format!("http://127.0.0.1:{port}/v1/outcomes/stream")).bearer_auth(cluster.token());
    let (mut stream, mut events) = (request.send().await.unwrap(), String::new());
    while !events.ends_with("\n\n") {
        events += &String::from_utf8_lossy(&stream.chunk().await.unwrap().unwrap());
    }
    assert!(events.starts_with("id: 1\ndata: "), "{events}");
}
