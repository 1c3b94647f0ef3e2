//! `tutti queue`: several rollups on one fleet, as docs/operating/queues.md describes.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tutti_api::{Fit, Queue};
use tutti_client::{Client, QueueSettings};

use crate::connection::{BRIEFLY, Connection, PATIENTLY};
use crate::progress;

/// How long `add` waits for the workers to fetch a new queue's keys. They go on afterwards.
const FETCH_WAIT_MAX: Duration = Duration::from_secs(60);
const POLL_PERIOD: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a queue if it fits, with the keys in the key store's folder of the same name
    Add {
        /// The keys' folder inside the key store, if it has another name; `first` for the keys at its top
        #[arg(long, value_name = "FOLDER")]
        keys_folder: Option<String>,
        /// If the queue exists, do as `set` does. This is for scripts that run again and again
        // Makes adding a queue safe to repeat. Off, so that a mistyped name changes no other queue. Turn it on in a
        // deployment's scripts. There is no gain to measure. No journal entry covers it.
        #[arg(long)]
        update: bool,
        /// No queue of this name has given out an id that the ledger lacks. A ledger that was restored cannot tell that by itself
        // Lets a restored ledger add a name that it does not know. Off, since that queue may have given out ids after
        // the backup, and would reuse them. Turn it on when you know that it has not. There is no gain to measure:
        // journal/bugs/restore-forgets-a-queue.md.
        #[arg(long)]
        new: bool,
        #[command(flatten)]
        change: Change,
    },
    /// Change some of a queue's settings, if it still fits
    Set(Change),
    /// Show each queue's settings, its use of the fleet, and whether it is late
    List {
        /// Print JSON
        // Gives a script fields to read. Off, since people read the text. Turn it on in scripts. There is no gain to
        // measure. No journal entry covers it.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Take a queue that has no saved batches out of service. If it is added again, its ids carry on
    Remove {
        /// The queue
        name: String,
        #[command(flatten)]
        connection: Connection,
    },
}

#[derive(clap::Args)]
pub struct Change {
    /// The queue: lower-case letters, digits and hyphens
    name: String,
    /// How often a batch is expected. That many have their time reserved [default: the coordinators' --cadence]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    cadence: Option<u32>,
    /// The wait that its batches should stay under. This brings a queue out of the background [default: the
    /// coordinators' --deadline]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    deadline: Option<u32>,
    /// Reserve nothing, and get the time that other queues leave
    // Lets a queue use a fleet whose time is all reserved. Off, since it then has no deadline. Turn it on for work
    // that can wait. The gain was not measured. See journal/queues.md.
    #[arg(long)]
    background: bool,
    /// With this many batches waiting, new ones are refused [default: the coordinators' --backlog-max]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    backlog_max: Option<u32>,
    /// Only say whether it would fit, and exit with 0 if it would
    // Tests for room with no change. Off, since the command is meant to make one. Turn it on to plan a fleet. There
    // is no gain to measure: journal/admission.md, "Whether a queue fits".
    #[arg(long)]
    dry_run: bool,
    /// Go ahead even if it does not fit, so that deadlines may be missed; or if `tutti keys add` would refuse its new keys
    // Overrides a forecast that may be 25% off for new keys. Off, since deadlines may then be missed. Turn it on if
    // you have measured that it fits, or more workers are coming. The gain was not measured. See
    // journal/admission.md, "Whether a queue fits".
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Add { keys_folder, update, new, change } => {
                let client = change.connection.client(PATIENTLY)?;
                if update && client.queues().await?.iter().any(|queue| queue.name == change.name) {
                    return change.report(client.set_queue(&change.name, &change.settings()).await?);
                }
                let settings = QueueSettings { keys: keys_folder, new, ..change.settings() };
                change.report(client.add_queue(&change.name, &settings).await?)?;
                if !change.dry_run {
                    wait_until_ready(&client.for_queue(&change.name)).await?;
                }
            }
            Command::Set(change) => {
                let client = change.connection.client(PATIENTLY)?;
                change.report(client.set_queue(&change.name, &change.settings()).await?)?;
            }
            Command::List { json, connection } => {
                let queues = connection.client(BRIEFLY)?.queues().await?;
                if json { println!("{}", serde_json::to_string_pretty(&queues)?) } else { print_table(&queues) }
            }
            Command::Remove { name, connection } => {
                connection.client(PATIENTLY)?.remove_queue(&name).await?;
                eprintln!("The queue `{name}` is removed. Its outcomes can still be read.");
            }
        }
        Ok(())
    }
}

impl Change {
    fn settings(&self) -> QueueSettings {
        QueueSettings {
            keys: None,
            cadence: self.cadence,
            deadline: self.deadline,
            background: self.background.then_some(true),
            backlog_max: self.backlog_max,
            dry_run: self.dry_run,
            force: self.force,
            new: false,
            keep_outcomes: None,
        }
    }

    fn report(&self, fit: Fit) -> Result<()> {
        println!("{}: {fit}.", self.name);
        ensure!(fit.fits || !self.dry_run, "the queue `{}` would not fit", self.name);
        Ok(())
    }
}

/// Waits a while for the live workers to hold a new queue's keys, so that its first batch is not refused.
async fn wait_until_ready(client: &Client) -> Result<()> {
    let (_spinner, began) = (progress::spinner("The workers are fetching its keys"), Instant::now());
    loop {
        let status = client.status_alone().await?;
        let live_workers = client.snapshot().await?.workers.iter().filter(|worker| worker.state.is_alive()).count();
        if status.admitting && status.keys_missing == 0 && status.workers.alive as usize >= live_workers {
            return Ok(());
        }
        if began.elapsed() > FETCH_WAIT_MAX {
            eprintln!("The queue is added, but not ready yet. See `tutti status --queue {}`.", status.queue);
            return Ok(());
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

pub(super) fn print_table(queues: &[Queue]) {
    let width = queues.iter().map(|queue| queue.name.len()).max().unwrap_or(0).max("queue".len());
    println!("{:width$}  cadence    deadline  reserved  busy  backlog  last id  missed  state", "queue");
    for queue in queues {
        let Queue { name, cadence_s, workers_busy, backlog, last_accepted, deadlines_missed, .. } = queue;
        let deadline = queue.deadline_s.map_or("background".into(), |seconds| format!("{seconds} s"));
        let reserved = queue.workers_reserved.map_or("-".into(), |workers| format!("{workers:.1}"));
        let state = match (queue.late, queue.admitting) {
            (true, _) => "LATE",
            (false, false) => "REFUSING",
            (false, true) => "ok",
        };
        println!(
            "{name:width$}  {cadence_s:5} s  {deadline:>10}  {reserved:>8}  {workers_busy:4}  {backlog:7}  \
             {last_accepted:7}  {deadlines_missed:6}  {state}"
        );
    }
}
