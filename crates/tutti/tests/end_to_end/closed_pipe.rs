//! Output that nobody reads any more, or that finds no room.

use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::support::*;

fn closed_pipe() -> Stdio {
    let (_reader, writer) = std::io::pipe().unwrap();
    writer.into()
}

#[tokio::test]
async fn commands_end_quietly_and_daemons_carry_on() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    for args in ["status", "submit batch", "completions bash", "verify --key keys/verifying-key.hex receipt-1"] {
        let output = cluster.tutti(args).stdout(closed_pipe()).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(141) && !errors.contains("panicked"),
            "{args}: {}\n{errors}",
            output.status
        );
    }

    let mut unheard = Vec::new();
    for name in ["coordinator-0", "worker-0"] {
        cluster.end(name, Signal::KILL).await;
        let argv = cluster.argv(name);
        let daemon = Command::new(&argv[0]).args(&argv[1..]).stdout(closed_pipe()).stderr(closed_pipe()).spawn();
        unheard.push(Running(daemon.unwrap()));
    }
    cluster.prove(2).await;
}

#[tokio::test]
async fn commands_fail_if_their_answer_meets_a_full_disk() {
    let cluster = Cluster::start(&format!("{TINY} --workers 1")).await;
    cluster.prove(1).await;
    let patiently = |args| {
        let mut command = cluster.tutti(args);
        command.env("TUTTI_TIMEOUT", PATIENCE.as_secs().to_string());
        command
    };
    for args in [
        "outcomes",
        "outcomes --follow",
        "receipt 1",
        "submit batch",
        "status --json",
        "keys list",
        "queue list",
        "credentials add-token unseen --role read",
        "verify --key keys/verifying-key.hex receipt-1",
        "completions bash",
    ] {
        let full_disk = std::fs::File::options().write(true).open("/dev/full").unwrap();
        fails_saying(patiently(args).stdout(full_disk), "No space left on device");
    }
    succeeds(patiently("outcomes").stdout(closed_pipe()));
    succeeds(patiently("outcomes").stdout(std::fs::File::create(cluster.dir().join("copy")).unwrap()));
}
