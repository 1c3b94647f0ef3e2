//! The worker's flags.

use std::path::PathBuf;

use crate::Fault;

/// A worker's settings.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// This worker's name, unique in the cluster. It must be the one in its certificate [default: that name, or else the
    /// host's]
    #[arg(long)]
    pub name: Option<String>,
    /// What this worker fails together with, such as a machine or a rack. Each key's copies go to several
    /// [default: the host's name]
    #[arg(long)]
    pub host: Option<String>,
    /// The zone or data centre that this worker is in. Each key has a copy in every zone
    // With zones, the loss of one leaves no key to fetch. Off, since a worker cannot find its zone by itself. Set it on
    // every worker of a fleet that spans zones: journal/zones.md.
    #[arg(long, value_name = "NAME")]
    pub zone: Option<String>,
    /// Every coordinator's --listen address
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    pub coordinators: Vec<String>,
    /// The key store: a folder, or an http://, https:// or s3:// URL. Put commas between mirrors
    #[arg(long, value_name = "STORE")]
    pub keys: String,
    /// The credentials that `tutti setup` made. Only worker/ is needed, with this worker's certificate as own.pem.
    /// Given the whole folder instead, the worker certifies itself
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Join with the token in this file, from `tutti credentials add-join-token`. Then --credentials needs only
    /// worker/ca.pem, and the worker is not expected back once it has gone
    // Lets a machine with a new name start with no operator. Off, since whoever has the token can add workers, and the
    // status does not name a joined worker that has died. Turn it on for spot machines and autoscaling:
    // journal/joining.md.
    #[arg(long, value_name = "FILE")]
    pub join_token_file: Option<PathBuf>,
    /// Where to cache keys. It is safe to lose
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The most disk that this worker may count on for keys, where others share that disk [default: all that is free]
    #[arg(long, value_name = "MIB")]
    pub disk: Option<u64>,
    /// A folder through which this host's workers share their keys, on the same disk as --data-dir. It is safe to lose
    // Keeps one copy of a key on a host: 7.5 GiB and not 16, for 1,024 slices. Off, since a machine usually has one
    // worker. Turn it on where several share a disk, as `tutti up` does: journal/local-cluster.md, "Keys filled the
    // disk".
    #[arg(long, value_name = "DIR")]
    pub shared_dir: Option<PathBuf>,
    /// Make this empty file once the worker follows a leader and has its keys, for a rollout to wait on
    // Stops a rollout of workers that cannot prove. Off, since only a supervisor's probe reads the file. Turn it on under
    // such a supervisor, as the chart does: journal/chart.md.
    #[arg(long, value_name = "FILE")]
    pub ready_file: Option<PathBuf>,
    /// Threads for proving. Each runs a slice of its own, or else helps the others [default: one for each core]
    #[arg(long)]
    pub threads: Option<usize>,
    /// Lower those threads' priority by this much, so that on a crowded host whatever must answer in time goes first
    // With thirty threads for each core, this took a batch from six epochs to one, and saving from 9 s to 0.5 s.
    // Off, since a worker usually has its machine to itself. Turn it on where workers crowd a coordinator's host:
    // journal/local-cluster.md, "The leader flapped".
    #[arg(long, value_name = "0..19", default_value_t = 0, value_parser = clap::value_parser!(i32).range(0..=19))]
    pub nice: i32,
    /// The memory budget. More of it caches more, and holds more slices at once [default: four fifths of the
    /// machine's or its control group's, and a share of that if --threads takes only a share of the cores]
    #[arg(long, value_name = "MIB")]
    pub memory: Option<usize>,
    /// Exit within this time of SIGTERM. Until then the worker finishes its tasks or hands them over. Set it to the
    /// notice that the machine gets
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    pub drain_timeout: u32,
    /// Exit if one task takes longer than this, so that a supervisor starts the worker afresh
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    pub hang_limit: u32,
    /// Misbehave on purpose, to test a cluster: flip:TASK, stale:TASK or stuck:TASK, such as flip:r3, gives wrong replies;
    /// refuse calls every input invalid; hang stops computing; nearly-there does too, and goes on reporting progress
    // Shows that a cluster catches a faulty worker. Off, since that slows batches and has the worker quarantined.
    // Turn it on only in a test. There is no gain to measure: journal/fault-harness.md.
    #[arg(long, hide_short_help = true, value_name = "FAULT")]
    pub misbehave: Option<Fault>,
}
