//! Nodes whose logs nobody reads.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::process::Signal;

use crate::support::*;

#[tokio::test]
async fn a_coordinator_and_a_worker_whose_logs_are_blocked_prove_a_batch() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    let (_unread, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();

    let mut nodes = Vec::new();
    for name in ["coordinator-0", "worker-0"] {
        cluster.end(name, Signal::KILL).await;
        let (argv, log) = (cluster.argv(name), OwnedFd::from(log.try_clone().unwrap()));
        nodes.push(Running(
            Command::new(&argv[0]).args(&argv[1..]).current_dir(cluster.dir()).stderr(log).spawn().unwrap(),
        ));
    }
    cluster.prove(1).await;
}
