//! The programs in docs/building/clients.md, on clients that are generated from docs/openapi.yaml as that page says.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use crate::pages;
use crate::support::*;

#[tokio::test]
async fn generated_clients_submit_through_the_leaders_death() {
    let cluster = Cluster::start(&format!("{TINY} --coordinators 3 --workers 2 {ALWAYS_ADMIT}")).await;
    fs::copy(repository().join("docs/openapi.yaml"), cluster.dir().join("openapi.yaml")).unwrap();
    std::os::unix::fs::symlink(repository().join("tests/js/node_modules"), cluster.dir().join("node_modules")).unwrap();
    cluster.pause_workers();
    let leader = cluster.client.status().await.unwrap().leader;

    let (mut clients, mut relays) = (Vec::new(), Vec::new());
    for (id, language) in [(1, "Python"), (2, "TypeScript")] {
        fs::write(cluster.dir().join(format!("batch-{id}")), cluster.generate(id)).unwrap();
        let (url, relay) = relay_with_no_answer(cluster.flag(&leader, "--api")).await;
        let mut client = follow(&cluster, language, &url);
        eventually("the batch is saved", async || {
            assert!(client.0.try_wait().unwrap().is_none(), "the client in {language} has ended");
            cluster.client.status().await.unwrap().last_accepted == id
        })
        .await;
        clients.push((id, client));
        relays.push(relay);
    }
    cluster.end(&leader, Signal::KILL).await;
    drop(relays);
    cluster.signal_workers(Signal::CONT);

    for (id, mut client) in clients {
        eventually("the client ends", async || client.0.try_wait().unwrap().is_some()).await;
        assert!(client.0.wait().unwrap().success(), "the client of batch {id} failed");
        succeeds(&mut cluster.tutti(&format!("verify --key keys/verifying-key.hex receipt-{id}.json")));
        let printed = serde_json::from_slice(&fs::read(cluster.dir().join(format!("receipt-{id}.json"))).unwrap());
        assert_eq!(cluster.proof(id).await.into_receipt(), Some(printed.unwrap()));
    }
    assert_eq!(cluster.client.status().await.unwrap().last_accepted, 2);

    cluster.pause_workers();
    fs::write(cluster.dir().join("batch-3"), cluster.generate(3)).unwrap();
    succeeds(&mut cluster.tutti("submit batch-3 --id 3"));
    cluster.client.cancel(3).await.unwrap();
    for program in ["python3 submit.py", "node submit.mjs"] {
        for (file, cause) in [("batch-3", "cancelled"), ("mistyped", "such file")] {
            let mut client = start(&cluster, "failing", &format!("exec {program} {file} 3 2> error"), None);
            eventually("the client gives up", async || client.0.try_wait().unwrap().is_some()).await;
            let error = fs::read_to_string(cluster.dir().join("error")).unwrap();
            assert!(!client.0.wait().unwrap().success() && error.contains(cause), "{program}: {error}");
        }
    }

    // Id 1 is another batch's. So a client that has gone past the gateway's answer ends with the cluster's refusal.
    let problem =
        |status| format!(r#"{{"type": "about:blank", "title": "", "status": {status}, "detail": "a policy"}}"#);
    let pages =
        [(200, "<html>".into()), (202, "{}".into()), (202, "[]".into()), (204, String::new()), (302, String::new())];
    for (status, body) in
        pages.into_iter().chain([400, 404, 409, 413, 422, 503].map(|status| (status, problem(status))))
    {
        let url = gateway(status, body).await;
        let programs = ["python3 submit.py", "node submit.mjs"];
        let script = |name| format!("exec {} batch-3 1 2> error-{name}", programs[name]);
        for (name, mut client) in [0, 1].map(|name| (name, start(&cluster, "gateway", &script(name), Some(&url)))) {
            eventually("the client ends", async || client.0.try_wait().unwrap().is_some()).await;
            let error = fs::read_to_string(cluster.dir().join(format!("error-{name}"))).unwrap();
            assert!(error.contains("belongs to another batch"), "{} after a {status}: {error}", programs[name]);
        }
    }
}

/// A URL that gives this answer to every request.
async fn gateway(status: u16, body: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let kind = if status >= 400 { "application/problem+json" } else { "application/json" };
    let answer = format!("HTTP/1.1 {status} X\r\ncontent-type: {kind}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let answer = answer.clone();
            tokio::spawn(async move {
                stream.read_u8().await?;
                stream.write_all(answer.as_bytes()).await?;
                stream.shutdown().await?;
                tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
            });
        }
    });
    url
}

/// Saves the program in a section of the page, and runs its commands. The client tries `first_url` first.
fn follow(cluster: &Cluster, heading: &str, first_url: &str) -> Running {
    let page = fs::read_to_string(repository().join("docs/building/clients.md")).unwrap();
    let section = page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    let script = pages::blocks(&section.replace("<!-- not run: ", "<!-- "));
    let (preparation, program) = script.trim_end().rsplit_once('\n').unwrap();
    start(cluster, heading, &format!("{preparation}\nexec {program}"), Some(first_url))
}

/// The script must end with `exec`, so that a test that fails kills the client itself.
fn start(cluster: &Cluster, log: &str, script: &str, first_url: Option<&str>) -> Running {
    let urls = cluster.description["urls"].as_array().unwrap().iter().map(|url| url.as_str().unwrap());
    let log = cluster.new_log(log);
    let mut bash = Command::new("bash");
    bash.args(["-ec", script]).current_dir(cluster.dir());
    bash.env("TUTTI_URL", Vec::from_iter(first_url.into_iter().chain(urls)).join(","));
    bash.env("TUTTI_TOKEN", cluster.token()).env("no_proxy", "*").env("npm_config_offline", "true");
    Running(bash.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
}

/// A URL that passes one request on to a coordinator, and no answer back. It hangs up once the sender is dropped.
async fn relay_with_no_answer(coordinator: String) -> (String, oneshot::Sender<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, dropped) = oneshot::channel();
    tokio::spawn(async move {
        let pass_on = async {
            let (mut client, _) = listener.accept().await?;
            tokio::io::copy(&mut client, &mut TcpStream::connect(coordinator).await?).await
        };
        tokio::select! { _ = pass_on => {}, _ = dropped => {} }
        while listener.accept().await.is_ok() {}
    });
    (url, sender)
}
