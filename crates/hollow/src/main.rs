//! A benchmark of the leader, on a fleet far larger than the machine that it runs on: bench/README.md.
//!
//! The coordinators are the real ones, each in a process of its own (`cluster`). The workers are
//! *hollow*: they have a real worker's links and agenda, but sleep in place of each task (`fleet`). No check is
//! skipped. The circuit is so plain (`circuit`) that replies which add up to a valid proof cost next to nothing
//! (`replies`), and both the leader and this program verify every proof (`measure`).
//!
//! No other crate depends on this one, and it is not shipped.

mod circuit;
mod cluster;
mod filling;
mod fleet;
mod measure;
mod replies;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

/// Times the real leader on a fleet of workers that sleep in place of computing
#[derive(Parser)]
struct Options {
    /// The slices of a batch: an even number
    #[arg(long, value_name = "N", default_value_t = 4096)]
    slices: u32,
    /// How many workers there are
    #[arg(long, value_name = "N", default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
    /// The cores of each
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    cores: u32,
    /// How long one core sleeps for an MSM. 80 is a slice of 2^18 rows
    #[arg(long, value_name = "MS", default_value_t = 80)]
    msm_ms: u32,
    /// The size of a batch's body [default: 32 bytes a slice]
    #[arg(long, value_name = "MB", default_value_t = 0, hide_default_value = true)]
    body_mb: usize,
    /// Start real workers, a process each, on slices of 16 random rows
    // Has the leader combine real replies. Off, since 4,096 slices then cost about 40 core-seconds, and tasks take no
    // realistic time. Turn it on to check a result that hollow workers gave: journal/hollow-workers.md.
    #[arg(long, conflicts_with_all = ["msm_ms", "body_mb", "threads"])]
    real_workers: bool,
    /// How many queues send a batch at once
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    queues: u32,
    /// How many more queues do so, with batches of 96 slices and keys of their own
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with_all = ["real_workers", "fill_time"])]
    small_queues: u32,
    /// How many more queues never send a batch
    #[arg(long, value_name = "N", default_value_t = 0)]
    idle_queues: u32,
    /// Read every queue's status without pause, during the trials
    #[arg(long)]
    read_status: bool,
    /// How many times the queues send a batch, after one batch to warm up
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    trials: u32,
    /// Run three coordinators, and kill the leader in one more trial
    // Measures what a takeover adds to a wait. Off, since more processes share the cores. Turn it on
    // after changing the takeover: journal/seal.md.
    #[arg(long)]
    kill_leader: bool,
    /// Run three coordinators, send each batch while it fills for this long, and kill or freeze its leader
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["kill_leader", "queues", "real_workers"])]
    fill_time: Option<f64>,
    /// With --fill-time, how long after the seal the faults come
    #[arg(long, value_name = "MS", default_value = "-300,0,100", value_delimiter = ',', allow_hyphen_values = true)]
    fault_ms: Vec<i32>,
    /// With --fill-time, the speed of the client's link
    #[arg(long, value_name = "MBIT/S", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    client_mbit: u32,
    /// How long the circuit sleeps for each MB that it splits
    #[arg(long, value_name = "MS", default_value_t = 0, conflicts_with = "real_workers")]
    split_ms: u32,
    /// The threads that all the hollow workers share
    #[arg(long, value_name = "N", default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..))]
    threads: u32,
    /// Give up on the start, or on a trial, after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    patience: u64,
    /// A new folder in which to keep the nodes' logs and disks [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

fn main() -> anyhow::Result<ExitCode> {
    if cluster::is_node() {
        return Ok(tutti::main(circuit::Circuits));
    }
    let options = Options::parse();
    tutti::allow_many_files();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(measure::run(&options))?;
    Ok(ExitCode::SUCCESS)
}
