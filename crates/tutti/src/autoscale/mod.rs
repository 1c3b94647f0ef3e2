//! `tutti autoscale`: keeps a Kubernetes Deployment at the number of workers that the leader wants.
//!
//! Kubernetes's own autoscaler needs a metrics adapter, and cannot start from zero: journal/chart.md.

mod deployment;
mod policy;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::select_ok;
use reqwest::{Certificate, Url};
use tracing::{info, warn};
use tutti_net::host::interruption;

use self::deployment::Deployment;
use self::policy::{Limits, Policy};
use crate::files;

const POLL_PERIOD: Duration = Duration::from_secs(2);
const REQUEST_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// Every coordinator's URL, separated by commas
    #[arg(long, required = true, value_delimiter = ',')]
    url: Vec<Url>,
    /// The authority to trust for those: `api-ca.pem` among the credentials
    #[arg(long, value_name = "FILE")]
    ca: PathBuf,
    #[command(flatten)]
    deployment: deployment::Address,
    #[command(flatten)]
    limits: Limits,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let Limits { workers_min, workers_max, .. } = self.limits;
        ensure!(workers_min <= workers_max, "--workers-min is {workers_min}, but --workers-max only {workers_max}");
        let coordinators = client_trusting(&self.ca)?;
        let deployment = Deployment::open(&self.deployment, client_trusting(&self.deployment.authority())?)?;
        let mut policy = Policy::new(self.limits, Instant::now());
        let follow = async {
            loop {
                if let Err(error) = self.adjust(&coordinators, &deployment, &mut policy).await {
                    warn!("cannot scale the workers: {error:#}");
                }
                tokio::time::sleep(POLL_PERIOD).await;
            }
        };
        tokio::select! {
            () = interruption()? => Ok(()),
            never = follow => never,
        }
    }

    async fn adjust(&self, coordinators: &reqwest::Client, deployment: &Deployment, policy: &mut Policy) -> Result<()> {
        let is_fixed = self.limits.workers_min == self.limits.workers_max;
        let wanted = if is_fixed { None } else { self.ask_leader(coordinators).await };
        let running = deployment.replicas().await?;
        let next = policy.next(running, wanted, Instant::now());
        if next != running {
            deployment.set_replicas(next).await?;
            info!(from = running, to = next, wanted, "scaled the workers");
        }
        Ok(())
    }

    async fn ask_leader(&self, coordinators: &reqwest::Client) -> Option<u32> {
        let answer = select_ok(self.url.iter().map(|url| Box::pin(workers_wanted(coordinators, url)))).await;
        let answer = answer.inspect_err(|error| warn!("no coordinator says how many workers it wants: {error:#}"));
        answer.ok().map(|(wanted, _slower)| wanted)
    }
}

/// The gauge is read, and not the status, so that the autoscaler needs no token.
async fn workers_wanted(client: &reqwest::Client, coordinator: &Url) -> Result<u32> {
    let metrics = client.get(coordinator.join("metrics")?).send().await?.error_for_status()?.text().await?;
    let gauge = metrics.lines().find_map(|line| line.strip_prefix("tutti_workers_wanted "));
    Ok(gauge.with_context(|| format!("{coordinator} does not lead"))?.parse::<f64>()?.ceil() as u32)
}

fn client_trusting(authority: &Path) -> Result<reqwest::Client> {
    tutti_keys::install_tls();
    let certificates = Certificate::from_pem_bundle(&files::read(authority)?)?;
    ensure!(!certificates.is_empty(), "{} holds no certificate", authority.display());
    Ok(reqwest::Client::builder().no_proxy().timeout(REQUEST_TIME_MAX).tls_certs_only(certificates).build()?)
}
