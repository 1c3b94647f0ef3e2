//! `tutti ledger restore` and `fork`.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tutti_ledger::Error;
use tutti_ledger::admin::{self, Copies, Waiting};
use tutti_records::{BatchId, DEFAULT_QUEUE, LastIds, QueueName, check_queue_name};
use tutti_store::Store;

use super::report;
use crate::blocking::blocking;
use crate::ledger::{self, Founded, Site, Wishes};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// A backup. May be repeated. With no --last-id, its proofs only fill in ids that an earlier restore has lost
    #[arg(long, value_name = "BACKUP")]
    from: Vec<String>,
    #[command(flatten)]
    last_ids: LastIdFlags,
    /// The last entry to keep, if the copies do not decide that. The refusal names each
    #[arg(long, value_name = "ENTRY", requires = "last_id")]
    at: Option<String>,
    #[command(flatten)]
    lost: Lost,
    /// Carry the plan out without asking
    // Lets a script restore. Off, since a restore gives entries up. Turn it on once the plan has been read. There is
    // no gain to measure: journal/one-log/README.md.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    site: Site,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Fork {
    /// The backup. The archive must be empty
    #[arg(long, value_name = "BACKUP")]
    from: String,
    #[command(flatten)]
    site: Site,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct LastIdFlags {
    /// The last id that any client was given, once for each queue. A bare ID is for `default`. No id up to it is used
    /// again, so if in doubt, go higher
    #[arg(long, value_name = "[QUEUE=]ID", value_parser = parse_last_id)]
    last_id: Vec<(QueueName, BatchId)>,
    /// What becomes of the waiting batches, if one may have been cancelled in an entry that is lost
    #[arg(long, value_name = "lose|prove", value_parser = ["lose", "prove"], hide_possible_values = true, requires = "last_id")]
    waiting: Option<String>,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Lost {
    /// The mirrors that do not answer, and whatever a disk fails to read, are gone for good, so rely on the other copies
    // Goes on without some mirrors. Off, since one that is merely cut off may hold entries that the archive has lost.
    // Turn it on once those disks cannot come back: journal/one-log/README.md.
    #[arg(long)]
    lost: bool,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let Options { from, last_ids: flags, at, lost, yes, site } = self;
        let site = lost.at(site);
        site.await_members().await?;
        // An earlier version's data has been imported if any backup is of this version, and so has nothing to add.
        let (from, old) = split_off_old(from).await?;
        if from.is_empty() && !old.is_empty() {
            return import(&site, Wishes { from: old, last_ids: flags.parse()?, waiting: flags.waiting() }).await;
        }
        old.iter().for_each(|place| println!("{place} is an earlier version's, and is left out."));
        let (_locks, backups) = (site.lock()?, open_all(&from)?);
        let Some(last_ids) = flags.parse()? else {
            ensure!(
                !from.is_empty(),
                "give --last-id, with the last id that any client was given. Lost disks need no restore: their \
                 coordinators and members refill themselves. If only the archive is lost, run `tutti ledger init --new-archive`"
            );
            ensure!(
                site.has_ledger().await?,
                "the archive holds no ledger. If it is not mounted, mount it. Otherwise add --last-id, with the last id that \
                 any client was given"
            );
            let added = admin::add_abandoned(&site.copies().await?, backups).await?;
            println!("The archive has {added} abandoned entries. The leader brings back each lost proof among them.");
            return Ok(());
        };
        site.make_archive()?;
        let copies = site.copies().await?;
        let wishes = admin::Wishes { last_ids, at, waiting: flags.waiting(), now_ms: ledger::now_ms(), fork: None };
        let plan = admin::plan_restore(&copies, backups, wishes).await?;
        println!("{plan}");
        ensure!(yes || agrees().await?, "nothing was changed; answer `yes`, or add --yes");
        site.race().await?;
        let view = plan.carry_out().await?;
        println!("Restored.");
        report::print_next_ids(&view.state().last_ids());
        println!("If a queue has lost ids, and its circuit carries a state, submit its next batch with --rewind.");
        Ok(())
    }
}

impl Fork {
    pub async fn run(self) -> Result<()> {
        let Fork { from, site } = self;
        site.await_members().await?;
        ensure!(!site.has_ledger().await?, "the archive has a ledger already; a fork needs an empty one of its own");
        ensure!(
            !ledger::is_old(&from).await?,
            "{from} is an earlier version's; import it with `tutti ledger init --from`"
        );
        admin::check(ledger::open(&from)?).await.with_context(|| format!("{from} is no whole backup"))?;
        let (backups, fork) = (open_all(&[from])?, Some((ledger::new_id(), site.mirrors())));
        site.make_archive()?;
        site.race().await?;
        let wishes =
            admin::Wishes { last_ids: LastIds::default(), at: None, waiting: None, now_ms: ledger::now_ms(), fork };
        let copies = Copies::new(site.archive()?);
        let view = admin::plan_restore(&copies, backups, wishes).await?.carry_out().await?;
        println!("The archive has a ledger of its own, {}.", view.state().ledger());
        report::print_next_ids(&view.state().last_ids());
        Ok(())
    }
}

/// An import gives nothing up, since it writes only to an archive that has no ledger.
async fn import(site: &Site, wishes: Wishes) -> Result<()> {
    ensure!(
        wishes.last_ids.is_some(),
        "an earlier version's backup needs --last-id, the last id that any client was given"
    );
    let Founded::Imported(summary) = site.found(site.mirrors(), wishes).await? else {
        bail!(
            "the archive has a ledger, and an earlier version's backup goes only into an empty one; nothing was changed"
        )
    };
    println!("{summary}");
    Ok(())
}

/// This version's backups, and then the places that hold only an earlier version's data.
async fn split_off_old(places: Vec<String>) -> Result<(Vec<String>, Vec<String>)> {
    let (mut new, mut old) = (Vec::new(), Vec::new());
    for place in places {
        if ledger::is_old(&place).await? { old.push(place) } else { new.push(place) }
    }
    Ok((new, old))
}

fn open_all(places: &[String]) -> Result<Vec<Arc<dyn Store>>> {
    places.iter().map(|place| ledger::open(place)).collect()
}

async fn agrees() -> Result<bool> {
    eprint!("Carry this out? Answer yes or no: ");
    let answer = blocking(|| std::io::stdin().lines().next()).await.transpose()?;
    eprintln!();
    Ok(answer.is_some_and(|answer| ["y", "yes"].contains(&&*answer.trim().to_lowercase())))
}

impl Lost {
    /// Names the flag, if the copies that do not answer may be why a command failed.
    pub fn explain(&self, error: Error) -> anyhow::Error {
        match error {
            Error::Unavailable(why) if !self.lost => anyhow!("{why}. If most mirrors are gone for good, add --lost"),
            error => error.into(),
        }
    }

    pub fn at(&self, site: Site) -> Site {
        Site { has_lost_mirrors: self.lost, ..site }
    }
}

impl LastIdFlags {
    /// `None` if no --last-id is given.
    pub fn parse(&self) -> Result<Option<LastIds>> {
        let mut last_ids = LastIds::default();
        for (queue, id) in &self.last_id {
            ensure!(last_ids.0.insert(queue.clone(), *id).is_none(), "give only one --last-id for `{queue}`");
        }
        Ok((!last_ids.0.is_empty()).then_some(last_ids))
    }

    pub fn waiting(&self) -> Option<Waiting> {
        self.waiting.as_ref().map(|choice| if choice == "lose" { Waiting::Lose } else { Waiting::Prove })
    }
}

fn parse_last_id(text: &str) -> Result<(QueueName, BatchId), String> {
    let (queue, id) = text.split_once('=').unwrap_or((DEFAULT_QUEUE, text));
    check_queue_name(queue)?;
    match id.parse().map_err(|_| format!("`{id}` is not a batch's id"))? {
        BatchId::MAX => Err("that leaves no id to give out".into()),
        id => Ok((queue.into(), id)),
    }
}
