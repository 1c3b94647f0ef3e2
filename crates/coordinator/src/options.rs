//! The coordinator's flags.

use std::net::SocketAddr;
use std::path::PathBuf;

use tutti_scheduler::Config;
use tutti_wire::host;
use tutti_work::Pieces;

/// A coordinator's settings.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// This coordinator's name, unique in the cluster [default: the host's name]
    #[arg(long)]
    pub name: Option<String>,
    /// Where to serve clients
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7700")]
    pub api: SocketAddr,
    /// Serve clients over TLS. They trust api-ca.pem from the credentials
    #[arg(long)]
    pub api_tls: bool,
    /// More host names or addresses for the API's certificate, besides this host's name and localhost
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub api_name: Vec<String>,
    /// Where to accept workers and the other coordinators
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7701")]
    pub listen: SocketAddr,
    /// How the other coordinators reach --listen [default: that address, or the host's name with its port]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The key store: a folder, or an http://, https:// or s3:// URL. Put commas between mirrors
    #[arg(long, value_name = "STORE")]
    pub keys: String,
    /// The credentials that `tutti setup` made
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Where the high-water mark and the embedded ledger live
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Where to record how far the ledger has got, so that an old one is refused. Best on another disk than the
    /// ledger's [default: high-water-mark in --data-dir]
    #[arg(long, value_name = "FILE")]
    pub mark_file: Option<PathBuf>,
    /// The three members, as `tutti ledger --members` has them. Without them, this must be the only coordinator
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub ledger: Vec<tutti_ledger::Address>,
    /// The largest batch to take. A circom circuit's own bound is far above its usual batch, and uploads may hold four
    /// of the largest in memory
    #[arg(long, value_name = "MIB", default_value_t = 256)]
    pub batch_max: usize,
    /// How many workers the cluster has when all is well
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    pub workers: u32,
    /// With fewer workers alive, new batches are refused [default: three quarters of --workers]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub workers_needed: Option<u32>,
    /// The most slices that one worker serves [default: twice an even share, and at least 4]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub slices_per_worker: Option<u32>,
    /// How many other workers hold each slice's key, at least [default: 3, or 6 from 2^19 rows a slice]
    #[arg(long, value_name = "N")]
    pub stand_ins: Option<u32>,
    /// With this many batches waiting for their proofs, new ones are refused
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub backlog_max: Option<u32>,
    /// The wait that batches should stay under. It is shown and alerted on; no batch is given up for it
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub deadline: u32,
    /// The processor time that building one slice's witness may take when the leader checks a suspect batch. A batch
    /// that needs more fails [default: 30, and 1 more for each 2^14 rows of a slice]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    pub check_time: Option<u64>,
    /// The memory that it may take [default: 2048, and 1 more for each 2^10 rows of a slice]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(1..))]
    pub check_memory: Option<u64>,
}

impl Options {
    pub(crate) fn name(&self) -> String {
        self.name.clone().unwrap_or_else(host::name)
    }

    pub(crate) fn mark_file(&self) -> PathBuf {
        self.mark_file.clone().unwrap_or_else(|| self.data_dir.join("high-water-mark"))
    }

    pub(crate) fn advertised(&self) -> String {
        self.advertise.clone().unwrap_or_else(|| match self.listen {
            any if any.ip().is_unspecified() => format!("{}:{}", host::name(), any.port()),
            one => one.to_string(),
        })
    }

    pub(crate) fn api_names(&self) -> Vec<String> {
        let own = [host::name(), "localhost".into(), "127.0.0.1".into(), self.api.ip().to_string()];
        own.into_iter().chain(self.api_name.iter().cloned()).collect()
    }

    pub(crate) fn scheduling(&self, slices: u32, rows_log2: u32, pieces: Pieces) -> anyhow::Result<Config> {
        let defaults = Config::new(slices, pieces, self.workers);
        // Large slices have a machine each, and room for more keys. Small ones share a host and its disk.
        let stand_ins = if rows_log2 >= 19 { 2 * defaults.stand_ins } else { defaults.stand_ins };
        let config = Config {
            workers_needed: self.workers_needed.unwrap_or(defaults.workers_needed),
            slices_per_worker_max: self.slices_per_worker.unwrap_or(defaults.slices_per_worker_max),
            stand_ins: self.stand_ins.unwrap_or(stand_ins),
            backlog_max: self.backlog_max.unwrap_or(defaults.backlog_max),
            ..defaults
        };
        anyhow::ensure!(config.workers_needed <= self.workers, "--workers-needed must be at most --workers");
        let share = slices.div_ceil(config.workers_needed);
        anyhow::ensure!(
            share <= config.slices_per_worker_max,
            "{} workers could not serve {slices} slices; raise --slices-per-worker to {share}, or --workers-needed",
            config.workers_needed,
        );
        Ok(config)
    }
}
