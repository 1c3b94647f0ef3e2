//! The flags that say which local cluster to run.

use crate::Request;

#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "local")]
pub struct Options {
    #[command(flatten)]
    pub circuit: Request,
    /// How many workers to run. With the circuit's size, this picks the shape [default: one for each slice]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..), help_heading = "The nodes")]
    pub workers: Option<u32>,
    /// Threads for each worker [default: an even share of the cores]
    #[arg(long, value_name = "T", value_parser = clap::value_parser!(u32).range(1..), help_heading = "The nodes")]
    pub threads: Option<u32>,
    /// Each worker's memory budget [default: an even share of half of the machine's]
    #[arg(long, value_name = "MIB", help_heading = "The nodes")]
    pub worker_memory: Option<usize>,
    /// How many coordinators to run, each with a mirror of the ledger [default: as last time, or 1]
    #[arg(long, value_name = "1|3|5", value_parser = one_three_or_five, help_heading = "The nodes")]
    pub coordinators: Option<u8>,
    /// Keep the ledger's archive on this many members [default: as last time, or in the folder DIR/archive]
    #[arg(long, value_name = "3|5", value_parser = three_or_five, help_heading = "The nodes")]
    pub members: Option<u8>,
    /// How many zones the nodes of each role are dealt over [default: one for each coordinator]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..), help_heading = "The nodes")]
    pub zones: Option<u32>,
    /// The share of the workers that join by token, as spot machines do [default: 0, or 50 for a benchmark's churn]
    // Tries joining and forgetting. Off, since the status does not name a joined worker that has died. Turn it on to
    // try a fleet of spot machines: journal/leaving.md.
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u32).range(..=100), help_heading = "The nodes")]
    pub spot_percent: Option<u32>,
    /// Serve the API over TLS
    // Lets a client be tried against TLS, as a real cluster should serve it. Off, since this cluster is on one
    // machine, and each client would need api-ca.pem. Turn it on for such a trial. Its cost was not measured. The
    // authorities are in journal/credentials.md.
    #[arg(long, help_heading = "The nodes")]
    pub api_tls: bool,
    /// One more flag for each coordinator, such as --coordinator-flag=--backlog-max=4; may be repeated
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true, help_heading = "The nodes")]
    pub coordinator_flag: Vec<String>,
    /// One more flag for each worker; may be repeated
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true, help_heading = "The nodes")]
    pub worker_flag: Vec<String>,
}

fn three_or_five(text: &str) -> Result<u8, &'static str> {
    text.parse().ok().filter(|count| matches!(count, 3 | 5)).ok_or("choose 3 or 5")
}

pub fn one_three_or_five(text: &str) -> Result<u8, &'static str> {
    text.parse().ok().filter(|count| matches!(count, 1 | 3 | 5)).ok_or("choose 1, 3 or 5")
}
