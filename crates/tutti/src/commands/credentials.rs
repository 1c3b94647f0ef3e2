//! `tutti credentials`: changes to the operator's folder of credentials. Nothing here talks to a cluster.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tutti_net::credentials::{Authority, JoinTokens, TokenRole, Tokens, lock, rotation, workers};
use tutti_records::{DEFAULT_QUEUE, check_queue_name};

use crate::credentials::CREDENTIALS;

#[derive(clap::Args)]
pub struct Options {
    /// The cluster's folder, as it was given to `tutti setup` or `tutti up` [default: the current folder]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// Or the folder of credentials itself [default: `credentials` in --dir]
    #[arg(long, global = true, value_name = "DIR")]
    credentials: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the authorities with their expiry dates, the API's tokens and the join tokens
    Show,
    /// Make a certificate for each of these workers that has none yet
    AddWorker {
        /// The workers' names
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Make a token for the API, and print it. Only its hash is kept
    AddToken {
        /// A name by which to remove it later
        name: String,
        /// read: the status, the dashboard and outcomes. submit: also submit and cancel batches. admin: everything
        #[arg(long, value_name = "read|submit|admin")]
        role: TokenRole,
        /// The one queue that it is for [default: all for an admin, and otherwise `default`]
        #[arg(long, value_name = "NAME")]
        queue: Option<String>,
        /// It is for every queue, as a token for the whole fleet's dashboard is
        // Lets one token reach every queue. Off, so that one rollup's token shows nothing of another's. Turn it on
        // for the fleet's own dashboard or monitoring. There is no gain to measure: journal/queues.md.
        #[arg(long, conflicts_with = "queue")]
        all_queues: bool,
        /// Begin a new list with only this token, as when the list is lost. Every other token stops working
        // Lets coordinators start again after the list of tokens is lost. Off, since it ends every other token. Turn
        // it on only then. There is no gain to measure: journal/bugs/removed-token-came-back.md.
        #[arg(long)]
        new_list: bool,
    },
    /// Take a token off the list of those that the API accepts
    RemoveToken {
        /// The name that it was given
        name: String,
    },
    /// Make a token with which any number of machines can become workers, and print it. Only its hash is kept
    AddJoinToken {
        /// What it is for. `show` lists this beside the token's id
        #[arg(long, value_name = "TEXT")]
        note: Option<String>,
    },
    /// Take a join token off the list. Each coordinator that gets the list shuts out all who joined by the token
    RemoveJoinToken {
        /// Its id, as `show` lists it
        id: String,
    },
    /// Replace the authorities and every certificate, in three steps, while the cluster runs
    #[command(subcommand, after_help = format!("After each step: {ROLL_OUT}"))]
    Rotate(Step),
}

#[derive(clap::Subcommand)]
enum Step {
    /// 1. Make new authorities, and trust them beside the old
    Begin {
        /// How long they and their certificates last
        #[arg(long, default_value_t = rotation::DAYS_DEFAULT, value_parser = clap::value_parser!(u16).range(1..))]
        days: u16,
    },
    /// 2. Replace every certificate with one from the new authorities
    Switch,
    /// 3. Stop trusting the old authorities
    Finish,
}

const COPY_TOKENS: &str =
    "Copy coordinator/tokens to every coordinator. They read it within a second, with no restart.";
const COPY_JOIN_TOKENS: &str =
    "Copy coordinator/join-tokens to each coordinator that has its own folder. None needs a restart.";
const ROLL_OUT: &str = "Copy the credentials to every machine, the backup's too. Then restart the ledger's members and the coordinators, \
                        one at a time. Workers need no restart.";

impl Options {
    pub fn run(self) -> Result<()> {
        let dir = &self.credentials.unwrap_or_else(|| self.dir.unwrap_or_default().join(CREDENTIALS));
        // Each change reads files and then replaces them, so another at the same time would undo it.
        let _lock = if matches!(self.command, Command::Show) { None } else { Some(lock(dir)?) };
        match self.command {
            Command::Show => show(dir)?,
            Command::AddWorker { names } => {
                let made = workers::issue(dir, &names)?;
                println!("Made {made} certificates. Copy workers/NAME.pem to that worker alone, as worker/own.pem.");
            }
            Command::AddToken { name, role, queue, all_queues, new_list } => {
                let is_for_all = all_queues || (role == TokenRole::Admin && queue.is_none());
                let queue = queue.as_deref().unwrap_or(DEFAULT_QUEUE);
                check_queue_name(queue).map_err(anyhow::Error::msg)?;
                anyhow::ensure!(is_for_all || !new_list, "a new list begins with an admin's token for all queues");
                let mut tokens = if new_list { empty_list(dir, role)? } else { Tokens::load(dir)? };
                let token = tokens.add(&name, role, (!is_for_all).then_some(queue))?;
                tokens.save(dir)?;
                println!("{token}");
                eprintln!("{COPY_TOKENS}");
            }
            Command::RemoveToken { name } => {
                let mut tokens = Tokens::load(dir)?;
                tokens.remove(&name)?;
                tokens.save(dir)?;
                eprintln!("{COPY_TOKENS}");
            }
            Command::AddJoinToken { note } => {
                tutti_net::credentials::coordinator(dir)?; // A mistyped folder must not get a list.
                let mut tokens = JoinTokens::load(dir)?;
                let token = tokens.add(&note.unwrap_or_default())?;
                tokens.save(dir)?;
                println!("{}", token.reveal());
                eprintln!("{COPY_JOIN_TOKENS}\nTo withdraw the token, run `tutti revoke {}`.", token.id());
            }
            Command::RemoveJoinToken { id } => {
                let mut tokens = JoinTokens::load(dir)?;
                tokens.remove(&id)?;
                tokens.save(dir)?;
                eprintln!("{COPY_JOIN_TOKENS}\nRun `tutti revoke {id} --force` too, so that no old copy lets it in.");
            }
            Command::Rotate(step) => step.run(dir)?,
        }
        Ok(())
    }
}

impl Step {
    fn run(self, dir: &Path) -> Result<()> {
        Tokens::load(dir)?; // A mistyped folder must not become a new set of credentials.
        let next = match self {
            Step::Begin { days } => {
                let had_begun = rotation::has_begun(dir)?;
                rotation::begin(dir, days)?;
                anyhow::ensure!(
                    !had_begun,
                    "a rotation has already begun, and keeps the authorities that were made then; once every machine has \
                     them, go on with `tutti credentials rotate switch`. If this folder may have leaked since, so have \
                     they: finish this rotation, and then make another"
                );
                "Give clients the new api-ca.pem too. Only then run `tutti credentials rotate switch`."
            }
            Step::Switch => {
                rotation::switch(dir)?;
                "When `tutti status` names no worker on the old authority, run `tutti credentials rotate finish`."
            }
            Step::Finish => {
                let was_unfinished = rotation::is_unfinished(dir)?;
                rotation::finish(dir)?;
                anyhow::ensure!(
                    was_unfinished,
                    "no rotation is under way, so nothing has changed, and this folder's certificates go on working. To \
                     replace them, run `tutti credentials rotate begin`"
                );
                "Give clients the new api-ca.pem too. The old certificates then open nothing."
            }
        };
        println!("{ROLL_OUT}\n{next}");
        Ok(())
    }
}

fn empty_list(dir: &Path, first_role: TokenRole) -> Result<Tokens> {
    anyhow::ensure!(first_role == TokenRole::Admin, "a new list begins with a token that has --role admin");
    tutti_net::credentials::coordinator(dir)?; // A mistyped folder must not get a list.
    Ok(Tokens::default())
}

fn show(dir: &Path) -> Result<()> {
    for authority in Authority::ALL {
        for expires in authority.expiries(dir)? {
            println!("authority  {:6}  expires on {}", authority.label(), expires.date());
        }
    }
    println!("workers    {} have a certificate in workers/", workers::issued(dir)?.len());
    for (name, grant) in Tokens::load(dir)?.grants() {
        let scope = grant.queue.as_ref().map_or("all queues".into(), |queue| format!("the queue `{queue}`"));
        println!("token      {:6}  {name}, for {scope}", grant.role);
    }
    for (id, note) in JoinTokens::load(dir)?.notes() {
        println!("join       {id}  made {note}");
    }
    Ok(())
}
