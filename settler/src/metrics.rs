//! Serves the settler's figures to Prometheus.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::routing::get;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tracing::info;

pub struct Figures {
    pub proven: u64,
    pub included: u64,
    pub confirmed: u64,
    pub lag_batches: usize,
    pub lag: Duration,
    pub raises: u64,
    pub is_at_cap: bool,
    pub oldest_request: u64,
}

/// Serves whatever text was last sent.
pub async fn serve(address: SocketAddr) -> Result<watch::Sender<String>> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}; give another --metrics"))?;
    info!("serving http://{}/metrics", listener.local_addr()?);
    let (sender, page) = watch::channel(String::new());
    let routes = Router::new().route("/metrics", get(move || std::future::ready(page.borrow().clone())));
    tokio::spawn(axum::serve(listener, routes).into_future());
    Ok(sender)
}

impl Figures {
    pub fn to_text(&self, queue: &str, is_failing: bool) -> String {
        let series = [
            ("proven_batch", "gauge", "The id of the queue's last proof.", self.proven),
            ("included_batch", "gauge", "The contract's last batch at the chain's head.", self.included),
            ("confirmed_batch", "gauge", "The last batch that has its confirmations.", self.confirmed),
            ("lag_batches", "gauge", "The proofs after the last confirmed batch.", self.lag_batches as u64),
            ("lag_seconds", "gauge", "How long this process has known the oldest such proof.", self.lag.as_secs()),
            ("fee_raises_total", "counter", "Bids that replaced a lower one.", self.raises),
            ("at_fee_cap", "gauge", "1 if a transaction waits at half of the caps.", self.is_at_cap.into()),
            (
                "oldest_request_time_seconds",
                "gauge",
                "When the oldest unserved request came, or 0.",
                self.oldest_request,
            ),
            ("failing", "gauge", "1 if the last turn failed. The log says why.", is_failing.into()),
        ];
        String::from_iter(series.map(|(name, kind, help, value)| {
            let name = format!("tutti_settler_{name}");
            format!("# HELP {name} {help}\n# TYPE {name} {kind}\n{name}{{queue={queue:?}}} {value}\n")
        }))
    }
}
