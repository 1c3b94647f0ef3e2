//! `tutti ledger status`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tutti_ledger::{View, admin};
use tutti_records::BatchId;

use crate::ledger::{self, Site};
use crate::words::counted;

#[derive(clap::Args)]
#[group(skip)]
#[command(after_help = "Exits with 0 only if every copy and member that it is given works.")]
pub struct Options {
    /// Read every entry and body of this backup instead, or of any other copy. Nothing is written
    #[arg(long, value_name = "BACKUP")]
    from: Option<String>,
    /// Compare only the names of what the copies hold, and so miss any damage. Old packs that a copy was found to have are skipped
    // Costs the same at any age, where the full check reads 4 kB of each copy for each batch. Off, since a
    // copy with a damaged pack then passes for whole. Turn it on to wait for a node that has been restarted: journal/one-log/checks.md.
    #[arg(long, conflicts_with = "from")]
    quick: bool,
    /// Print JSON
    // Gives a script fields to read. Off, since people read the text. Turn it on in scripts. There is no gain to
    // measure. No journal entry covers it.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    site: Site,
}

#[derive(Default, Serialize)]
struct Report {
    #[serde(flatten)]
    log: Option<Log>,
    copies: Vec<Copy>,
    #[serde(flatten)]
    members: Option<tutti_members::Status>,
    problems: Vec<String>,
}

#[derive(Serialize)]
struct Log {
    ledger: String,
    entry: String,
    mirrors: u8,
    queues: BTreeMap<String, Queue>,
}

#[derive(Serialize)]
struct Queue {
    last_id: BatchId,
    last_published: BatchId,
    waiting: usize,
}

#[derive(Serialize)]
struct Copy {
    name: String,
    mirror: Option<u8>,
    last: Option<String>,
    problem: Option<String>,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let report = match &self.from {
            Some(backup) => Report::of_backup(backup).await?,
            None => Report::of_site(&Site { is_brief: true, ..self.site }, self.quick).await?,
        };
        if self.json {
            println!("{}", serde_json::to_string_pretty(&report)?);
        } else {
            report.print();
        }
        ensure!(report.problems.is_empty(), "{}", report.problems.join("; "));
        if !self.json {
            println!(
                "\n{}",
                if self.from.is_some() {
                    "Every entry and waiting body can be read."
                } else {
                    report.verdict(self.quick)
                }
            );
        }
        Ok(())
    }
}

impl Report {
    async fn of_backup(place: &str) -> Result<Self> {
        ensure!(
            !ledger::is_old(place).await?,
            "{place} is an earlier version's. To check it, import it into a scratch folder: `tutti ledger init --archive \
             FOLDER --from {place}`"
        );
        let view = admin::check(ledger::open(place)?).await.with_context(|| format!("{place} is no whole backup"))?;
        Ok(Report { log: Some(Log::of(&view)), ..Report::default() })
    }

    async fn of_site(site: &Site, is_quick: bool) -> Result<Self> {
        let (copies, members) = (site.copies().await?, site.member_client()?);
        let members = futures::future::OptionFuture::from(members.as_ref().map(|members| members.status()));
        let status = async { if is_quick { admin::status(&copies).await } else { admin::audit(&copies).await } };
        let (status, members) = tokio::join!(status, members);
        let status = status.unwrap_or_else(|error| admin::Status {
            view: None,
            copies: vec![],
            problem: Some(error.to_string()),
        });
        let of_old_ledger = match status.view.as_ref().and_then(|view| view.state().old_slot()) {
            Some(slot) => old_ledger_problem(site, slot).await?,
            None => None,
        };
        let copies = status.copies.into_iter().map(|copy| Copy {
            name: copy.name,
            mirror: copy.mirror,
            last: copy.last.map(|last| last.to_string()),
            problem: copy.problem,
        });
        let mut report =
            Report { log: status.view.as_ref().map(Log::of), copies: copies.collect(), members, problems: vec![] };
        // An archive that cannot be used is also why no coordinator could take over.
        let of_copies = report.copies.iter().filter(|it| it.problem != status.problem);
        let of_copies =
            Vec::from_iter(of_copies.filter_map(|it| Some(format!("{}: {}", it.name, it.problem.as_ref()?))));
        let of_members = report.members.iter().flat_map(tutti_members::Status::problems);
        report.problems = status.problem.into_iter().chain(of_old_ledger).chain(of_copies).chain(of_members).collect();
        Ok(report)
    }

    fn print(&self) {
        if let Some(Log { ledger, entry, mirrors, queues }) = &self.log {
            println!("ledger     {ledger}, with {}, up to entry {entry}", counted(mirrors, "mirror"));
            for (name, Queue { last_id, waiting, .. }) in queues {
                println!("queue      {name} is at batch {last_id}, with {waiting} waiting");
            }
        }
        for Copy { name, last, problem, .. } in &self.copies {
            let extent = last.as_ref().map(|last| format!(", up to entry {last}")).unwrap_or_default();
            match problem {
                None => println!("copy       {name} works{extent}"),
                Some(problem) => println!("copy       {name} DOES NOT WORK{extent}: {problem}"),
            }
        }
        self.members.iter().for_each(|members| println!("{members}"));
    }

    /// What may be stopped, when nothing is wrong.
    fn verdict(&self, is_quick: bool) -> &'static str {
        let asked = self.copies.iter().filter(|copy| copy.mirror.is_some()).count();
        match self.log.as_ref().map_or(0, |log| usize::from(log.mirrors)) {
            mirrors if asked < mirrors => {
                "These copies work. To learn whether a coordinator can be spared, give all --coordinators."
            }
            1 if is_quick => "Every copy works. The one coordinator cannot be spared.",
            1 => "Every copy works. The one coordinator cannot be spared, but its disk can.",
            _ => "Every copy works, so any one coordinator may be stopped.",
        }
    }
}

/// `slot` is what the imported ledger would have written next. Coordinators halt while it exists.
async fn old_ledger_problem(site: &Site, slot: &str) -> Result<Option<String>> {
    let halt = tutti_ledger::predecessor::has_gone_on(&*site.archive()?, slot).await;
    Ok(halt.unwrap_or_else(|_| Some("the archive cannot tell whether the imported ledger has gone on".into())))
}

impl Log {
    fn of(view: &View) -> Self {
        let state = view.state();
        let queue = |(name, last_id): (&tutti_records::QueueName, _)| {
            let (last_published, waiting) = (state.progress(name).last_published, state.batches(name).count());
            (name.to_string(), Queue { last_id, last_published, waiting })
        };
        let queues = state.last_ids().iter().map(queue).collect();
        Log { ledger: state.ledger().to_string(), entry: view.position().to_string(), mirrors: state.mirrors(), queues }
    }
}
