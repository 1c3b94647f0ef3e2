//! The coordinator's flags.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tutti_net::host;
use tutti_scheduler::{Config, Settings, Tuning};

/// What can be served with no read of the archive's outcomes: 51 minutes of a batch every 12 s. Each state that
/// the archive is sent holds them all, which is about 1 MB for each queue.
const OUTCOMES_KEPT_BESIDE_ARCHIVE: u64 = 256;

/// A coordinator's settings. `cadence`, `deadline`, `backlog_max` and `keep_outcomes` hold for each queue that was not
/// given its own.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// This coordinator's name, unique in the cluster [default: the host's name]
    #[arg(long)]
    pub name: Option<String>,
    /// Where to serve clients. With real keys, any but a loopback address needs --api-tls
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7700")]
    pub api: SocketAddr,
    /// Serve clients over TLS. They trust api-ca.pem from the credentials
    // Keeps tokens and batches from being read on the network. Off, since each client must then be given api-ca.pem.
    // Turn it on wherever the API is reached from another machine, as deploy/ does. Its cost was not measured, but
    // for 64 KiB for a connection in its handshake: journal/credentials.md.
    #[arg(long)]
    pub api_tls: bool,
    /// Serve clients in plain HTTP beyond this machine, even with real keys. The network can then read tokens and batches
    // Lets a proxy or a service mesh end the TLS. Off, since nothing shows that there is one. Turn it on only behind one:
    // journal/bugs/real-keys-in-plain-http.md.
    #[arg(long, conflicts_with = "api_tls")]
    pub api_plain_http: bool,
    /// More host names or addresses for the API's certificate, besides this host's name and localhost
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub api_name: Vec<String>,
    /// How a browser reaches --api, so that the dashboard can move here when another coordinator dies [default: that
    /// address, or the host of --advertise with its port]
    #[arg(long, value_name = "URL")]
    pub api_url: Option<String>,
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
    /// The ledger's members, as `tutti ledger --members` has them. Without them, this must be the only coordinator
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub ledger: Vec<tutti_ledger::Address>,
    /// The ledger's archive, the same for every coordinator: a folder on another machine, or s3://BUCKET/PREFIX. Every
    /// change is saved there too, so the cluster can lose all its disks. It is as secret as the batches
    #[arg(long, value_name = "FOLDER|URL")]
    pub archive: Option<String>,
    /// Run with no archive, even with real keys. A lost or old disk can then lose batches, and give their ids out again
    // Saves a few milliseconds for each change, and a second store. Off, since the ledger's own disks are then the only
    // copy. Turn it on for a trial whose batches do not matter: journal/archive.md.
    #[arg(long, conflicts_with = "archive")]
    pub no_archive: bool,
    /// Let a replicated ledger take batches and publish proofs while its archive is down. If its disks are then lost or
    /// go back, those batches are lost, and their ids can be given out again. Give every coordinator the same choice
    // Keeps the rollup going through an outage of the archive. Off, since one id can then get two receipts that both
    // verify. Turn it on where a stop costs more than that risk: journal/archive-outages.md.
    #[arg(long)]
    pub serve_without_archive: bool,
    /// Prove batches even under an earlier release's keys that setup would now refuse, whose proofs need not say what
    /// their circuit means. Give every coordinator the same choice
    // Keeps a rollup going until it has new keys. Off, since such proofs can be wrong. Turn it on only after judging the
    // flaw that the status names: journal/bugs/unsound-keys-still-served.md.
    #[arg(long)]
    pub allow_unsound_keys: bool,
    /// Keep only this many of each queue's latest outcomes in the ledger. With an archive, older ones are served from
    /// there. With none, they are deleted. Give every coordinator the same number [default: 256 with an archive, or else all]
    // Bounds the ledger, whose default memory holds 240,000 outcomes. Off with no archive, since deleting what was
    // confirmed is the operator's choice. Turn it on there once outcomes are copied elsewhere: journal/ledger.md, "Pruning".
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub keep_outcomes: Option<u64>,
    /// The largest batch to take. A circom circuit's own bound is far above its usual batch, and each queue's uploads may hold four
    /// of the largest in memory
    #[arg(long, value_name = "MIB", default_value_t = 256)]
    pub batch_max: usize,
    /// How long one upload may stay open. A batch that is sent while it fills takes about a cadence
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    pub upload_time_max: u32,
    /// How many workers the cluster has when all is well. More may join, and down to a quarter can do the work
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    pub workers: u32,
    /// How often a batch is expected. With too few workers to keep that up, as measured, new batches are refused
    #[arg(long, value_name = "SECONDS", default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..))]
    pub cadence: u32,
    /// With fewer workers alive, new batches are refused however fast those are. With 0, batches are saved even if no
    /// worker is alive, until the backlog is full
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub workers_needed: u32,
    /// How many workers hold each key. More balance the work better, and take more disk [default: by the fleet]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    pub key_copies: Option<u8>,
    /// With this many batches waiting for their proofs, new ones are refused
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    pub backlog_max: u32,
    /// The wait that batches should stay under. The batch that is due first goes first. A miss is counted, shown and
    /// alerted on; no batch is given up for it
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub deadline: u32,
    /// The processor time that building one slice's witness may take when the leader checks a suspect batch. A batch
    /// that needs more fails. It also bounds the splitting of each piece of an upload [default: 30, and 1 more for each
    /// 2^14 rows of a slice; for splitting, 10]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    pub check_time: Option<u64>,
    /// The memory that either may take [default: 2048, and 1 more for each 2^10 rows of a slice]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(1..))]
    pub check_memory: Option<u64>,
}

impl Options {
    pub(crate) fn name(&self) -> String {
        self.name.clone().unwrap_or_else(host::name)
    }

    pub(crate) fn exposes_plain_http(&self) -> bool {
        !self.api_tls && !self.api.ip().to_canonical().is_loopback()
    }

    pub(crate) fn outcomes_kept(&self) -> Option<u64> {
        self.keep_outcomes.or(self.archive.as_ref().map(|_| OUTCOMES_KEPT_BESIDE_ARCHIVE))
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

    pub(crate) fn api_url(&self) -> String {
        let scheme = if self.api_tls { "https" } else { "http" };
        let advertised = self.advertised();
        let host = advertised.rsplit_once(':').map_or(&*advertised, |(host, _)| host);
        match &self.api_url {
            Some(url) => url.trim_end_matches('/').to_owned(),
            None if self.api.ip().is_unspecified() => format!("{scheme}://{host}:{}", self.api.port()),
            None => format!("{scheme}://{}", self.api),
        }
    }

    pub(crate) fn api_names(&self) -> Vec<String> {
        let own = [host::name(), "localhost".into(), "127.0.0.1".into(), self.api.ip().to_string()];
        own.into_iter().chain(self.api_name.iter().cloned()).collect()
    }

    pub(crate) fn scheduling(&self) -> anyhow::Result<Config> {
        anyhow::ensure!(self.workers_needed <= self.workers, "--workers-needed must be at most --workers");
        let defaults = Settings {
            cadence: Duration::from_secs(self.cadence.into()),
            deadline: Some(Duration::from_secs(self.deadline.into())),
            backlog_max: self.backlog_max,
            keep_outcomes: self.outcomes_kept(),
        };
        Ok(Config {
            workers_expected: self.workers,
            workers_min: self.workers_needed,
            upload_time_max: Duration::from_secs(self.upload_time_max.into()),
            defaults,
            tuning: Tuning { key_copies: self.key_copies.map(usize::from), ..Tuning::default() },
        })
    }
}
