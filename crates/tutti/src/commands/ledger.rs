//! `tutti ledger`: a member of the replicated ledger, and an operator's commands for either kind of ledger.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tutti_coordinator::lost_in_restore;
use tutti_guard::Cluster;
use tutti_ledger::{Address, Ledger};

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true, args_conflicts_with_subcommands = true)]
pub struct Options {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    member: Member,
}

/// A member's flags, which are missing or incomplete if a command is given instead.
struct Member(Result<tutti_guard::Options, clap::Error>);

#[derive(clap::Subcommand)]
enum Command {
    /// Create the ledger, once, after starting all its members. It does no harm to one that exists
    Init(Cluster),
    /// Say how each member is, and check its copy of the ledger. While all is well, any one member may be stopped
    Status {
        /// Do not check the copies, which reads the whole ledger from each member
        #[arg(long)]
        quick: bool,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Write again, from a good copy, each body or outcome that is damaged on some member. The cluster may run
    Repair(Cluster),
    /// Bring back a ledger that has lost most of its disks. Its last writes may be lost
    Recover(Cluster),
    /// Write the whole ledger to a file. An embedded ledger's coordinator must be stopped; etcd need not be
    Backup {
        /// Where to write it
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        ledger: Location,
    },
    /// Fill a new ledger from a backup, or one that is halted because it has gone back
    Restore {
        /// The backup. Without one, only the ids carry on
        #[arg(long, value_name = "FILE")]
        from: Option<PathBuf>,
        /// The last id that any client was given. No id up to it is used again, so if in doubt, go higher
        #[arg(long, value_name = "ID")]
        last_id: u64,
        #[command(flatten)]
        ledger: Location,
    },
}

#[derive(clap::Args)]
struct Location {
    /// The replicated ledger's members
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    members: Vec<Address>,
    /// The credentials, to go with --members
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Or the --data-dir of the coordinator whose ledger is embedded
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        match self.command {
            Some(command) => command.run().await,
            None => Ok(tutti_guard::run(self.member.0?).await?),
        }
    }
}

impl Command {
    async fn run(self) -> Result<()> {
        match self {
            Command::Init(cluster) => {
                tutti_guard::init(&cluster).await?;
                status(&cluster).await?;
            }
            Command::Status { quick, cluster } => {
                status(&cluster).await?;
                let ledger = Ledger::etcd(&cluster.members, &cluster.credentials)?;
                if !quick {
                    check_copies(&ledger).await?;
                }
                ledger.progress().await?; // An error if the ledger is halted.
            }
            Command::Repair(cluster) => {
                let ledger = Ledger::etcd(&cluster.members, &cluster.credentials)?;
                for damage in ledger.scrub().await? {
                    if let Err(error) = ledger.repair(&damage.item).await {
                        eprintln!("{error}");
                    }
                }
                check_copies(&ledger).await?;
            }
            Command::Recover(cluster) => {
                tutti_guard::recover(&cluster).await?;
                println!("The ledger works again. If it has lost writes, the coordinators will halt it and say so.");
            }
            Command::Backup { out, ledger } => {
                let last_id = ledger.open()?.backup(&out).await?;
                println!("{} holds the ledger up to batch {last_id}.", out.display());
            }
            Command::Restore { from, last_id, ledger } => {
                let restored = ledger.open()?.restore(from.as_deref(), last_id, lost_in_restore).await?;
                println!("Restored. The next id is {}; {} batches await proof.", last_id + 1, restored.waiting.len());
                if !restored.lost.is_empty() {
                    let (first, last) = restored.lost.into_inner();
                    println!("Batches {first} to {last} were not in the backup, and show as failed.");
                }
            }
        }
        Ok(())
    }
}

async fn status(cluster: &Cluster) -> Result<()> {
    let members = tutti_guard::status(cluster).await?;
    members.iter().for_each(|member| println!("{member}"));
    if let Some(outage) = tutti_guard::outage(&members) {
        bail!(outage);
    }
    ensure!(tutti_guard::spare_members(&members) > 0, "not every member works, so stop no other");
    ensure!(members.iter().all(|member| member.works), "not every member works, though the ledger can spare one more");
    Ok(())
}

async fn check_copies(ledger: &Ledger) -> Result<()> {
    let damages = ledger.scrub().await.context("cannot check the members' copies")?;
    damages.iter().for_each(|damage| println!("{damage}"));
    ensure!(damages.is_empty(), "restart no other member until that is mended, or it may copy the damage");
    println!("No member has a damaged copy.");
    Ok(())
}

impl Location {
    fn open(&self) -> Result<Ledger> {
        Ok(if self.members.is_empty() {
            Ledger::embedded(self.data_dir.as_ref().context("give --members, or --data-dir")?)?
        } else {
            Ledger::etcd(&self.members, self.credentials.as_ref().context("--members needs --credentials")?)?
        })
    }
}

impl clap::Args for Member {
    fn augment_args(command: clap::Command) -> clap::Command {
        tutti_guard::Options::augment_args(command)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        tutti_guard::Options::augment_args_for_update(command)
    }
}

impl clap::FromArgMatches for Member {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        Ok(Member(tutti_guard::Options::from_arg_matches(matches)))
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|member| *self = member)
    }
}
