//! `tutti ledger`: a member, and an operator's commands. None of those needs a running coordinator.

mod backup;
mod init;
mod probes;
mod report;
mod restore;
mod status;

use anyhow::{Result, bail};
use tutti_ledger::admin;

use crate::ledger::{Member, Site};

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true, args_conflicts_with_subcommands = true)]
pub struct Options {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    member: Member,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a new cluster's ledger, or import an earlier version's. It does no harm to a ledger that exists
    Init(init::Options),
    /// Say how each copy and member is, or check a backup
    Status(status::Options),
    /// Read every copy, and mend at once what is damaged or missing. Coordinators do so slowly, and may run meanwhile
    Mend(Site),
    /// Cure a fork that a faulty archive has caused. Coordinators do so by themselves, and may run meanwhile
    Repair(Site),
    /// Change the number of coordinators. Give the larger set, and remove a coordinator only afterwards
    Mirrors {
        /// The new number
        #[arg(value_name = "1|3|5", value_parser = crate::local::one_three_or_five)]
        count: u8,
        #[command(flatten)]
        lost: restore::Lost,
        #[command(flatten)]
        site: Site,
    },
    /// Copy the ledger to a folder or a bucket, or bring such a copy up to date. The cluster may run
    Backup(backup::Options),
    /// Go on after both the archive and the mirrors have lost something, or add a late backup's proofs
    Restore(restore::Options),
    /// Make a separate ledger from a backup, for a trial
    Fork(restore::Fork),
    /// Exit with 0 if this one member answers and its own disk works. It asks no other node
    Probe(probes::Probe),
    /// Wait until one member or coordinator may be stopped, since all the others of its kind work
    AwaitOthers(probes::AwaitOthers),
    #[command(hide = true)]
    Recover {
        #[arg(allow_hyphen_values = true)]
        flags: Vec<String>,
    },
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let Some(command) = self.command else { return self.member.run().await };
        match command {
            Command::Init(options) => options.run().await?,
            Command::Status(options) => options.run().await?,
            Command::Mend(site) => {
                let _locks = site.lock()?;
                admin::mend(&site.copies().await?).await?;
                println!("Each copy has all that the others have. Check with `tutti ledger status`.");
            }
            Command::Repair(site) => {
                let _locks = site.lock()?;
                println!("The log goes on from entry {}.", admin::repair(&site.copies().await?).await?);
            }
            Command::Mirrors { count, lost, site } => {
                let _locks = site.lock()?;
                admin::set_mirrors(&lost.at(site).copies().await?, count).await.map_err(|error| lost.explain(error))?;
                println!("The ledger has {}. Any other coordinator may go.", crate::words::counted(count, "mirror"));
            }
            Command::Backup(options) => options.run().await?,
            Command::Restore(options) => options.run().await?,
            Command::Fork(options) => options.run().await?,
            Command::Probe(options) => options.run().await?,
            Command::AwaitOthers(options) => options.run().await?,
            Command::Recover { .. } => bail!(
                "`recover` is gone. A coordinator or a member that has lost its disk refills itself once it is started. \
                 If the archive is empty, as when every member has lost its disk, run `tutti ledger init --new-archive`"
            ),
        }
        Ok(())
    }
}
