//! `tutti ledger backup`.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::sync::watch;
use tutti_ledger::{Error, View, admin};

use super::report::of_queue;
use crate::ledger::{self, Site};

/// How far a backup that follows may be behind, besides the time that copying takes.
const FOLLOW_PERIOD: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// A folder or s3://BUCKET/PREFIX that is empty, or holds an earlier backup of this ledger
    #[arg(long, value_name = "FOLDER|URL")]
    out: String,
    /// Keep copying, until interrupted
    // Keeps a backup about a second behind. Off, since the command then never ends. Turn it on in a service, to have a
    // copy outside the members' machines. There is no gain to measure: journal/one-log/README.md.
    #[arg(long)]
    follow: bool,
    /// While following, tell Prometheus at /metrics there how old the backup is
    // Lets an alert watch the backup. Off, since it opens a port. Turn it on in the service. There is no gain to measure:
    // journal/one-log/deployment.md.
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    site: Site,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let Options { out, follow, metrics, site } = self;
        ensure!(
            out != "-" && tutti_files::look(&out)?.is_none_or(|found| found.is_dir()),
            "a backup is a folder or a bucket, and `{out}` is neither; give another --out"
        );
        let same = |place: &Path| {
            place.canonicalize().is_ok_and(|it| Path::new(&out).canonicalize().is_ok_and(|out| it == out))
        };
        ensure!(
            !site.archive.iter().any(|place| *place == out || same(place.as_ref()))
                && !site.data_dir.iter().any(|dir| same(dir)),
            "`{out}` is one of the ledger's own copies; give another --out"
        );
        let (copies, store) = (site.copies().await?, ledger::make(&out)?);
        if !follow {
            print_extent(&out, &admin::backup(&copies, store).await?);
            return Ok(());
        }
        let (mut last, caught_up) = (None, watch::Sender::new(None));
        if let Some(address) = metrics {
            serve_age(address, caught_up.subscribe())?;
        }
        let told = |result: Result<&View, &Error>| {
            if result.is_ok() {
                caught_up.send_replace(Some(Instant::now()));
            }
            let now = Some(result.map(|view| view.state().last_ids()).map_err(Error::clone));
            match result {
                _ if now == last => {}
                Ok(view) => print_extent(&out, view),
                Err(error) => tracing::warn!(%error, "the backup is behind"),
            }
            last = now;
        };
        tokio::select! {
            () = tutti_net::host::interruption()? => {}
            _ = admin::follow(&copies, store, FOLLOW_PERIOD, told) => {}
        }
        Ok(())
    }
}

fn serve_age(address: SocketAddr, caught_up: watch::Receiver<Option<Instant>>) -> Result<()> {
    let listener = tutti_net::listen(address).with_context(|| format!("cannot listen on {address}, for --metrics"))?;
    tracing::info!("serving http://{}/metrics", listener.local_addr()?);
    let page = async move || {
        // A backup that keeps restarting must not seem young.
        let age = caught_up.borrow().map_or("+Inf".into(), |at| at.elapsed().as_secs_f64().to_string());
        format!(
            "# HELP tutti_backup_age_seconds The time since this process last brought the backup up to date\n\
             # TYPE tutti_backup_age_seconds gauge\n\
             tutti_backup_age_seconds {age}\n"
        )
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().route("/metrics", axum::routing::get(page))).into_future());
    Ok(())
}

fn print_extent(out: &str, view: &View) {
    let last_ids = view.state().last_ids();
    if last_ids.0.is_empty() {
        println!("{out} holds the ledger, which has no queue yet.");
    }
    last_ids.iter().for_each(|(queue, id)| println!("{out} holds the ledger up to batch {id}{}.", of_queue(queue)));
}
