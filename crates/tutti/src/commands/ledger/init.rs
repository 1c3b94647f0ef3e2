//! `tutti ledger init`.

use anyhow::{Result, ensure};
use tutti_ledger::admin;

use super::report;
use super::restore::{LastIdFlags, Lost};
use crate::ledger::{Founded, Site, Wishes};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The archive is lost for good. Fill the empty one from most of the mirrors
    // Lets a ledger go on with another archive. Off, since one that was merely not mounted would be given up in
    // silence, and old mirrors would then give ids out again. Turn it on once, when the archive cannot be got back:
    // journal/one-log/README.md.
    #[arg(long, conflicts_with_all = ["from", "last_id", "waiting"])]
    new_archive: bool,
    /// More of an earlier version's ledger: a backup, an archive, a data folder, a database or a mark. May be repeated
    #[arg(long, value_name = "OLD")]
    from: Vec<String>,
    #[command(flatten)]
    last_ids: LastIdFlags,
    #[command(flatten)]
    lost: Lost,
    #[command(flatten)]
    site: Site,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let Options { new_archive, from, last_ids, lost, site } = self;
        let site = lost.at(site);
        site.await_members().await?;
        // A label that cannot be read may be damaged, which is for `new_archive` to find out.
        if new_archive && !site.has_ledger().await.unwrap_or(false) {
            let _locks = site.lock()?;
            site.make_archive()?;
            site.race().await?;
            let last = admin::new_archive(&site.copies().await?).await?;
            println!("The archive has the mirrors' ledger, up to entry {last}.");
            return Ok(());
        }
        if new_archive {
            // The ledger that is there must be the mirrors' own.
            admin::identify(&site.copies().await?).await?;
        }
        let wishes = Wishes { from, last_ids: last_ids.parse()?, waiting: last_ids.waiting() };
        let skipped = wishes.last_ids.clone();
        match site.found(site.mirrors(), wishes).await? {
            Founded::Nothing => {
                if let Some(skipped) = skipped {
                    ensure!(
                        report::view(&site).await?.state().last_ids().covers(&skipped),
                        "the archive has a ledger already, with lower ids, so nothing was changed. To skip ids in it, \
                         run `tutti ledger restore {skipped}`"
                    );
                }
                println!("The archive has a ledger already, and nothing was changed.");
            }
            Founded::Empty => {
                println!("The ledger is ready, for {}.", crate::words::counted(site.mirrors(), "coordinator"));
                if let Some(skipped) = skipped {
                    report::print_next_ids(&skipped);
                    println!(
                        "Before clients return, repeat every revocation, and every change of a queue or its keys."
                    );
                }
            }
            Founded::Imported(summary) => println!("{summary}"),
        }
        Ok(())
    }
}
