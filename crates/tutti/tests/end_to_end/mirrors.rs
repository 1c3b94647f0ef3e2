//! Key stores that are slow, down or corrupt.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::Signal;

use crate::keys::real_keys;
use crate::support::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behaviour {
    Good,
    /// Sends a byte a second.
    Slow,
    /// Does that for the files whose paths start like this.
    SlowUnder(&'static str),
    /// Takes the request, and never answers.
    Hung,
    /// Flips a bit of every file.
    Corrupt,
}

/// A web server for a folder of keys.
struct Server {
    url: String,
    behaviour: Arc<Mutex<Behaviour>>,
}

impl Server {
    fn start(folder: &Path, behaviour: Behaviour) -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let behaviour = Arc::new(Mutex::new(behaviour));
        let (folder, shared) = (folder.to_owned(), behaviour.clone());
        std::thread::spawn(move || {
            for connection in listener.incoming().flatten() {
                let (folder, behaviour) = (folder.clone(), shared.clone());
                std::thread::spawn(move || serve(connection, folder, &behaviour));
            }
        });
        Server { url, behaviour }
    }

    fn behave(&self, behaviour: Behaviour) {
        *self.behaviour.lock().unwrap() = behaviour;
    }
}

fn serve(mut connection: TcpStream, folder: PathBuf, behaviour: &Mutex<Behaviour>) -> std::io::Result<()> {
    let is = |wanted| *behaviour.lock().unwrap() == wanted;
    let head: Vec<_> =
        BufReader::new(&connection).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let Some(path) = head.first().and_then(|line| line.split(' ').nth(1)) else { return Ok(()) };
    let mut body = std::fs::read(folder.join(&path[1..]))?;
    body[100] ^= u8::from(is(Behaviour::Corrupt));
    while is(Behaviour::Hung) {
        std::thread::sleep(Duration::from_millis(100));
    }
    write!(connection, "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len())?;
    let mut rest = body.as_slice();
    let is_slow = || match *behaviour.lock().unwrap() {
        Behaviour::SlowUnder(start) => path.starts_with(start),
        behaviour => behaviour == Behaviour::Slow,
    };
    while is_slow() && rest.len() > 1 {
        connection.write_all(rest.split_off(..1).unwrap())?;
        std::thread::sleep(Duration::from_secs(1));
    }
    connection.write_all(rest)
}

async fn restart_workers(cluster: &mut Cluster, keys: &str, wipe: bool) {
    for worker in cluster.names("worker") {
        cluster.end(&worker, Signal::KILL).await;
        if wipe {
            cluster.wipe(&worker);
        }
    }
    for worker in cluster.names("worker") {
        cluster.restart(&worker, &[format!("--keys={keys}")]);
    }
}

async fn problems(cluster: &Cluster) -> String {
    cluster.client.status().await.unwrap().problems.join("\n")
}

async fn status_says(cluster: &Cluster, words: &str) {
    eventually(&format!("status says `{words}`"), async || {
        problems(cluster).await.lines().any(|line| line.starts_with(words))
    })
    .await;
}

#[tokio::test]
async fn workers_with_empty_disks_get_their_keys_past_every_kind_of_bad_mirror() {
    let mut cluster = Cluster::start_in(real_keys(), "--workers 2").await;
    let folder = cluster.dir().join("keys");
    let [corrupt, slow, hung, good] = [Behaviour::Corrupt, Behaviour::Slow, Behaviour::Hung, Behaviour::Good]
        .map(|how| Server::start(&folder, how).url);
    let refusing = "http://127.0.0.1:1";
    restart_workers(&mut cluster, &format!("{corrupt},{slow},{hung},{refusing},{good}"), true).await;
    cluster.ready().await;
    cluster.prove(1).await;
    let log = cluster.log("worker-0");
    for words in
        [format!("{corrupt}/manifest.json is damaged"), format!("{slow} is slow"), format!("{hung} does not answer")]
    {
        assert!(log.contains(&words), "{words}:\n{log}");
    }
}

#[tokio::test]
async fn nodes_that_have_their_keys_restart_and_prove_while_the_only_store_is_hung_or_corrupt() {
    let mut cluster = Cluster::start_in(real_keys(), "--workers 1").await;
    let server = Server::start(&cluster.dir().join("keys"), Behaviour::Good);
    for (seed, behaviour) in (1..).zip([Behaviour::Good, Behaviour::Hung, Behaviour::Corrupt]) {
        server.behave(behaviour);
        cluster.end("coordinator-0", Signal::KILL).await;
        cluster.restart("coordinator-0", &[format!("--keys={}", server.url)]);
        restart_workers(&mut cluster, &server.url, false).await;
        cluster.prove(seed).await;
        match behaviour {
            Behaviour::Good => {}
            Behaviour::Hung => status_says(&cluster, &format!("the key store {} does not answer", server.url)).await,
            _ => status_says(&cluster, &format!("the key store {} has missing or damaged files", server.url)).await,
        }
    }
    server.behave(Behaviour::Good);
    eventually("the store is no problem", async || !problems(&cluster).await.contains("key store")).await;
}

#[tokio::test]
async fn a_bad_store_holds_up_only_the_worker_that_needs_it_and_status_names_both() {
    let mut cluster = Cluster::start_in(real_keys(), "").await;
    let server = Server::start(&cluster.dir().join("keys"), Behaviour::Good);
    let cases = [
        (Behaviour::Corrupt, "has missing or damaged files"),
        (Behaviour::Slow, "is slow"),
        (Behaviour::Hung, "does not answer"),
    ];
    for (seed, (behaviour, words)) in (1..).zip(cases) {
        // The worker first gets its own copy of the manifest, and then loses its keys.
        cluster.end("worker-0", Signal::KILL).await;
        let starts = |cluster: &Cluster| cluster.log("worker-0").matches("ready to prove").count();
        let starts_before = starts(&cluster);
        cluster.restart("worker-0", &[format!("--keys={}", server.url)]);
        eventually("the worker has started", async || starts(&cluster) > starts_before).await;
        cluster.end("worker-0", Signal::KILL).await;
        for entry in std::fs::read_dir(cluster.node("worker-0")["data_dir"].as_str().unwrap()).unwrap().flatten() {
            if entry.file_name().to_string_lossy().starts_with("keys-") {
                std::fs::remove_dir_all(entry.path()).unwrap();
            }
        }
        server.behave(behaviour);
        let alone = format!("--shared-dir={}/alone-{seed}", cluster.dir().display());
        cluster.restart("worker-0", &[format!("--keys={}", server.url), alone]);
        status_says(&cluster, &format!("worker-0: the key store {} {words}", server.url)).await;
        cluster.prove(seed).await;
        server.behave(Behaviour::Good);
        cluster.ready().await;
    }
}

/// The worker has an hour to drain in, so it must not wait for the fetch, or for a leader.
#[tokio::test]
async fn neither_a_fetch_nor_the_want_of_a_leader_keeps_a_worker_from_stopping() {
    let mut cluster = Cluster::start_in(real_keys(), "--workers 2").await;
    let server = Server::start(&cluster.dir().join("keys"), Behaviour::SlowUnder("/objects"));
    cluster.end("worker-0", Signal::KILL).await;
    cluster.wipe("worker-0");
    let alone = format!("--shared-dir={}/alone", cluster.dir().display());
    let flags = [format!("--keys={}", server.url), alone, "--drain-timeout=3600".into()];
    cluster.restart("worker-0", &flags);
    status_says(&cluster, &format!("worker-0: the key store {} is slow", server.url)).await;
    cluster.end("worker-0", Signal::TERM).await;

    cluster.end("coordinator-0", Signal::KILL).await;
    let failed_dials = |cluster: &Cluster| cluster.log("worker-0").matches("cannot connect").count();
    let before = failed_dials(&cluster);
    cluster.restart("worker-0", &flags);
    eventually("it looks for a leader", async || failed_dials(&cluster) > before).await;
    cluster.end("worker-0", Signal::TERM).await;
}

#[tokio::test]
async fn a_coordinator_with_no_manifest_of_its_own_passes_over_a_mirror_with_another_clusters_keys() {
    let (mut cluster, other) = (Cluster::start(&format!("{TINY} --workers 1")).await, real_keys());
    cluster.end("coordinator-0", Signal::KILL).await;
    // A node's own copy is of one list of mirrors, so it has none of this one.
    let mirrors = format!("--keys={}/keys,{}/keys", other.path().display(), cluster.dir().display());
    cluster.restart("coordinator-0", &[mirrors]);
    cluster.prove(1).await;
    status_says(&cluster, &format!("the key store {}/keys has missing or damaged", other.path().display())).await;
}

#[test]
fn a_setup_writes_to_one_place_whose_path_may_hold_a_comma() {
    let dir = Folder::new();
    let setup = |flags: &str| tutti(dir.path(), &format!("setup --curve bn254 {TINY} {flags}"));
    fails_saying(&mut setup("--keys one,two"), "several mirrors");
    succeeds(&mut setup("--dir one,two"));
    assert!(dir.path().join("one,two/keys/manifest.json").exists());
}

/// A slow download is never given up, so the set `v2` never gets its manifest at first, and then never its keys.
#[tokio::test]
async fn a_set_that_the_store_never_gives_holds_up_no_other() {
    let mut cluster = Cluster::start_in(real_keys(), "--workers 1").await;
    succeeds(&mut cluster.tutti(&format!("setup --keys keys/v2 --curve bn254 {TINY}")));
    cluster.client.add_keys("v2").await.unwrap();
    let server = Server::start(&cluster.dir().join("keys"), Behaviour::Good);
    for (seed, slow) in [(1, "/v2/"), (2, "/v2/objects/")] {
        server.behave(Behaviour::SlowUnder(slow));
        cluster.end("worker-0", Signal::KILL).await;
        cluster.wipe("worker-0");
        let alone = format!("--shared-dir={}/alone-{seed}", cluster.dir().display());
        cluster.restart("worker-0", &[format!("--keys={}", server.url), alone]);
        cluster.prove(seed).await;
        assert!(!cluster.client.key_sets().await.unwrap().fetching.unwrap().ready);
    }
    status_says(&cluster, &format!("worker-0: the key store {}/v2 is slow", server.url)).await;
    server.behave(Behaviour::Good);
    cluster.client.switch_keys("v2", false).await.unwrap();
}
