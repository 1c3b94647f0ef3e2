//! `tutti ledger`: a member of the replicated ledger, and an operator's commands for either kind of ledger.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tutti_coordinator::{check_archive_apart, lost_in_restore, open_archive, with_second_copies};
use tutti_guard::Cluster;
use tutti_ledger::{
    Address, Archive, BackupError, BatchId, DEFAULT_QUEUE, LastIds, Ledger, QueueName, Restored, check_queue_name,
};

use crate::files;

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
    /// Create a new cluster's ledger: a lone coordinator's before it starts, or a replicated one once all its members run.
    /// It does no harm to a ledger that exists. If the archive holds a ledger, that one is replayed instead
    Init {
        /// The ledger's archive is lost for good, with the outcomes that were pruned into it. Begin a new one in the
        /// empty --archive. If the ledger has gone back too, its last ids are given out again
        // Lets a ledger go on without its archive's past. Off, since an archive that was merely not mounted would be
        // given up in silence, and ids reused. Turn it on once, when the archive cannot be got back:
        // journal/archive.md.
        #[arg(long)]
        new_archive: bool,
        #[command(flatten)]
        ledger: Location,
        #[command(flatten)]
        archive: ArchiveFlag,
    },
    /// Say how each member is, and check its copy of the ledger. While all is well, any one member may be stopped
    Status {
        /// Do not check the copies, which reads the whole ledger from each member
        // Answers in a time that does not grow with the ledger. Off, since it then misses a damaged copy. Turn it on
        // for a probe that runs often, as the chart's does. The gain was not measured. See journal/deployment.md and
        // journal/damaged-copies.md.
        #[arg(long)]
        quick: bool,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Write again, from a good copy, each body or outcome that is damaged on some member. The cluster may run
    Repair(Cluster),
    /// Bring back a ledger that has lost most of its disks. Its last writes come back from the archive, or are lost
    Recover {
        #[command(flatten)]
        cluster: Cluster,
        #[command(flatten)]
        archive: ArchiveFlag,
    },
    /// Write the whole ledger to a file. An embedded ledger's coordinator must be stopped; etcd need not be
    Backup {
        /// Where to write it
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        ledger: Location,
        #[command(flatten)]
        archive: ArchiveFlag,
    },
    /// Make a ledger from its archive or a backup, on empty disks, or fill one that has gone back. It writes nothing to the archive
    Restore {
        /// The backup. With neither this nor an archive, only the ids carry on
        #[arg(long, value_name = "FILE", requires = "last_id")]
        from: Option<PathBuf>,
        /// The last id that any client was given, once for each queue. A bare ID is for `default`. No id up to it is used
        /// again, so if in doubt, go higher. An archive needs none, unless it was behind
        #[arg(long, value_name = "[QUEUE=]ID", value_parser = parse_last_id)]
        last_id: Vec<(QueueName, BatchId)>,
        /// The ledger has had no archive, or its archive is lost for good. Begin a new one in the empty --archive
        // Off for the same reason as `init`'s: journal/recovery.md.
        #[arg(long, requires = "last_id")]
        new_archive: bool,
        #[command(flatten)]
        ledger: Location,
        #[command(flatten)]
        archive: ArchiveFlag,
    },
}

#[derive(clap::Args)]
struct ArchiveFlag {
    /// The ledger's archive, as its coordinators have it
    #[arg(long, value_name = "FOLDER|URL")]
    archive: Option<String>,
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
            Command::Init { new_archive, ledger, archive } => {
                if let (Some(archive), Some(data_dir), []) = (&archive.archive, &ledger.data_dir, &ledger.members[..]) {
                    check_archive_apart(archive, data_dir)?;
                }
                init(&ledger, archive.open()?, new_archive).await?;
            }
            Command::Status { quick, cluster } => {
                let members = tutti_guard::status(&cluster).await?;
                members.iter().for_each(|member| println!("{member}"));
                let ledger = Ledger::etcd(&cluster.members, &cluster.credentials)?;
                if !quick && members.iter().all(|member| member.commits) {
                    check_copies(&ledger).await?;
                }
                check_members(&members)?;
                ledger.all_progress().await?; // An error if the ledger is halted.
            }
            Command::Repair(cluster) => {
                let ledger = Ledger::etcd(&cluster.members, &cluster.credentials)?;
                // A member that does not answer may be waiting for this very repair. The check below names it.
                for damage in ledger.scrub_each().await?.into_iter().flatten().flatten() {
                    if let Err(error) = ledger.repair(&damage.item).await {
                        eprintln!("{error}");
                    }
                }
                check_copies(&ledger).await?;
            }
            Command::Recover { cluster, archive } => {
                let ledger = Ledger::etcd(&cluster.members, &cluster.credentials)?;
                let archived = archive.open()?.map(|archive| ledger.clone().with_archive(archive));
                if let Some(archived) = &archived {
                    ensure!(
                        !archived.is_archive_empty().await?,
                        "the --archive holds no ledger, so nothing was changed"
                    );
                }
                tutti_guard::recover(&cluster).await?;
                match archived {
                    Some(archived) => replay(&archived, &ledger).await?,
                    None => println!(
                        "The ledger works again. If it has lost writes, the coordinators replay those from the archive. \
                         With no archive, they will halt it and say so."
                    ),
                }
            }
            Command::Backup { out, ledger: location, archive } => {
                ensure!(!files::is_stream(&out), "a backup is read back to check it, so --out must name a file");
                let ledger = location.open()?;
                // A bucket takes credentials that this machine may lack, so only a folder is tried unasked.
                let folder = ledger.archive_places().await?.into_iter().next().filter(|place| !place.contains("://"));
                let archive = archive.archive.or(folder).as_deref().map(open_archive).transpose()?;
                let last_ids = ledger.backup_beside(&out, location.with_second_copies(archive)).await?;
                if last_ids.0.is_empty() {
                    println!("{} holds the ledger, which has no queue yet.", out.display());
                }
                for (queue, last_id) in last_ids.0 {
                    println!("{} holds the ledger up to batch {last_id}{}.", out.display(), of_queue(&queue));
                    let pruned = ledger.last_pruned(&queue).await?;
                    if pruned > ledger.last_gone(&queue).await? {
                        println!("The outcomes up to batch {pruned}{} are only in the archive.", of_queue(&queue));
                    }
                }
            }
            Command::Restore { from, last_id, new_archive, ledger, archive } => {
                let mut last_ids = LastIds::default();
                for (queue, id) in last_id {
                    ensure!(last_ids.0.insert(queue.clone(), id).is_none(), "give only one --last-id for `{queue}`");
                }
                restore(&ledger, from.as_deref(), &last_ids, archive.open()?, new_archive).await?;
            }
        }
        Ok(())
    }
}

async fn init(location: &Location, archive: Option<Archive>, is_new_archive: bool) -> Result<()> {
    ensure!(archive.is_some() || !is_new_archive, "--new-archive needs --archive");
    let cluster = location.cluster()?;
    if let Some(cluster) = &cluster {
        // Every member has been seen to work, so one that is slow to answer now is no failure.
        tutti_guard::init(cluster).await?;
    }
    let ledger = location.open()?;
    match archive.map(|archive| ledger.clone().with_archive(archive)) {
        Some(archived) if !archived.is_archive_empty().await? => {
            replay(&archived, &ledger).await?;
            if is_new_archive {
                archived.return_to_former_archive().await?;
            }
        }
        Some(_) if ledger.has_had_archive().await? => {
            ensure!(
                is_new_archive,
                "this ledger has had an archive, and the --archive is empty or missing, so nothing was changed. If its disk is \
                 not mounted, mount it. Only if the archive is lost for good, add --new-archive"
            );
            ledger.forget_archive().await?;
        }
        _ => ledger.declare_new().await?,
    }
    match &cluster {
        Some(cluster) => tutti_guard::status(cluster).await?.iter().for_each(|member| println!("{member}")),
        None => println!("The ledger is ready for its coordinator."),
    }
    Ok(())
}

async fn restore(
    location: &Location,
    from: Option<&Path>,
    last_ids: &LastIds,
    archive: Option<Archive>,
    is_new_archive: bool,
) -> Result<()> {
    ensure!(archive.is_some() || !is_new_archive, "--new-archive needs --archive");
    ensure!(
        archive.is_some() || !last_ids.0.is_empty(),
        "give --archive, or --last-id with the last id that any client was given"
    );
    location.start_empty_members().await?;
    let ledger = location.open()?;
    let archive = location.with_second_copies(archive);
    if let Some(archived) = archive.map(|archive| ledger.clone().with_archive(archive)) {
        if last_ids.0.is_empty() {
            return replay(&archived, &ledger).await;
        }
        if !archived.is_archive_empty().await? {
            return restore_with_archive(&archived, &ledger, from, last_ids).await;
        }
        ensure!(
            is_new_archive,
            "the --archive is empty or missing, so nothing was changed. If its disk is not mounted, mount it. Only if this \
             ledger has had no archive, or that is lost for good, add --new-archive"
        );
    }
    let restored = restore_backup(&ledger, from, last_ids, is_new_archive).await?;
    if is_new_archive {
        ledger.forget_archive().await?;
    }
    for (queue, restored) in restored {
        let last_id = ledger.progress(&queue).await?.last_accepted; // An error if a coordinator has halted the ledger.
        ensure!(
            last_id >= *restored.lost.end(),
            "`{queue}` reads back with ids only up to {last_id}; restore it again"
        );
        print_restored(&queue, restored);
    }
    if ledger.has_had_archive().await? {
        println!("This ledger has had an archive. Its coordinators add all that the archive holds, lost batches too.");
    } else if from.is_none() {
        println!(
            "With no backup, `default` has the keys `first` again, if it was given a last id and they are still in \
             the store. Before clients return, repeat every revocation, and every change of a queue or its keys."
        );
    }
    Ok(())
}

/// `archived` and `store` are one ledger, with its archive and without.
async fn restore_with_archive(
    archived: &Ledger,
    store: &Ledger,
    from: Option<&Path>,
    last_ids: &LastIds,
) -> Result<()> {
    for (queue, lost) in archived.restore_with_archive(from, last_ids).await? {
        let sources = if from.is_some() { "the archive or the backup" } else { "the archive" };
        for run in lost.chunk_by(|id, next| id + 1 == *next) {
            let (first, last) = (run[0], run[run.len() - 1]);
            println!("Batches {first} to {last}{} have no outcome in {sources}, and show as lost.", of_queue(&queue));
        }
    }
    for queue in last_ids.0.keys() {
        if let gone @ 1.. = store.last_gone(queue).await? {
            println!("The outcomes up to batch {gone}{} count as pruned for good.", of_queue(queue));
        }
    }
    print_recovered(archived, store).await
}

async fn restore_backup(
    ledger: &Ledger,
    from: Option<&Path>,
    last_ids: &LastIds,
    is_new_archive: bool,
) -> Result<BTreeMap<QueueName, Restored>> {
    let restored = ledger.restore(from, last_ids, lost_in_restore).await;
    if matches!(restored, Err(BackupError::InUse)) && ledger.was_restored_with(last_ids).await? {
        // That restore may have been cut short before its last step.
        if is_new_archive && ledger.awaits_archive_since_restore().await? {
            ledger.forget_archive().await?;
        }
        bail!(
            "this ledger is in use, and is left as it is: a restore with {last_ids} has filled it, and has ended. If you \
             are repeating that restore, nothing is left to do. Go on with this ledger. Another backup is not added to it: \
             that takes an --archive, or a new ledger, which lacks whatever this one has saved since"
        );
    }
    Ok(restored?)
}

async fn replay(archived: &Ledger, store: &Ledger) -> Result<()> {
    archived.replay_archive().await?;
    print_recovered(archived, store).await
}

async fn print_recovered(archived: &Ledger, ledger: &Ledger) -> Result<()> {
    let queues = ledger.all_progress().await?; // An error if the ledger is still halted.
    println!("The ledger has all that its archive holds.");
    for (queue, progress) in queues {
        println!("The next id{} is {}.", of_queue(&queue), progress.last_accepted + 1);
        if let Err(tutti_ledger::Error::NoSuchQueue(_)) = ledger.queue(&queue).await {
            println!(
                "No record of the queue `{queue}` was found, so it takes no batch until it is added again, with its keys \
                 and settings: `tutti queue add {queue} --keys-folder NAME`."
            );
        }
    }
    for (queue, id) in ledger.batches_without_bodies().await? {
        println!(
            "Batch {id}{} has no outcome, and no copy of its body was found. If this ledger is to serve, cancel it.",
            of_queue(&queue)
        );
    }
    let missing = archived.outcomes_without_files().await;
    for (queue, ids) in missing.context("the ledger is ready, but its pruned outcomes could not be checked")? {
        println!(
            "The archive's outcomes/ is missing batches {} to {}{}. Keep the coordinators' second copies, and any older backup.",
            ids.start(),
            ids.end(),
            of_queue(&queue)
        );
    }
    Ok(())
}

fn parse_last_id(text: &str) -> Result<(QueueName, BatchId), String> {
    let (queue, id) = text.split_once('=').unwrap_or((DEFAULT_QUEUE, text));
    check_queue_name(queue)?;
    Ok((queue.into(), id.parse().map_err(|_| format!("`{id}` is not a batch's id"))?))
}

fn print_restored(queue: &str, Restored { waiting, lost }: Restored) {
    let of_queue = of_queue(queue);
    println!("Restored. The next id{of_queue} is {}; {} batches await proof.", lost.end() + 1, waiting.len());
    if !lost.is_empty() {
        println!("Batches {} to {}{of_queue} were not in the backup, and show as lost.", lost.start(), lost.end());
    }
}

/// The words that name a queue. There are none for the default one, which a cluster of one rollup never names.
fn of_queue(queue: &str) -> String {
    if queue == DEFAULT_QUEUE { String::new() } else { format!(" of `{queue}`") }
}

fn check_members(members: &[tutti_guard::MemberStatus]) -> Result<()> {
    if let Some(outage) = tutti_guard::outage(members) {
        bail!(outage);
    }
    ensure!(tutti_guard::spare_members(members) > 0, "not every member works, so stop no other");
    ensure!(members.iter().all(|member| member.works), "not every member works, though the ledger can spare one more");
    Ok(())
}

async fn check_copies(ledger: &Ledger) -> Result<()> {
    let scrubs = ledger.scrub_each().await.context("cannot check the members' copies")?;
    let damages = Vec::from_iter(scrubs.iter().flatten().flatten());
    damages.iter().for_each(|damage| println!("{damage}"));
    ensure!(damages.is_empty(), "restart no other member until that is mended, or it may copy the damage");
    for (member, scrub) in scrubs.into_iter().enumerate() {
        scrub.with_context(|| format!("no damage was found, but member {member}'s copy cannot be checked"))?;
    }
    println!("No member has a damaged copy.");
    Ok(())
}

impl Location {
    /// Has members with empty disks start their store. No coordinator uses it before it is restored, or declared new.
    async fn start_empty_members(&self) -> Result<()> {
        let Some(cluster) = self.cluster()? else { return Ok(()) };
        if tutti_guard::outage(&tutti_guard::status(&cluster).await?).is_some() {
            tutti_guard::init(&cluster).await?;
        }
        Ok(())
    }

    /// Adds a lone coordinator's second copies of pruned outcomes.
    fn with_second_copies(&self, archive: Option<Archive>) -> Option<Archive> {
        match &self.data_dir {
            Some(data_dir) => archive.map(|archive| with_second_copies(archive, data_dir)),
            None => archive,
        }
    }

    /// `None` for an embedded ledger.
    fn cluster(&self) -> Result<Option<Cluster>> {
        if self.members.is_empty() {
            return Ok(None);
        }
        let credentials = self.credentials.clone().context("--members needs --credentials")?;
        Ok(Some(Cluster { members: self.members.clone(), credentials }))
    }

    fn open(&self) -> Result<Ledger> {
        Ok(match self.cluster()? {
            Some(cluster) => Ledger::etcd(&cluster.members, &cluster.credentials)?,
            None => Ledger::embedded(self.data_dir.as_ref().context("give --members, or --data-dir")?)?,
        })
    }
}

impl ArchiveFlag {
    fn open(&self) -> Result<Option<Archive>> {
        self.archive.as_deref().map(open_archive).transpose()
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
