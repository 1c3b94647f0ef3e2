//! A node that restarts or aborts by itself first writes the lines that say why.

use std::process::Command;

use tutti_net::host;

const RUN: &str = "_TUTTI_TEST_RUN";

/// It starts a copy of itself, which restarts once and then aborts.
#[test]
fn the_log_is_flushed_before_a_restart_and_before_an_abort() {
    if let Ok(run) = std::env::var(RUN) {
        host::flush_log_with(|| eprintln!("flushed in run {}", std::env::var(RUN).unwrap()));
        if run == "1" {
            panic!("{}", host::restart(RUN, 2));
        }
        rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable).unwrap();
        host::abort();
    }
    let copy = Command::new(std::env::current_exe().unwrap()).arg("--nocapture").env(RUN, "1").output().unwrap();
    assert_eq!(String::from_utf8_lossy(&copy.stderr), "flushed in run 1\nflushed in run 2\n");
    assert_eq!(copy.status.code(), None);
}
