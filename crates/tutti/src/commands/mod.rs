//! The commands, one to a file.

mod audit;
mod audit_contract;
mod ceremony;
#[cfg(feature = "circom")]
mod circom;
mod credentials;
mod demo;
mod export_verifier;
mod generate;
pub mod help;
mod keys;
mod ledger;
mod outcomes;
mod payments;
#[cfg(feature = "circom")]
mod prove;
mod queue;
mod rollup;
mod setup;
mod size;
mod status;
mod submit;
mod up;
mod verify;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Result, bail};
use clap::CommandFactory;
use tokio::runtime::Builder;
use tutti_net::host::interruption;

use crate::blocking::blocking;
use crate::connection::{BRIEFLY, Connection, PATIENTLY};
use crate::{Circuits, autoscale, bench, local, logs};

/// A cluster that proves a rollup's batches, and keeps its pace while machines fail.
#[derive(clap::Parser)]
#[command(name = "tutti", version, after_help = SOURCES)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    /// A TOML file of flags: `data-dir = "…"` at the top for every command, or under `[worker]` for that one
    #[arg(long, global = true, value_name = "FILE", help_heading = "Settings")]
    config: Option<PathBuf>,
    #[command(flatten)]
    pub logs: logs::Options,
}

/// A member has few connections, and its disk has threads of its own.
const LEDGER_THREADS: usize = 4;

const SOURCES: &str = "Every flag can also come from the environment (--data-dir is TUTTI_DATA_DIR) or from --config.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Prove a few batches of payments on a small cluster, and watch
    Demo,
    /// Run a whole cluster on this machine, with insecure test keys unless its folder has keys
    Up(up::Options),
    /// Stop a cluster that `up` started. Its folder stays, so `up` can resume it
    Down {
        /// The cluster's folder
        #[arg(long, default_value = ".")]
        dir: PathBuf,
    },
    /// Write the next full, valid batch for a cluster's circuit
    Generate(generate::Options),
    /// Work with batches of payments
    #[command(subcommand)]
    Payments(payments::Command),
    /// Work with batches of the circuit `rollup`
    #[command(subcommand)]
    Rollup(rollup::Command),
    /// Look at a circom circuit, or pack its batches
    #[cfg(feature = "circom")]
    #[command(subcommand)]
    Circom(circom::Command),
    /// Prove a circom circuit's witness on this machine, with keys that are kept for next time
    #[cfg(feature = "circom")]
    Prove(prove::Options),
    /// Send a batch, retrying on any coordinator until it is saved
    Submit(submit::Options),
    /// Make a batch fail in its turn, unless it is published already, and stop the work on it
    Cancel {
        /// The batch
        id: u64,
        #[command(flatten)]
        connection: Connection,
    },
    /// Print receipts and failures in order, one JSON object a line
    Outcomes(outcomes::Options),
    /// Wait for a batch's proof, and print only what an outsider may see: its id, public inputs and proof
    Receipt {
        /// The batch
        id: u64,
        #[command(flatten)]
        connection: Connection,
    },
    /// Say how a cluster is, what is wrong and what to do
    Status(status::Options),
    /// Check receipts against a verifying key
    Verify(verify::Options),
    /// Write a Solidity contract that verifies one key's proofs
    ExportVerifier(export_verifier::Options),
    /// Time fresh batches from upload to verified proof, with or without faults
    Bench(Box<bench::Options>),
    /// Time this machine, and say how many like it a job needs, in which shape, and what to expect
    Size(size::Options),
    /// Make a circuit's keys and a cluster's credentials
    Setup(setup::Options),
    /// Make workers' certificates and tokens, and rotate the authorities
    Credentials(credentials::Options),
    /// Serve another rollup on the same fleet, or list, change or remove the queues
    #[command(subcommand)]
    Queue(queue::Command),
    /// Change a running queue's keys, for a new circuit, capacity or curve
    #[command(subcommand)]
    Keys(keys::Command),
    /// Hold a setup ceremony, for keys that no single party can forge for
    Ceremony(ceremony::Options),
    /// Check that a verifying key is a circuit's, under a ceremony's secrets
    Audit(audit::Options),
    /// Run a coordinator: it takes batches, leads the rounds and publishes proofs
    Coordinator(tutti_coordinator::Options),
    /// Run a worker: it proves slices
    Worker(tutti_worker::Options),
    /// Create, check, back up or restore the ledger, or run one of its members
    Ledger(ledger::Options),
    /// Keep a Kubernetes Deployment at the number of workers that the leader wants
    Autoscale(autoscale::Options),
    /// Move a worker's slices to others, and then stop it
    Drain {
        /// The worker's name
        worker: String,
        #[command(flatten)]
        connection: Connection,
    },
    /// Cut a worker off, and refuse its certificate for good. Its name can never be used again
    Revoke {
        /// The worker's name. Or a join token's id, to withdraw the token and cut off all who joined by it
        worker: String,
        /// Revoke it even if the leader knows no such worker or join token, as with a worker that has long been away
        #[arg(long)]
        force: bool,
        /// Even if its name looks like a token, as a container's full id does. Every reader will see that name
        #[arg(long, requires = "force")]
        not_a_token: bool,
        #[command(flatten)]
        connection: Connection,
    },
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

impl Cli {
    pub async fn run(self, circuits: Arc<dyn Circuits>) -> Result<ExitCode> {
        match self.command {
            Command::Demo => unless_interrupted(demo::run(&self.logs, &circuits)).await?,
            Command::Up(options) => return options.run(&self.logs, &circuits).await,
            Command::Down { dir } => {
                let was_running = local::detach::stop(&dir)?;
                eprintln!("{}", if was_running { "The cluster has stopped." } else { "The cluster was not running." });
            }
            Command::Generate(options) => options.run(&circuits).await?,
            Command::Payments(command) => command.run(&circuits).await?,
            Command::Rollup(command) => command.run(&circuits).await?,
            #[cfg(feature = "circom")]
            Command::Circom(command) => command.run(&circuits).await?,
            #[cfg(feature = "circom")]
            Command::Prove(options) => options.run(&circuits).await?,
            Command::Submit(options) => options.run().await?,
            Command::Cancel { id, connection } => {
                connection.client(PATIENTLY)?.cancel(id).await?;
                eprintln!("Batch {id} will never be proven. It fails in its turn.");
            }
            Command::Outcomes(options) => options.run().await?,
            Command::Receipt { id, connection } => {
                let Some(receipt) = connection.client(PATIENTLY)?.outcome(id).await?.into_receipt() else {
                    bail!("batch {id} has failed, so it has no receipt; `tutti outcomes` says why");
                };
                println!("{}", serde_json::to_string(&receipt)?);
            }
            Command::Status(options) => return options.run().await,
            Command::Verify(options) => return options.run(),
            Command::ExportVerifier(options) => options.run(&circuits).await?,
            Command::Bench(options) => unless_interrupted(options.run(&self.logs, &circuits)).await?,
            Command::Size(options) => blocking(move || options.run(&*circuits)).await?,
            Command::Setup(options) => options.run(&circuits).await?,
            Command::Credentials(options) => options.run()?,
            Command::Queue(command) => command.run().await?,
            Command::Keys(command) => command.run().await?,
            Command::Ceremony(options) => blocking(move || options.run()).await?,
            Command::Audit(options) => options.run(&circuits).await?,
            Command::Coordinator(options) => tutti_coordinator::run(options, circuits).await?,
            Command::Worker(options) => tutti_worker::run(options, circuits).await?,
            Command::Ledger(options) => options.run().await?,
            Command::Autoscale(options) => options.run().await?,
            Command::Drain { worker, connection } => {
                connection.client(BRIEFLY)?.drain(&worker).await?;
                eprintln!("{worker} is handing its slices over, and will then exit. Start it again to bring it back.");
            }
            Command::Revoke { worker, force, not_a_token, connection } => {
                let client = connection.client(BRIEFLY)?;
                let revoked = match (force, not_a_token) {
                    (false, _) => client.revoke(&worker).await?,
                    (true, false) => client.revoke_by_force(&worker).await?,
                    (true, true) => client.revoke_though_like_a_token(&worker).await?,
                };
                let doubt = match revoked.was_connected {
                    true => "",
                    false if tutti_net::credentials::JoinToken::is_id(&worker) => {
                        " No connected worker had joined by it."
                    }
                    false => " No worker of that name was connected.",
                };
                eprintln!("{worker} is revoked.{doubt}");
            }
            Command::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "tutti", &mut script);
                print!("{}", String::from_utf8(script)?);
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Command {
    /// Only a coordinator and the ledger have enough sockets for several threads. A thousand workers on one host must each be small.
    pub fn runtime(&self) -> Builder {
        match self {
            Command::Coordinator(_) => Builder::new_multi_thread(),
            Command::Ledger(_) => {
                let mut builder = Builder::new_multi_thread();
                builder.worker_threads(LEDGER_THREADS);
                builder
            }
            _ => Builder::new_current_thread(),
        }
    }
}

/// Drops `work` at a signal, so that its cluster and temporary folder go too.
async fn unless_interrupted(work: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::select! {
        () = interruption()? => bail!("interrupted"),
        result = work => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_help_lists_every_command_once() {
        let help = help::grouped(Cli::command()).render_help().to_string();
        for command in Cli::command().get_subcommands() {
            let name = command.get_name();
            let lines = help.lines().filter(|line| line.starts_with(&format!("  {name} ")));
            assert_eq!(lines.count(), 1, "put `{name}` in one group, in help.rs");
        }
    }

    /// Clap waives a flag's requirement if a flag that conflicts with the required one is given. The first flag would then
    /// be taken and have no effect.
    #[test]
    fn no_flag_is_taken_without_the_flags_that_it_requires() {
        use clap::error::ErrorKind;
        let (mut commands, mut waived) = (vec![Cli::command()], Vec::new());
        while let Some(command) = commands.pop() {
            commands.extend(command.get_subcommands().cloned());
            let mut command = command.subcommand_required(false).arg_required_else_help(false).mut_args(|arg| {
                let takes_values = arg.get_action().takes_values();
                if takes_values { arg.value_parser(clap::value_parser!(String)) } else { arg }.required(false)
            });
            let spell = |arg: &clap::Arg| {
                Some(format!("--{}{}", arg.get_long()?, if arg.get_action().takes_values() { "=1" } else { "" }))
            };
            let flags = Vec::from_iter(command.get_arguments().filter_map(spell));
            let name = command.get_name().to_owned();
            let mut parse = |flags: &[&String]| command.try_get_matches_from_mut([&[&name], flags].concat());
            for flag in &flags {
                let Err(error) = parse(&[flag]) else { continue };
                let needed = error.get(clap::error::ContextKind::InvalidArg).map(ToString::to_string);
                let needed = needed.filter(|_| error.kind() == ErrorKind::MissingRequiredArgument).unwrap_or_default();
                let is_needed =
                    |other: &str| needed.split([' ', '<', '>', '|', ',']).any(|it| other.split('=').next() == Some(it));
                let waives = |other: &&String| !is_needed(other) && parse(&[flag, other]).is_ok();
                waived.extend(flags.iter().filter(waives).map(|other| format!("{name} {flag} {other}")));
            }
        }
        assert_eq!(waived, [""; 0]);
    }

    fn parse(file: &str, line: &str) -> Result<clap::ArgMatches> {
        let path = tempfile::NamedTempFile::new()?;
        std::fs::write(&path, file)?;
        let line = format!("tutti {line} --config={}", path.path().display());
        let args = Vec::from_iter(line.split(' ').map(std::ffi::OsString::from));
        Ok(crate::settings::apply(crate::removed::refused(Cli::command()), &args)?.try_get_matches_from(args)?)
    }

    /// The flags, of those in `file`, that the command on `line` gets.
    fn flags_taken(file: &str, line: &str) -> Vec<String> {
        let mut matches = parse(file, line).unwrap();
        while let Some((_, inner)) = matches.remove_subcommand() {
            matches = inner;
        }
        let is_taken = |(flag, value): &(&str, &str)| {
            let values = matches.try_get_raw(&flag.replace('-', "_")).ok().flatten();
            values.is_some_and(|mut values| values.any(|taken| taken == value.trim_matches('\'')))
        };
        file.lines().filter_map(|line| line.split_once(" = ")).filter(is_taken).map(|(flag, _)| flag.into()).collect()
    }

    #[test]
    fn a_flag_overrides_its_alternatives_from_a_weaker_source() {
        let fleet = "url = 'http://fleet/'\nkeys = 'fleet'\ncredentials = 'fleet'";
        let ledger = "[ledger]\nmembers = 'fleet:7702'\ndata-dir = 'fleet'";
        for (file, line, taken) in [
            (fleet, "submit batch", &["url"][..]),
            (fleet, "submit batch --dir sandbox", &[]),
            (fleet, "revoke --dir=sandbox worker", &[]),
            (fleet, "keys switch v2 --dir sandbox", &[]),
            (fleet, "setup", &["keys", "credentials"]),
            (fleet, "setup --dir sandbox", &[]),
            (fleet, "export-verifier --dir sandbox", &[]),
            (fleet, "payments pack --dir . --state state payments --out batch", &[]),
            (fleet, "bench", &["url", "keys"]),
            (fleet, "bench --dir sandbox", &["keys"]),
            (fleet, "bench --workers 2", &["keys"]),
            (fleet, "bench --fault kill", &["keys"]),
            (fleet, "bench --queue other", &["url", "keys"]),
            ("keys = 'fleet'", "export-verifier --queue other", &[]),
            ("keys = 'fleet'", "audit --queue other", &[]),
            ("keys = 'fleet'", "generate --queue other --seed 1 --out batch", &[]),
            ("keys = 'fleet'", "payments pack --queue other --state state payments --out batch", &[]),
            (fleet, "export-verifier --queue other", &["url", "keys"]),
            (fleet, "audit --queue other", &["url", "keys"]),
            (fleet, "generate --queue other --seed 1 --out batch", &["url", "keys"]),
            (fleet, "payments pack --queue other --state state payments --out batch", &["url", "keys"]),
            (fleet, "export-verifier --queue other --dir sandbox", &[]),
            ("out = 'batch'\nkeys = 'fleet'", "generate --seed 1 --dir sandbox", &["out"]),
            ("url = 'http://fleet/'\n[status]\ndir = 'sandbox'", "status", &["dir"]),
            ("dir = 'sandbox'\n[status]\nurl = 'http://fleet/'", "status", &["dir", "url"]),
            ("dir = 'sandbox'", "setup --keys store", &["dir"]),
            ("token = 'stale'", "status --token-file token", &[]),
            ("key = 'fleet.hex'", "export-verifier --keys store", &[]),
            ("key = 'fleet.hex'", "audit --dir sandbox", &["key"]),
            (ledger, "ledger restore --last-id 1", &["members"]),
            (ledger, "ledger restore --last-id 1 --data-dir stopped", &["members"]),
            (ledger, "ledger restore --last-id 1 --archive sandbox", &[]),
            ("archive = 'fleet'\n[ledger]\ncoordinators = 'fleet:7701'", "ledger repair", &["archive", "coordinators"]),
            ("archive = 'fleet'\n[ledger]\ncoordinators = 'fleet:7701'", "ledger fork --from b --archive trial", &[]),
            ("archive = 'fleet'\n[ledger]\ncoordinators = 'fleet:7701'", "ledger repair --data-dir d", &["archive"]),
            ("[ledger]\ncoordinators = 'fleet:7701'", "ledger init --data-dir old", &["coordinators"]),
            (ledger, "ledger --member 0 --credentials own --data-dir disk", &["members"]),
            ("all-queues = true", "credentials add-token one --role read --queue one", &[]),
            ("back = 3", "payments rewind --state state --to 1", &[]),
            ("ceremony = 'c'\n[setup]\ninsecure-test-keys = true", "setup", &["insecure-test-keys"]),
            ("ceremony = 'c'\n[setup]\ninsecure-test-keys = false", "setup", &["ceremony", "insecure-test-keys"]),
        ] {
            assert_eq!(flags_taken(file, line), taken, "{line}, with\n{file}");
        }
    }

    #[test]
    fn the_coordinators_defaults_do_not_replace_a_queues_own_settings() {
        let defaults = "cadence = 9\ndeadline = 8\nbacklog-max = 7";
        for line in ["queue set inkwell --background", "queue add inkwell"] {
            assert_eq!(flags_taken(defaults, line), [""; 0], "{line}");
            assert_eq!(flags_taken(&format!("[queue]\n{defaults}"), line).len(), 3, "{line}");
        }
    }

    #[test]
    fn the_files_flags_require_and_conflict_as_those_on_a_command_line_do() {
        for (file, line, words) in [
            ("part = '1/2'", "setup", "give --ceremony too"),
            ("start-at = 90", "bench", "give --every too"),
            ("ceremony = 'c'\ninsecure-test-keys = true", "setup", "cannot be used with"),
            ("to = 1\nback = 3", "payments rewind --state state", "cannot be used with"),
        ] {
            let error = format!("{:#}", parse(file, line).expect_err(file));
            assert!(error.contains(words), "{error}");
        }
        assert_eq!(flags_taken("every = 5", "bench --start-at 90"), ["every"]);
        parse("ceremony = 'c'\ninsecure-test-keys = false", "setup").unwrap();
        parse("url = 'http://fleet/'", "bench --start-at 90").unwrap_err();
    }

    #[test]
    fn any_flag_that_describes_a_local_cluster_keeps_the_benchmark_off_the_fleet() {
        let mut local = <local::Options as clap::Args>::augment_args(clap::Command::new("local"));
        local.build();
        for arg in local.get_arguments().filter(|arg| arg.get_id() != "help") {
            let flag = arg.get_long().unwrap();
            let value = match flag {
                "curve" => "=bn254",
                "members" => "=3",
                _ if arg.get_action().takes_values() => "=1",
                _ => "",
            };
            assert!(flags_taken("url = 'http://fleet/'", &format!("bench --{flag}{value}")).is_empty(), "{flag}");
        }
    }

    /// clap checks this only in a debug build, and flattening two sets of flags can break it.
    #[test]
    fn no_command_has_two_flags_of_one_name() {
        let mut commands = vec![Cli::command()];
        while let Some(command) = commands.pop() {
            let mut names = std::collections::BTreeSet::new();
            for flag in command.get_arguments() {
                assert!(names.insert(flag.get_id()), "`{}` has {} twice", command.get_name(), flag.get_id());
            }
            commands.extend(command.get_subcommands().cloned());
        }
    }
}
