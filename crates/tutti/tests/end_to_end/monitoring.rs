//! What deploy/ holds fits the program: the alerts, the Grafana dashboard and the settings.

use std::collections::BTreeSet;
use std::process::Command;

use crate::support::*;

fn deployed(file: &str) -> String {
    std::fs::read_to_string(repository().join("deploy").join(file)).unwrap()
}

fn metric_names(text: &str) -> BTreeSet<&str> {
    text.split(|c: char| !c.is_ascii_lowercase() && c != '_').filter(|word| word.starts_with("tutti_")).collect()
}

#[test]
fn the_alerts_fire_when_they_should() {
    for args in ["check config prometheus.yml", "check rules alerts.yml", "test rules alerts.test.yml"] {
        succeeds(Command::new("promtool").args(args.split(' ')).current_dir(repository().join("deploy/monitoring")));
    }
}

#[tokio::test]
async fn every_metric_that_is_watched_is_served() {
    let cluster = Cluster::start(TINY).await;
    cluster.prove(1).await;
    let metrics = reqwest::get(format!("{}/metrics", cluster.url())).await.unwrap().text().await.unwrap();
    let served = metric_names(&metrics);
    serde_json::from_str::<serde_json::Value>(&deployed("monitoring/grafana.json")).unwrap();
    for file in ["monitoring/alerts.yml", "monitoring/grafana.json"] {
        for name in metric_names(&deployed(file)) {
            assert!(served.contains(name) || served.contains(name.trim_end_matches("_total")), "{file}: {name}");
        }
    }
}

#[test]
fn the_example_settings_are_all_that_each_daemon_needs() {
    let dir = Folder::new();
    let settings = deployed("tutti.toml").replace("/etc/tutti", "nowhere").replace("/var/lib", ".");
    std::fs::write(dir.path().join("tutti.toml"), settings).unwrap();
    for daemon in ["worker", "coordinator", "ledger", "ledger status"] {
        fails_saying(&mut tutti(dir.path(), &format!("{daemon} --config tutti.toml")), "nowhere/credentials");
    }
}

/// By default, systemd stops a whole service when the kernel kills one of its processes for want of memory.
#[test]
fn the_services_outlast_an_executor_that_runs_out_of_memory() {
    for daemon in ["coordinator", "worker"] {
        assert!(deployed(&format!("systemd/tutti-{daemon}.service")).contains("\nOOMPolicy=continue\n"), "{daemon}");
    }
}

#[tokio::test]
async fn json_logs_name_the_batch() {
    let cluster = Cluster::start(&format!("{TINY} --log-format json")).await;
    cluster.prove(1).await;
    eventually("the log has the batch", async || {
        let log = cluster.log("coordinator-0");
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole_lines.map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()).any(|line| line["batch"] == 1)
    })
    .await;
}
