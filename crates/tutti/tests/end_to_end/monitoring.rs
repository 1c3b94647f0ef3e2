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
    for args in ["check config --syntax-only prometheus.yml", "check rules alerts.yml", "test rules alerts.test.yml"] {
        succeeds(Command::new("promtool").args(args.split(' ')).current_dir(repository().join("deploy/monitoring")));
    }
}

/// The rest of each line that begins with `key`.
fn values<'a>(text: &'a str, key: &str) -> Vec<&'a str> {
    text.lines().filter_map(|line| line.trim_start().strip_prefix(key)).collect()
}

#[test]
fn every_alert_links_to_its_own_section_of_the_runbook() {
    let (rules, page) = (deployed("monitoring/alerts.yml"), "docs/operating/runbook.md");
    let alerts = values(&rules, "- alert: ");
    let links = Vec::from_iter(alerts.iter().map(|alert| format!("{page}#{}", alert.to_lowercase())));
    assert_eq!(values(&rules, "runbook_url: "), links);

    let runbook = std::fs::read_to_string(repository().join(page)).unwrap();
    assert_eq!(BTreeSet::from_iter(values(&runbook, "### ")), BTreeSet::from_iter(alerts));
}

#[test]
fn prometheus_scrapes_over_tls_as_the_example_settings_serve() {
    assert_eq!(values(&deployed("tutti.toml"), "api-tls = "), ["true"]);
    assert_eq!(values(&deployed("monitoring/prometheus.yml"), "scheme: "), ["https"]);
}

#[tokio::test]
async fn a_proof_counts_as_near_its_deadline_only_if_it_is() {
    for (deadline_s, count) in [(0, 1), (86_400, 0)] {
        let cluster = Cluster::start(&format!("{TINY} --coordinator-flag=--deadline={deadline_s}")).await;
        cluster.prove(1).await;
        let metrics = async || reqwest::get(format!("{}/metrics", cluster.url())).await.unwrap().text().await.unwrap();
        // The leader counts a proof just after it has published it, and times the rounds last.
        eventually("the proof is counted", async || metrics().await.contains("tutti_round_seconds_count")).await;
        let series = "tutti_proofs_near_deadline_total{queue=\"default\"} ";
        assert_eq!(values(&metrics().await, series), [count.to_string()]);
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
        // The settler's and the backup's own tests look for their metrics.
        let is_others = |name: &str| name.starts_with("tutti_settler_") || name == "tutti_backup_age_seconds";
        for name in metric_names(&deployed(file)).into_iter().filter(|name| !is_others(name)) {
            assert!(served.contains(name) || served.contains(name.trim_end_matches("_total")), "{file}: {name}");
        }
    }
}

#[test]
fn the_example_settings_are_all_that_each_daemon_needs() {
    let dir = Folder::new();
    let settings =
        deployed("tutti.toml").replace("/etc/tutti", "nowhere").replace("/var/lib", ".").replace("/mnt", ".");
    std::fs::write(dir.path().join("tutti.toml"), &settings).unwrap();
    // A coordinator finds itself in the list by its host's name, and this host has another.
    for daemon in ["worker", "coordinator --advertise coordinator-0:7701", "ledger status"] {
        fails_saying(&mut tutti(dir.path(), &format!("{daemon} --config tutti.toml")), "nowhere/credentials");
    }
    let with_members = |line: &str| match line.strip_prefix("# ") {
        Some(setting) if line.contains("# For members") => format!("{setting}\n"),
        _ if line.starts_with("archive =") => String::new(),
        _ => format!("{line}\n"),
    };
    std::fs::write(dir.path().join("tutti.toml"), String::from_iter(settings.lines().map(with_members))).unwrap();
    for daemon in ["coordinator --advertise coordinator-0:7701", "ledger", "ledger status"] {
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

#[test]
fn each_service_that_reads_s3_has_an_environment_of_its_own() {
    for daemon in ["coordinator", "worker"] {
        let unit = deployed(&format!("systemd/tutti-{daemon}.service"));
        assert_eq!(values(&unit, "EnvironmentFile="), [format!("-/etc/tutti/{daemon}.env")]);
    }
}

/// The unit makes every other folder read-only.
#[test]
fn the_coordinators_service_may_write_to_the_example_archive() {
    let (settings, unit) = (deployed("tutti.toml"), deployed("systemd/tutti-coordinator.service"));
    let archive = values(&settings, "archive = ")[0].trim_matches('"');
    assert_eq!(values(&unit, "ReadWritePaths=-"), [archive]);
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
