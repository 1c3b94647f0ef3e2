//! `tutti ceremony`: starting a setup ceremony, contributing to it, and checking it.

use std::num::NonZeroUsize;

use anyhow::{Context, Result, ensure};
use tutti_ceremony::{Ceremony, Chain, Curve, Header, Name, Part, Runner, Secrets, Store, curve_of};
use tutti_prover::{Bls12_381, Bn254};

use crate::progress::Steps;
use crate::work_folder::WorkFolder;
use crate::{CurveName, files, real_keys, secrecy};

#[derive(clap::Args)]
pub struct Options {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a ceremony. It cannot be widened later
    New(New),
    /// Mix secrets of your own into a ceremony, wipe them, and get a fingerprint to publish
    Contribute(Contribute),
    /// Check a contributor's upload, and add it to the ceremony if it passes
    Accept(Accept),
    /// Check the chain of contributions, and every point of the table
    Check(Check),
    /// Check the chain alone, and list the contributions with their fingerprints
    Show(Place),
}

#[derive(clap::Args)]
struct Place {
    /// The ceremony: a folder, or an s3:// URL. To only read it, an http:// or https:// URL will do
    #[arg(value_name = "CEREMONY")]
    ceremony: String,
}

#[derive(clap::Args)]
struct New {
    #[command(flatten)]
    place: Place,
    /// bn254 is faster, but Ethereum's developers treat it as insecure
    #[arg(long, value_name = "bn254|bls12-381")]
    curve: CurveName,
    /// The most slices that a circuit may have, a power of two
    #[arg(long, value_name = "M")]
    slices: u32,
    /// A slice may have up to 2^K rows
    #[arg(long, value_name = "K")]
    rows_log2: u32,
    /// A circuit may have up to 2^N rows in all [default: all M slices at their largest]
    #[arg(long, value_name = "N")]
    total_rows_log2: Option<u32>,
    /// What the ceremony is for, in up to 32 bytes. Every fingerprint depends on it
    #[arg(long, default_value = "Tutti")]
    title: Name,
}

#[derive(clap::Args)]
struct Contribute {
    #[command(flatten)]
    place: Place,
    /// Your name, in up to 32 bytes. It becomes public
    #[arg(long)]
    name: Name,
    /// Put the result here, for the organiser to accept, and leave the ceremony as it is
    #[arg(long, value_name = "UPLOAD")]
    out: Option<String>,
    /// A private folder with room for the table, or for two if the ceremony is at a URL [default: in ~/.cache/tutti]
    #[arg(long, value_name = "DIR")]
    work: Option<String>,
    /// If your own earlier run left a finished table in that folder, hand it in, and draw no new secrets
    // Saves computing a finished table again, which can take hours. Off, since a planted record would choose the
    // contributor's secrets. Turn it on only if your own run left that record. The gain was not measured. See
    // journal/bugs/planted-contribution.md.
    #[arg(long)]
    resume: bool,
    /// Threads for computing [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    secrecy: secrecy::Options,
}

#[derive(clap::Args)]
struct Accept {
    #[command(flatten)]
    check: Check,
    /// What `tutti ceremony contribute --out` wrote
    #[arg(value_name = "UPLOAD")]
    upload: String,
}

#[derive(clap::Args)]
struct Check {
    #[command(flatten)]
    place: Place,
    /// Where to note which files have passed, so that a killed check carries on. Whoever can write there is trusted
    /// [default: in ~/.cache/tutti]
    #[arg(long, value_name = "STORE")]
    work: Option<String>,
    #[command(flatten)]
    machines: Machines,
}

/// The flags that share a heavy step out.
#[derive(clap::Args)]
pub struct Machines {
    /// Do only the K-th of N ranges of the jobs. Run one part on each machine, and then the command with no part
    #[arg(long, value_name = "K/N")]
    pub part: Option<Part>,
    /// Threads for computing [default: one for each core]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

const NOT_ACCEPTED: &str = "the upload was not accepted";

/// An upload that was cut short in the folder of an earlier one differs from that one only in files whose names are unknown.
const MAY_BE_CUT_SHORT: &str = "nothing was added: the ceremony has all the contributions that this URL shows. If you \
    are repeating an accept, nothing is left to do. If you expected a new contribution, its upload was cut short";

pub const PART_IS_DONE: &str = "This part is done. Once the others are, run the same command without --part.";

impl Machines {
    /// Runs `work`, and shows the progress of its steps.
    pub fn run<T>(&self, work: impl FnOnce(&Runner) -> T) -> T {
        let threads = self.threads.unwrap_or_else(|| std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN));
        work(&Runner { threads, part: self.part, progress: &Steps::default() })
    }
}

impl Options {
    /// Blocks.
    pub fn run(self) -> Result<()> {
        let (Command::New(New { place, .. })
        | Command::Contribute(Contribute { place, .. })
        | Command::Accept(Accept { check: Check { place, .. }, .. })
        | Command::Check(Check { place, .. })
        | Command::Show(place)) = &self.command;
        let store = Store::open(&place.ceremony)?;
        let curve = if let Command::New(new) = &self.command { new.curve } else { curve_at(&store)? };
        match curve {
            CurveName::Bn254 => self.command.run::<Bn254>(store),
            CurveName::Bls12_381 => self.command.run::<Bls12_381>(store),
        }
    }
}

pub fn curve_at(store: &Store) -> Result<CurveName> {
    curve_of(store).with_context(|| format!("cannot open a ceremony at {store}"))
}

impl Command {
    fn run<C: Curve>(self, store: Store) -> Result<()> {
        match self {
            Command::New(new) => new.run::<C>(store),
            Command::Contribute(contribute) => contribute.run::<C>(store),
            Command::Accept(Accept { check, upload }) => {
                let ceremony = Ceremony::<C>::open(store)?;
                let upload = Store::open(&upload).context(NOT_ACCEPTED)?;
                let can_be_listed = upload.can_be_listed();
                let upload = Ceremony::open(upload).context(NOT_ACCEPTED)?;
                // An earlier run may have been killed just after it had added the record, and others may have followed.
                if ceremony.chain().as_bytes().starts_with(upload.chain().as_bytes()) {
                    upload.check_is_whole().context(NOT_ACCEPTED)?;
                    let done = if can_be_listed {
                        "Nothing was added: the ceremony has all of the upload's contributions already."
                    } else {
                        "The ceremony's own table has passed."
                    };
                    let checked = check.run(done, |work, runner| {
                        ceremony.check_latest(work, runner).inspect(Ceremony::discard_old_tables)
                    });
                    checked.context("the upload was accepted before, but the ceremony's table has not passed")?;
                    ensure!(can_be_listed || check.machines.part.is_some(), MAY_BE_CUT_SHORT);
                    return Ok(());
                }
                let done = "The upload has passed, and is now the ceremony's last contribution.";
                check
                    .run(done, |work, runner| ceremony.accept(&upload, work, runner).map(|()| upload))
                    .context(NOT_ACCEPTED)
            }
            Command::Check(check) => {
                let ceremony = Ceremony::<C>::open(store)?;
                let done = "The chain is valid, and the table is the last contribution's.";
                check.run(done, |work, runner| ceremony.check_latest(work, runner))
            }
            Command::Show(_) => {
                show(Ceremony::<C>::open(store)?.chain());
                Ok(())
            }
        }
    }
}

impl New {
    fn run<C: Curve>(self, store: Store) -> Result<()> {
        ensure!(self.slices.is_power_of_two(), "--slices must be a power of two");
        let slices_log2 = self.slices.ilog2();
        let total_rows_log2 = self.total_rows_log2.unwrap_or(self.rows_log2.saturating_add(slices_log2));
        let header = Header::new(self.title, self.rows_log2, slices_log2, total_rows_log2);
        let header = header.context("a ceremony has up to 2^20 slices, each of 2^2 to 2^28 rows")?;
        show(Ceremony::<C>::create(store, header)?.chain());
        println!("{}", real_keys::caution(C::CURVE_NAME));
        println!("Next: tutti ceremony contribute {} --name NAME", self.place.ceremony);
        Ok(())
    }
}

impl Contribute {
    fn run<C: Curve>(self, store: Store) -> Result<()> {
        self.secrecy.protect_memory()?;
        let ceremony = Ceremony::<C>::open(store)?;
        let upload = self.out.as_deref().map(Store::open).transpose()?;
        let work = match &self.work {
            Some(folder) => WorkFolder::private(folder)?,
            None => WorkFolder::in_cache("contribute", &self.place.ceremony)?,
        };
        eprintln!("Contributing to a table of {}, in {}.", table_size(ceremony.chain()), work.store);
        let machines = Machines { part: None, threads: self.threads };
        let next = machines.run(|runner| {
            match ceremony.contribute(self.name, Secrets::random, upload.clone(), &work.store, runner) {
                Err(tutti_ceremony::Error::Unfinished(folder)) if self.resume => {
                    eprintln!("Resuming the contribution in {folder}. No secrets are drawn.");
                    ceremony.resume(self.name, upload, &work.store, runner)
                }
                result => result,
            }
        })?;

        let number = next.chain().contributions().len();
        println!("Contribution {number} by {} has passed its check, and its secrets are wiped.", self.name);
        if let Some(upload) = self.out.filter(|_| number > ceremony.chain().contributions().len()) {
            println!("It counts once the organiser has run: tutti ceremony accept CEREMONY {upload}");
        }
        let last_words =
            format!("Publish this where people know that it is you:\n\n  fingerprint {}", next.chain().state());
        // Once her work is discarded, nothing can tell her the fingerprint again.
        if files::is_standard_output_discarded() {
            eprintln!("{last_words}");
        } else {
            println!("{last_words}");
        }
        ceremony.discard_work(self.name, &work.store);
        work.finish();
        Ok(())
    }
}

impl Check {
    /// Runs `check`, and shows the ceremony that has passed it.
    fn run<C: Curve>(
        &self,
        done: &str,
        check: impl FnOnce(&Store, &Runner) -> Result<Ceremony<C>, tutti_ceremony::Error>,
    ) -> Result<()> {
        ensure!(
            self.machines.part.is_none() || self.work.is_some(),
            "--part needs --work, a store that all parts share"
        );
        let work = match &self.work {
            Some(location) => WorkFolder::shared(location)?,
            None => WorkFolder::in_cache("check", &self.place.ceremony)?,
        };
        let checked = self.machines.run(|runner| check(&work.store, runner))?;
        work.finish();
        if self.machines.part.is_some() {
            println!("{PART_IS_DONE}");
        } else {
            show(checked.chain());
            println!("{done}");
        }
        Ok(())
    }
}

/// Prints what a ceremony is for, and who has contributed.
pub fn show<C: Curve>(chain: &Chain<C>) {
    let header = chain.header();
    println!("The ceremony \"{}\" on {} serves {header}.", header.title(), C::CURVE_NAME);
    println!("Its table has {}.", table_size(chain));
    for (number, contribution) in (1..).zip(chain.contributions()) {
        println!("{number:5}  {}  {}", contribution.fingerprint, contribution.name);
    }
}

fn table_size<C: Curve>(chain: &Chain<C>) -> String {
    format!("{} points ({})", chain.header().points(), indicatif::HumanBytes(chain.table_bytes()))
}
