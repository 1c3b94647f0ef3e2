//! What real coordinators answer when they lack the archive, or a body.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tutti_client::Batch;

use crate::support::*;

#[tokio::test]
async fn without_its_archive_a_cluster_serves_published_proofs_and_answers_503_to_the_rest() {
    for flags in ["--coordinators 1", "--coordinators 3", "--coordinators 3 --members 3"] {
        let mut cluster = Cluster::start(&format!("{TINY} --workers 2 {flags}")).await;
        let (first, away) = (cluster.prove(1).await, cluster.dir().join("away"));
        for name in cluster.names("coordinator") {
            eventually("it has the proof", async || cluster.status_code(&name, "/v1/outcomes").await == Some(200))
                .await;
        }
        cluster.end_all("ledger").await;
        let was_folder = fs::rename(cluster.archive(), &away).is_ok();

        for name in cluster.names("coordinator") {
            let proof = cluster.request(&name, "GET", "/v1/batches/1").send().await.unwrap().bytes().await.unwrap();
            assert_eq!(serde_json::from_slice::<Batch>(&proof).unwrap(), first);
            let read = cluster.request(&name, "GET", "/v1/batches/2");
            let upload = cluster.request(&name, "PUT", "/v1/batches/2").body(cluster.generate(2));
            for request in [read, upload] {
                assert_eq!(request.send().await.unwrap().status(), 503);
            }
        }
        let status = async || cluster.request("coordinator-0", "GET", "/v1/status").send().await.unwrap().text().await;
        eventually("the status names the archive", async || status().await.unwrap().contains("archive")).await;

        if was_folder {
            fs::rename(&away, cluster.archive()).unwrap();
        }
        cluster.restart_all("ledger");
        assert_eq!(cluster.prove(3).await.batch_id, 2);
        eventually("the archive is no problem", async || !cluster.has_problem("archive").await).await;
    }
}

#[tokio::test]
async fn a_leader_that_alone_loses_its_archive_gives_way_and_is_named_until_that_is_mended() {
    let mut cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 3")).await;
    let dir = cluster.dir().to_owned();
    let mount = |name: &str| dir.join(format!("mount-of-{name}"));
    for name in cluster.names("coordinator") {
        cluster.end(&name, Signal::TERM).await;
        symlink(dir.join("archive"), mount(&name)).unwrap();
        cluster.restart(&name, &[format!("--archive={}", mount(&name).display())]);
    }
    let readyz = async |name: &str| Some(cluster.request(name, "GET", "/readyz").send().await.ok()?.status().as_u16());
    for name in cluster.names("coordinator") {
        eventually("it is ready", async || readyz(&name).await == Some(200)).await;
    }
    cluster.prove(1).await;

    let leader = cluster.client.status().await.unwrap().leader;
    fs::remove_file(mount(&leader)).unwrap();
    assert_eq!(cluster.prove(2).await.batch_id, 2);
    eventually("it is named", async || cluster.has_problem(&leader).await).await;
    assert_eq!(readyz(&leader).await, Some(503));

    symlink(dir.join("archive"), mount(&leader)).unwrap();
    eventually("it is ready again", async || readyz(&leader).await == Some(200)).await;
    eventually("it is no longer named", async || !cluster.has_problem(&leader).await).await;
}

#[tokio::test]
async fn a_repeat_brings_back_a_body_of_which_no_copy_is_left() {
    for coordinators in [1, 3] {
        let mut cluster =
            Cluster::start(&format!("{TINY} --workers 1 --coordinators {coordinators} {ALWAYS_ADMIT}")).await;
        cluster.end("worker-0", Signal::KILL).await;
        assert_eq!(cluster.submit(1).await, 1);
        cluster.copies_work().await;
        cluster.end_all("coordinator").await;
        let mirrors = cluster.names("coordinator").into_iter().map(|name| cluster.data_dir(&name));
        mirrors.chain([cluster.archive()]).for_each(|copy| fs::remove_dir_all(copy.join("chain/bodies")).unwrap());
        cluster.restart_all("");

        assert_eq!(cluster.submit(1).await, 1);
        cluster.proof(1).await;
    }
}

/// Makes each read of `file` take `delay`, by giving each reader a named pipe of its own. `spare` is a free path.
fn slow_down(file: PathBuf, spare: PathBuf, delay: Duration) {
    let bytes = fs::read(&file).unwrap();
    let lay_pipe =
        move |file: &Path| Command::new("mkfifo").arg(&spare).status().and_then(|_| fs::rename(&spare, file));
    lay_pipe(&file).unwrap();
    thread::spawn(move || {
        while let Ok(mut pipe) = fs::File::options().write(true).open(&file)
            && lay_pipe(&file).is_ok()
        {
            let bytes = bytes.clone();
            thread::spawn(move || {
                thread::sleep(delay);
                pipe.write_all(&bytes)
            });
        }
    });
}

/// Each fresh answer reads the label.
fn slow_down_label(dir: &Path, delay: Duration) {
    slow_down(dir.join("archive/chain/label"), dir.join("pipe"), delay);
}

#[tokio::test]
async fn a_slow_archive_does_not_take_the_status_away() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1 --coordinators 1")).await;
    cluster.prove(1).await;
    slow_down_label(cluster.dir(), Duration::from_millis(4500));
    // Until its first slow answer, the archive looks just like one that is down.
    for path in ["/v1/status", "/readyz"] {
        eventually("the archive has answered", async || cluster.status_code("coordinator-0", path).await == Some(200))
            .await;
    }
    for _ in 0..2 {
        assert_eq!(cluster.request("coordinator-0", "GET", "/v1/status").send().await.unwrap().status(), 200);
    }
    assert_eq!(cluster.prove(2).await.batch_id, 2);
}

#[tokio::test]
async fn a_cluster_whose_status_takes_over_a_second_comes_up() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let first = cluster.prove(1).await;
    let dir = cluster.stop(Signal::TERM).await;
    slow_down_label(dir.path(), Duration::from_millis(1200));
    assert_eq!(Cluster::start_in(dir, "").await.proof(1).await.state, first.state);
}
