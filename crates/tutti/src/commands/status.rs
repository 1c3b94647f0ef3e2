//! `tutti status`: how the cluster is, in words.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use time::OffsetDateTime;
use tutti_api::Credentials;
use tutti_client::{Client, Status};
use tutti_records::DEFAULT_QUEUE;

use crate::connection::{BRIEFLY, Connection};
use crate::roster::{Groups, Roster};

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if the queue admits batches, and with 1 if not.")]
pub struct Options {
    /// Print JSON
    // Gives a script fields to read. Off, since people read the text. Turn it on in scripts. There is no gain to
    // measure. No journal entry covers it.
    #[arg(long)]
    json: bool,
    /// First wait until every worker is connected and holds its keys, or fail after --timeout if that is given
    // Lets a script go on once the cluster is whole. Off, since the status is needed most when it is not. Turn it on
    // after starting or restarting nodes. There is no gain to measure: journal/bugs/wait-ready-ignored-its-timeout.md.
    #[arg(long)]
    wait_ready: bool,
    #[command(flatten)]
    connection: Connection,
}

const READY_POLL_PERIOD: Duration = Duration::from_millis(250);
const UNREACHABLE: &str = "cannot get the status";
/// The most nodes that are named on one line. The JSON has them all.
const NAMES_SHOWN_MAX: usize = 12;
const QUEUES_SHOWN_MAX: usize = 20;

impl Options {
    pub async fn run(self) -> Result<ExitCode> {
        let client = self.connection.client(if self.wait_ready { crate::connection::PATIENTLY } else { BRIEFLY })?;
        let started = Instant::now();
        let time_left = || self.connection.timeout().map(|timeout| timeout.saturating_sub(started.elapsed()));
        let mut status = self.status(&client).await?;
        while self.wait_ready && !status.ready {
            tokio::time::sleep(READY_POLL_PERIOD).await;
            status = match time_left() {
                Some(Duration::ZERO) => break,
                Some(left) => match tokio::time::timeout(left, self.status(&client)).await {
                    Ok(status) => status?,
                    Err(_) => break,
                },
                None => self.status(&client).await?,
            };
        }
        let down = client.unreachable().await;
        status.problems.extend(down.iter().map(|url| format!("the coordinator at {url} does not answer: restart it")));
        let roster = Roster::of(&client).await.ok();
        let kernels = roster.as_ref().map(Roster::by_kernels).unwrap_or_default();
        let zones = roster.as_ref().map(Roster::by_zone).unwrap_or_default();
        let releases = by_release(&status, roster.as_ref());
        if self.json {
            let mut json = serde_json::to_value(&status)?;
            json["alive_workers"] = roster.as_ref().map(Roster::alive).unwrap_or_default().into();
            json["zones"] = serde_json::to_value(&zones)?;
            json["kernels"] = serde_json::to_value(&kernels)?;
            json["releases"] = serde_json::to_value(&releases)?;
            println!("{json:#}");
        } else {
            print(&status, &zones, &kernels, &releases);
        }
        ensure!(status.ready || !self.wait_ready, "the cluster was not ready within --timeout");
        Ok(if status.admitting { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    async fn status(&self, client: &Client) -> Result<Status> {
        if self.connection.queue.is_some() {
            return client.status().await.context(UNREACHABLE);
        }
        let status = client.status_of_any_queue().await.context(UNREACHABLE)?;
        // A script can still learn whether the workers are there.
        if status.is_none()
            && self.json
            && let Ok(roster) = Roster::of(client).await
        {
            println!("{:#}", serde_json::json!({ "queues": [], "alive_workers": roster.alive() }));
        }
        status.context("the cluster answers, but has no queue for this token; `tutti queue add` adds one")
    }
}

/// The nodes that answer, under the release that they run.
fn by_release<'a>(status: &'a Status, roster: Option<&'a Roster>) -> BTreeMap<&'a str, Vec<String>> {
    let coordinators = status.coordinators.iter().filter(|coordinator| coordinator.up);
    let coordinators = coordinators.map(|coordinator| (coordinator.release.as_str(), coordinator.name.clone()));
    let members = status.ledger.iter();
    let members = members.filter_map(|member| Some((member.release.as_deref()?, format!("ledger {}", member.address))));
    let workers = roster.into_iter().flat_map(Roster::releases).map(|(release, name)| (release, name.to_owned()));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (release, name) in coordinators.chain(members).chain(workers) {
        groups.entry(release).or_default().push(name);
    }
    groups
}

fn print(status: &Status, zones: &Groups, kernels: &Groups, releases: &BTreeMap<&str, Vec<String>>) {
    println!("leader     {}", status.leader);
    println!("admitting  {}", if status.admitting { "yes" } else { "NO" });
    let workers = status.workers;
    println!("workers    {} alive, {} needed, {} wanted", workers.alive, workers.needed, workers.wanted);
    if zones.keys().any(|zone| !zone.is_empty()) {
        for (&zone, names) in zones {
            println!("zone       {} has {}", if zone.is_empty() { "(none)" } else { zone }, some_of(names));
        }
    }
    for (backend, names) in kernels {
        println!("kernels    {backend} on {}", some_of(names));
    }
    for (release, names) in releases {
        println!("release    {release} on {}", some_of(names));
    }
    print_ledger(status);
    status.credentials.iter().for_each(print_credentials);
    if let Some(queue) = status.queues.iter().find(|queue| queue.name == status.queue && queue.open > 0) {
        println!("open       {} still being uploaded", queue.open);
    }
    println!("backlog    {}", status.backlog);
    if status.deadlines_missed > 0 {
        println!("late       {} proofs have missed the deadline", status.deadlines_missed);
    }
    if status.queues.len() > 1 || status.queue != DEFAULT_QUEUE {
        println!("\nThe lines above are for the queue `{}`.", status.queue);
        print_queues(status);
    }
    println!();
    status.notices.iter().for_each(|notice| println!("Note: {notice}."));
    if status.problems.is_empty() {
        println!("Nothing is wrong.");
    }
    status.problems.iter().for_each(|problem| println!("! {problem}"));
    if let Some(keys) = status.keys {
        println!("{keys}.");
    }
}

/// Of many queues: the one that the status is for, and then those that need attention or are busy, the oldest first.
fn print_queues(Status { queue: own, queues, .. }: &Status) {
    let mut shown = Vec::from_iter(queues.iter().enumerate());
    shown.sort_by_key(|(_, it)| (it.name != *own, !it.late, it.admitting, it.problems.is_empty(), it.backlog == 0));
    shown.truncate(QUEUES_SHOWN_MAX);
    shown.sort_by_key(|&(place, _)| place);
    super::queue::print_table(&Vec::from_iter(shown.into_iter().map(|(_, queue)| queue.clone())));
    if queues.len() > QUEUES_SHOWN_MAX {
        let [late, refusing] =
            [queues.iter().filter(|it| it.late).count(), queues.iter().filter(|it| !it.admitting).count()];
        let (all, more) = (queues.len(), queues.len() - QUEUES_SHOWN_MAX);
        println!(
            "… and {more} more, in `tutti queue list`. Of all {all}, {late} are late and {refusing} refuse batches."
        );
    }
}

fn print_ledger(status: &Status) {
    println!("ledger     {}", status.ledger_id);
    let copies = status.copies.iter().map(|copy| ("copy", &copy.name, copy.works, copy.silent_ms));
    let members = status.ledger.iter().map(|member| ("member", &member.address, member.works, member.silent_ms));
    for (kind, name, works, silent_ms) in copies.chain(members) {
        let age = silent_ms.map_or("has not answered".into(), |ms| format!("answered {:.1} s ago", ms as f64 / 1e3));
        println!("{kind:10} {name} {}, and {age}", if works { "works" } else { "DOES NOT WORK" });
    }
}

fn print_credentials(credentials: &Credentials) {
    if let Ok(expires) = OffsetDateTime::from_unix_timestamp(credentials.expires_at) {
        println!("expiry     the certificates last until {}", expires.date());
    }
    if credentials.rotating {
        println!(
            "rotation   under way; workers on the old authority: {}",
            some_of(&credentials.workers_on_old_authority)
        );
    }
    if !credentials.revoked.is_empty() {
        println!("revoked    {}", some_of(&credentials.revoked));
    }
}

/// How many names there are, and the first few.
fn some_of(names: &[impl Borrow<str>]) -> String {
    let shown = names[..names.len().min(NAMES_SHOWN_MAX)].join(", ");
    let more = if names.len() > NAMES_SHOWN_MAX { ", … (--json names all)" } else { "" };
    if names.is_empty() { "none".into() } else { format!("{}: {shown}{more}", names.len()) }
}
